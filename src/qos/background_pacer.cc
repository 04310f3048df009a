#include "qos/background_pacer.h"

namespace twinblk::qos {
namespace {

// A rebuild uses as much again at its sources.
constexpr double kReservationFraction = 0.1;
constexpr double kMinReservationIops = 64;
// In multiples of a volume's weight with the same reservation.
constexpr double kWeightFactor = 2;
// Reads choose among replicas, so a source can move the volumes' load to other shards.
constexpr double kSourceDivisor = 24;

// The price that gives this spare fraction to a volume whose weight is its paid rate.
double compute_price(BackgroundCongestion congestion) {
  return 1 / std::max(congestion.spare_fraction, 1e-3) - 1;
}

}  // namespace

BackgroundCongestion BackgroundPacer::get_local_congestion() {
  return {scheduler_.update_price().get_spare_fraction()};
}

Future<RequestTag> BackgroundPacer::admit_transfer() {
  const VolumePacer::Turn turn = co_await pacer_.acquire_turn(Traffic::kRead);
  co_return charge_cost(kPrepaidCost);
}

void BackgroundPacer::charge_transfer(std::uint64_t cost, BackgroundCongestion source) {
  source_ = source;
  if (cost > kPrepaidCost) {
    charge_cost(cost - kPrepaidCost);
  }
}

RequestTag BackgroundPacer::charge_cost(std::uint64_t cost) {
  const BackgroundCongestion local = get_local_congestion();
  const double reservation_iops = std::max(
      kMinReservationIops, kReservationFraction * scheduler_.update_price().get_capacity_iops());
  pacer_.set_options({.paid_iops = reservation_iops, .weight = kWeightFactor * reservation_iops});
  const double price = std::max(compute_price(local), compute_price(source_) / kSourceDivisor);
  // This reservation is a share of the capacity, so the divisor of the paid rates does not apply.
  const Congestion congestion{price};
  return {.slack = pacer_
                       .charge_request(Traffic::kRead, static_cast<double>(cost), congestion,
                                       loop_.get_time())
                       .slack};
}

}  // namespace twinblk::qos
