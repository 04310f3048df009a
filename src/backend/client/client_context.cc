#include "backend/client/client_context.h"

namespace twinblk::stripe {

Future<qos::RequestTag> StoreContext::prepay_transfer(double cost, qos::Congestion congestion) {
  constexpr double kMaxStepCost = 4;
  const Semaphore::Permit permit = co_await prepayment_order.acquire();
  qos::RequestTag tag;
  while (cost > 0) {
    const qos::VolumePacer::Turn turn = co_await pacer.acquire_turn(qos::Traffic::kWrite);
    const TimePoint now = client.loop.get_time();
    do {
      const double step_cost = std::min(cost, kMaxStepCost);
      tag = pacer.charge_request(qos::Traffic::kWrite, step_cost, congestion, now);
      cost -= step_cost;
    } while (cost > 0 && pacer.has_credit(now));
  }
  co_return tag;
}

}  // namespace twinblk::stripe
