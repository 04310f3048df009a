#include "qos/admission/fair_share.h"

#include <algorithm>
#include <utility>

#include "qos/admission/admission.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

// Multiples of the paid rate. Random arrivals at the paid rate stay below the first. The second is
// the least that a window leaves a volume, with a margin to repay a backlog.
constexpr double kExcessRateFactor = 1.2;
constexpr double kReservationRateFactor = 1.05;
// A burst is not excess until it exceeds both.
constexpr Duration kBurstDuration = 100ms;
constexpr std::uint64_t kBurstBytes = 2 * kMiB;
// Both outlast the interval at which the copies learn of the activity.
constexpr Duration kExcessMemory = 500ms;
constexpr Duration kActivityMemory = 1s;
// How far the reservation's clock may trail and lead the present.
constexpr Duration kMaxReservationCredit = 4ms;
constexpr Duration kMaxReservationDebt = 5ms;

}  // namespace

void FairShare::set_paid_iops(std::uint64_t paid_iops) {
  paid_iops_ = static_cast<double>(std::max<std::uint64_t>(paid_iops, 1));
}

void FairShare::set_window(bool is_local_copy, std::uint64_t window_bytes) {
  (is_local_copy ? local_window_bytes_ : remote_window_bytes_) = window_bytes;
}

proto::Activity FairShare::get_activity(bool is_local_copy, TimePoint now) const {
  if ((is_local_copy ? last_request_time_ : last_write_time_) <= now - kActivityMemory) {
    return proto::ACTIVITY_IDLE;
  }
  return is_in_excess(now) ? proto::ACTIVITY_EXCESS : proto::ACTIVITY_PAID;
}

Duration FairShare::compute_paid_interval(std::uint64_t size_bytes, double rate_factor) const {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
      static_cast<double>(count_paid_ios(size_bytes)) / (paid_iops_ * rate_factor)));
}

void FairShare::record_request(std::uint64_t size_bytes, bool is_write, TimePoint now) {
  last_request_time_ = now;
  last_write_time_ = is_write ? now : last_write_time_;
  arrival_clock_.charge_cost(compute_paid_interval(size_bytes, kExcessRateFactor), now);
  if (arrival_clock_.get_time() - now <= kBurstDuration) {
    return;
  }
  const TimePoint limit =
      now + std::max(kBurstDuration, compute_paid_interval(kBurstBytes, kExcessRateFactor));
  if (arrival_clock_.is_in_debt(limit)) {
    // The next request of a closed loop may not arrive before this one's paid time is over.
    excess_end_time_ =
        std::max(excess_end_time_, arrival_clock_.get_time() - (limit - now) + kExcessMemory);
    arrival_clock_.limit_debt(limit);
  }
}

void FairShare::record_backlog(TimePoint now) {
  excess_end_time_ = std::max(excess_end_time_, now + kExcessMemory);
}

std::uint64_t FairShare::get_window_bytes(bool is_write, TimePoint now) const {
  if (!is_in_excess(now)) {
    return 0;
  }
  const auto [smaller, larger] = std::minmax(local_window_bytes_, remote_window_bytes_);
  return !is_write ? local_window_bytes_ : (smaller == 0 ? larger : smaller);
}

std::optional<TimePoint> FairShare::find_delay(std::uint64_t size_bytes, bool is_write,
                                               std::uint64_t in_flight_bytes, TimePoint now) {
  const std::uint64_t window_bytes = get_window_bytes(is_write, now);
  if (window_bytes == 0 || in_flight_bytes == 0 || in_flight_bytes + size_bytes <= window_bytes ||
      !reservation_clock_.is_in_debt(now)) {
    return std::nullopt;
  }
  delay_time_ = now;
  std::optional<TimePoint>& start_time = delay_start_times_[is_write];
  start_time = start_time.value_or(now);
  // A closed loop that is held near its paid rate has no excess arrivals.
  if (now - *start_time > kBurstDuration) {
    record_backlog(now);
  }
  return reservation_clock_.get_time();
}

void FairShare::record_admission(std::uint64_t size_bytes, TimePoint now) {
  reservation_clock_.limit_debt(now + kMaxReservationDebt);
  reservation_clock_.charge_cost(compute_paid_interval(size_bytes, kReservationRateFactor),
                                 now - kMaxReservationCredit);
}

}  // namespace twinblk
