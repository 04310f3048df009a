#include "qos/price_controller.h"

#include <utility>

#include "qos/tuning.h"

namespace twinblk::qos {
namespace {

// An interval lasts until it has enough completions for a sample.
constexpr double kMinIntervalSeconds = 0.01;
constexpr double kMaxIntervalSeconds = 0.25;
// Below kMaxIntervalSeconds, so that a light load does not keep the signals of an earlier overload.
constexpr double kIdleIntervalSeconds = 0.2;
constexpr Duration kMaxRequestGap = std::chrono::seconds(1);
constexpr std::uint64_t kMinSampleCount = 32;

// The target backlog is at least this.
constexpr double kMinTargetOperationCount = 8;
// The write backlog counts less, because it moves in steps of whole commit rounds.
constexpr double kProportionalWriteFactor = 0.3;
constexpr double kIntegralWriteFactor = 0.12;
constexpr double kMaxStep = 0.7;
constexpr double kMaxReservationStep = 0.1;

// Reservations shrink once the spare share is below this fraction of the traffic.
constexpr double kMinSpareFraction = 0.03;
// The backlog's noise must not raise the signals far below the target. In multiples of the target:
constexpr double kMinReservationBacklog = 1;
constexpr double kMinPriceBacklog = 0.5;
constexpr double kMinSensitivity = 0.3;
// Spare requests that were sent at a lower price leave a backlog. It lowers no reservation while it
// falls by this fraction of the capacity over kDrainSeconds. One of reads must last
// kMinOverloadSeconds.
constexpr double kMinDrainFraction = 0.1;
constexpr double kDrainSeconds = 0.15;
constexpr double kMinOverloadSeconds = 0.3;
// While at least this fraction of the traffic is overhead, the divisor stays at kOverheadDivisor
// for kYieldSeconds before it rises further.
constexpr double kMinOverheadFraction = 0.1;
constexpr double kOverheadSeconds = 0.25;
constexpr double kYieldSeconds = 0.5;

// Readers starve from the first of these fractions down to the second, in means over this time.
constexpr double kStarvationStartFraction = 0.9;
constexpr double kStarvationEndFraction = 0.7;
constexpr double kStarvationSeconds = 1;
constexpr double kStarvationDivisor = 1.01 * kOversubscribedReservationDivisor;

}  // namespace

void PriceController::advance_time(TimePoint now, const DeviceLoad& load) {
  const double seconds = to_seconds(now - time_);
  time_ = now;
  interval_.seconds += seconds;
  interval_.busy_seconds += load.has_operation ? seconds : 0;
  interval_.unsaturated_seconds += load.is_saturated ? 0 : seconds;
  interval_.read_waiting_seconds += load.waiting_read_cost > 0 ? seconds : 0;
  interval_.read_backlog_integral += seconds * load.waiting_read_cost;
  interval_.write_backlog_integral += seconds * load.uncommitted_write_cost;
  if (interval_.seconds >=
      (interval_.completed_count < kMinSampleCount ? kMaxIntervalSeconds : kMinIntervalSeconds)) {
    finish_interval();
  }
}

void PriceController::record_request(double cost, RequestTag tag) {
  interval_.traffic.add_request(cost, tag);
  interval_.overhead_cost += tag.is_overhead ? cost : 0;
  interval_.lagging_cost += tag.slack < kMinSlack / 2 ? cost : 0;
  latency_price_.record_request(cost, tag, congestion_.price, time_);
}

void PriceController::record_completion(double cost) {
  interval_.completed_cost += cost;
  ++interval_.completed_count;
}

void PriceController::finish_interval() {
  if (interval_.unsaturated_seconds >= kIdleIntervalSeconds) {
    // Under a high divisor, a short idle time does not mean that the overload has ended.
    congestion_.reservation_divisor /= 2;
    congestion_ = congestion_.reservation_divisor > 1 ? congestion_ : Congestion();
  }
  // A device that completes nothing is stalled, and no price would help it.
  if (interval_.completed_count > 0 && interval_.busy_seconds > 0) {
    const double iops = interval_.completed_cost / interval_.busy_seconds;
    const double weight =
        capacity_iops_ == 0 ? 1 : 0.3 * interval_.busy_seconds / interval_.seconds;
    capacity_iops_ += weight * (iops - capacity_iops_);
    if (interval_.traffic.cost > 0) {
      spare_fraction_ = interval_.traffic.get_spare_fraction();
      sensitivity_ = interval_.traffic.get_sensitivity();
      min_price_ = interval_.traffic.get_ineffective_price();
      request_time_ = time_;
    }
    apply_step(compute_step());
  }
  // Background traffic alone has nobody to give way to.
  if (time_ - request_time_ > kMaxRequestGap) {
    congestion_ = {};
  }
  update_reader_starvation();
  interval_ = {};
}

double PriceController::get_reported_divisor() const {
  return std::max(congestion_.reservation_divisor, has_starved_readers_ ? kStarvationDivisor : 1);
}

void PriceController::update_reader_starvation() {
  const double weight = std::min(interval_.seconds / kStarvationSeconds, 1.0);
  read_waiting_fraction_ =
      std::lerp(read_waiting_fraction_, interval_.read_waiting_seconds / interval_.seconds, weight);
  const double fraction =
      interval_.completed_cost > 0 ? interval_.lagging_cost / interval_.completed_cost : 0;
  lagging_fraction_ = std::lerp(lagging_fraction_, std::min(fraction, 2.0), weight);
  has_starved_readers_ = std::min(read_waiting_fraction_, lagging_fraction_) >
                         (has_starved_readers_ ? kStarvationEndFraction : kStarvationStartFraction);
}

// A proportional-integral law on the backlog, for the logarithm of the price.
double PriceController::compute_step() {
  const Tuning::Drive& tuning = get_tuning().drive;
  const double operation_cost =
      interval_.completed_cost / static_cast<double>(interval_.completed_count);
  const double target = std::max(to_seconds(tuning.target_read_delay) * capacity_iops_,
                                 kMinTargetOperationCount * operation_cost);
  const double write_target = to_seconds(tuning.target_write_delay) * capacity_iops_;
  const double reads = interval_.read_backlog_integral / interval_.seconds;
  const double writes = interval_.write_backlog_integral / interval_.seconds;
  relative_backlog_ = reads / target + writes / std::max(kMinTargetOperationCount, write_target);

  is_read_backlog_dominant_ = reads / target > relative_backlog_ / 2;
  const double deviation = reads + writes - mean_backlog_;
  mean_backlog_ += deviation * std::min(interval_.seconds / kDrainSeconds, 1.0);
  is_backlog_draining_ = -deviation > kMinDrainFraction * kDrainSeconds * capacity_iops_;

  const double backlog = reads + kProportionalWriteFactor * writes;
  const double growth = backlog - std::exchange(previous_backlog_, backlog);
  const double excess =
      (relative_backlog_ - 1) *
      std::max(target, (reads + kIntegralWriteFactor * writes) / std::max(relative_backlog_, 1e-9));
  return (tuning.proportional_gain * growth + tuning.integral_gain * excess) /
             (capacity_iops_ * interval_.seconds) -
         tuning.idle_gain * interval_.unsaturated_seconds / interval_.seconds;
}

// Returns true if the reservations themselves exceed the capacity.
bool PriceController::update_overload() {
  const bool is_overloaded =
      spare_fraction_ < 2 * kMinSpareFraction && relative_backlog_ > kMinReservationBacklog;
  overload_seconds_ = std::clamp(overload_seconds_ + (is_overloaded ? 1 : -1) * interval_.seconds,
                                 0.0, kMinOverloadSeconds);
  const bool is_lasting =
      congestion_.reservation_divisor > 1 || overload_seconds_ >= kMinOverloadSeconds;
  return is_overloaded && !is_backlog_draining_ && (is_lasting || !is_read_backlog_dominant_);
}

// A backlog of maintenance must not lower the guests' reservations before maintenance has yielded.
double PriceController::update_divisor_limit() {
  overhead_fraction_ =
      std::lerp(overhead_fraction_, interval_.overhead_cost / std::max(interval_.traffic.cost, 1.0),
                std::min(interval_.seconds / kOverheadSeconds, 1.0));
  const double divisor = congestion_.reservation_divisor;
  yielding_seconds_ =
      std::clamp(yielding_seconds_ + (divisor >= kOverheadDivisor ? 1 : -1) * interval_.seconds,
                 0.0, kYieldSeconds);
  return overhead_fraction_ > kMinOverheadFraction && yielding_seconds_ < kYieldSeconds
             ? std::max(divisor, kOverheadDivisor)
             : kMaxReservationDivisor;
}

// Lowers the volumes' rates by about the fraction `step`.
void PriceController::apply_step(double step) {
  double& price = congestion_.price;
  double& reservation_divisor = congestion_.reservation_divisor;
  // Only paced spare traffic responds to the price, so a small share needs a larger change.
  double price_step = std::clamp(step / std::max(sensitivity_, kMinSensitivity), -kMaxStep,
                                 relative_backlog_ > kMinPriceBacklog ? kMaxStep : 0);
  const bool may_reduce_reservations = update_overload();
  const double max_divisor = update_divisor_limit();
  if (reservation_divisor > 1 || (step > 0 && spare_fraction_ < kMinSpareFraction)) {
    // Spare traffic gives way first, for example after a volume with a far higher weight starts.
    const double reservation_step = std::clamp(get_tuning().drive.divisor_gain * step, -kMaxStep,
                                               may_reduce_reservations ? kMaxReservationStep : 0);
    reservation_divisor =
        std::clamp(reservation_divisor * std::exp(reservation_step), 1.0, max_divisor);
  }
  // These hold the price where it just removes the spare traffic, so that it can fall quickly.
  if (reservation_divisor > 1 || spare_fraction_ < kMinSpareFraction / 4) {
    price_step = std::clamp(std::log(spare_fraction_ / (kMinSpareFraction / 2)) / 3, -4 * kMaxStep,
                            kMaxStep);
  }
  price = std::clamp(price * std::exp(price_step), min_price_, kMaxPrice);
  if (price == min_price_ && relative_backlog_ < 1 && reservation_divisor == 1) {
    price = 0;
  }
}

}  // namespace twinblk::qos
