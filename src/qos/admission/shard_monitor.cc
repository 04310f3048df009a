#include "qos/admission/shard_monitor.h"

#include <algorithm>
#include <utility>

#include "qos/tuning.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMeasurementInterval = 5ms;
constexpr std::uint64_t kDeliveriesPerMeasurement = 32;
// A mean delay above this part of the target is reported, but limits no volume.
constexpr int kBusyDelayDivisor = 4;

}  // namespace

void ShardMonitor::record_delivery(Member& member, double io_count, TimePoint now) {
  member.meter.record_amount(io_count, now);
  if (++delivery_count_ >= kDeliveriesPerMeasurement &&
      now - measurement_time_ >= kMeasurementInterval && !measurement_.is_pending()) [[unlikely]] {
    measurement_ = measure_queue_delay();
  }
}

Future<> ShardMonitor::measure_queue_delay() {
  while (true) {
    // The first yield ends the present iteration of the loop, and the second spans a whole one.
    co_await loop_.yield();
    measurement_time_ = loop_.get_time();
    delivery_count_ = 0;
    co_await loop_.yield();
    const TimePoint now = loop_.get_time();
    min_queue_delay_ = std::min(min_queue_delay_, now - measurement_time_);
    mean_queue_delay_ += (now - measurement_time_ - mean_queue_delay_) / 8;
    if (now - interval_start_time_ >= qos::get_tuning().shard.interval) {
      finish_interval(now);
    }
    if (!limit_fraction_) {
      co_return;
    }
    // A limit must end even if it admits too few requests to start a measurement.
    co_await loop_.sleep_for(kMeasurementInterval);
  }
}

void ShardMonitor::finish_interval(TimePoint now) {
  const auto& tuning = qos::get_tuning().shard;
  interval_start_time_ = now;
  const bool has_standing_queue =
      std::exchange(min_queue_delay_, Duration::max()) > tuning.target_delay;
  const bool is_busy =
      has_standing_queue || mean_queue_delay_ > tuning.target_delay / kBusyDelayDivisor;
  double min_fraction = 1;
  for (Member& member : members_) {
    const bool is_starved = is_busy && detect_starvation(member, now);
    member.starved_interval_count =
        std::clamp(member.starved_interval_count + (is_starved ? 1 : -2), 0,
                   2 * tuning.min_starved_interval_count);
    const bool has_lasted = member.starved_interval_count >= tuning.min_starved_interval_count;
    if (has_lasted) {
      oversubscription_expiry_ = now + 1s;
    }
    if (is_starved && has_standing_queue && (limit_fraction_ || has_lasted)) {
      min_fraction = std::min(min_fraction, member.meter.get_rate(now) / member.reserved_iops);
    }
  }
  if (min_fraction < 1) {
    oversubscription_expiry_ = now + 1s;
    recovery_interval_count_ = 0;
    // The reservations may fit once the spare traffic has stopped.
    set_limit_fraction(limit_fraction_ ? compute_mean_fraction(min_fraction, now) : 1);
  } else if (limit_fraction_) {
    const double fraction =
        *limit_fraction_ * (1 + tuning.limit_growth * ++recovery_interval_count_);
    set_limit_fraction(*limit_fraction_ < 1 ? std::optional(fraction) : std::nullopt);
  }
}

double ShardMonitor::compute_mean_fraction(double min_fraction, TimePoint now) const {
  double delivered_iops = 0;
  double reserved_iops = 0;
  for (const Member& member : members_) {
    const double iops = member.meter.get_rate(now);
    if (iops / member.reserved_iops >= min_fraction) {
      delivered_iops += iops;
      reserved_iops += member.reserved_iops;
    }
  }
  return std::max(delivered_iops / reserved_iops, 1 / qos::kMaxReservationDivisor);
}

void ShardMonitor::set_limit_fraction(std::optional<double> fraction) {
  limit_fraction_ = fraction;
  for (Member& member : members_) {
    member.limit_iops =
        static_cast<std::uint64_t>(std::ceil(fraction.value_or(0) * member.reserved_iops));
    member.on_limit_change();
  }
}

bool ShardMonitor::detect_starvation(Member& member, TimePoint now) const {
  const auto& tuning = qos::get_tuning().shard;
  member.mean_request_count =
      std::lerp(member.mean_request_count, static_cast<double>(member.count_requests()), 0.25);
  const double iops = member.meter.get_rate(now);
  // By Little's law. A longer latency has another cause, such as the backend or a recovery.
  const double max_request_count =
      iops * tuning.max_latency_factor * qos::to_seconds(mean_queue_delay_);
  return iops * qos::kOversubscribedReservationDivisor < member.reserved_iops &&
         member.mean_request_count >= tuning.min_request_count &&
         member.mean_request_count <= max_request_count;
}

}  // namespace twinblk
