#include "backend/client/read_scheduler.h"

#include "base/probe.h"

namespace twinblk::stripe {
namespace {

constexpr std::uint64_t kMaxIops = 1'000'000;
// The virtual time of a call with a weight of 1.
constexpr Duration kCallDuration = std::chrono::milliseconds(16);

}  // namespace

Future<> ReadScheduler::wait_for_turn(const ReadPayer& payer, std::int64_t cost) {
  if (credit_ > 0) {
    credit_ -= cost;
    return Future<>::make_ready();
  }
  credit_exhausted_.notify_all();
  const auto weight = static_cast<std::int64_t>(std::min(payer.paid_iops, kMaxIops) + 1);
  const TimePoint start_time =
      clocks_[payer.volume_id].charge_cost(cost * kCallDuration / weight, virtual_time_);
  if (start_time == virtual_time_) {
    return Future<>::make_ready();
  }
  COUNT_PROBE("stripe.read_waited_for_thread");
  return waiters_.emplace(start_time, Waiter{cost})->second.promise.get_future();
}

Future<> ReadScheduler::dispatch_reads() {
  while (true) {
    if (waiters_.empty()) {
      co_await credit_exhausted_.wait();
    }
    co_await loop_.yield();
    for (credit_ = kBatchCost; credit_ > 0 && !waiters_.empty(); waiters_.erase(waiters_.begin())) {
      auto& [start_time, waiter] = *waiters_.begin();
      virtual_time_ = start_time;
      credit_ -= waiter.promise.has_future() ? waiter.cost : 0;
      waiter.promise.set_value();
    }
    if (credit_ > 0) {
      clocks_.clear();
      virtual_time_ = {};
    }
  }
}

}  // namespace twinblk::stripe
