#include "qos/admission/shard_monitor.h"

#include <algorithm>
#include <utility>

#include "qos/tuning.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMeasurementInterval = 5ms;
constexpr std::uint64_t kDeliveriesPerMeasurement = 32;

}  // namespace

void ShardMonitor::record_delivery(Member& member, double io_count, TimePoint now) {
  member.meter.record_amount(io_count, now);
  if (++delivery_count_ >= kDeliveriesPerMeasurement &&
      now - measurement_time_ >= kMeasurementInterval && !measurement_.is_pending()) [[unlikely]] {
    measurement_ = measure_queue_delay();
  }
}

Future<> ShardMonitor::measure_queue_delay() {
  // The first yield ends the present iteration of the loop, and the second spans a whole one.
  co_await loop_.yield();
  measurement_time_ = loop_.get_time();
  delivery_count_ = 0;
  co_await loop_.yield();
  const auto& tuning = qos::get_tuning().shard;
  const TimePoint now = loop_.get_time();
  min_queue_delay_ = std::min(min_queue_delay_, now - measurement_time_);
  mean_queue_delay_ += (now - measurement_time_ - mean_queue_delay_) / 8;
  if (now - interval_start_time_ < tuning.interval) {
    co_return;
  }
  interval_start_time_ = now;
  const bool has_standing_queue =
      std::exchange(min_queue_delay_, Duration::max()) > tuning.target_delay;
  for (Member& member : members_) {
    const bool is_starved = has_standing_queue && detect_starvation(member, now);
    member.starved_interval_count =
        std::clamp(member.starved_interval_count + (is_starved ? 1 : -2), 0,
                   2 * tuning.min_starved_interval_count);
    if (member.starved_interval_count >= tuning.min_starved_interval_count) {
      oversubscription_expiry_ = now + 1s;
    }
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
