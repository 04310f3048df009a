#include "qos/admission/shard_controller.h"

#include <algorithm>
#include <utility>

#include "qos/tuning.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMeasurementInterval = 5ms;
constexpr std::uint64_t kDeliveriesPerMeasurement = 32;

}  // namespace

void ShardController::record_delivery(Member& member, double io_count, TimePoint now) {
  member.meter.record_amount(io_count, now);
  if ((++delivery_count_ >= kDeliveriesPerMeasurement || divisor_ > 1) &&
      now - measurement_time_ >= kMeasurementInterval && !measurement_.is_pending()) [[unlikely]] {
    measurement_ = measure_queue_delay();
  }
}

Future<> ShardController::measure_queue_delay() {
  // The first yield ends the present iteration of the loop, and the second spans a whole one.
  co_await loop_.yield();
  measurement_time_ = loop_.get_time();
  delivery_count_ = 0;
  co_await loop_.yield();
  const auto& tuning = qos::get_tuning().shard;
  const TimePoint now = loop_.get_time();
  min_queue_delay_ = std::min(min_queue_delay_, now - measurement_time_);
  mean_queue_delay_ += (now - measurement_time_ - mean_queue_delay_) / 8;
  if (now - interval_start_time_ >= tuning.interval) {
    interval_start_time_ = now;
    // The divisor itself shortens the queue, by keeping requests out of it.
    const Duration target_delay = tuning.target_delay / (divisor_ > 1 ? 5 : 1);
    update_divisor(std::exchange(min_queue_delay_, Duration::max()) > target_delay);
  }
}

ShardController::Usage ShardController::sample_usage(bool has_standing_queue) {
  const auto& tuning = qos::get_tuning().shard;
  const TimePoint now = loop_.get_time();
  Usage usage;
  for (Member& member : members_) {
    if (!has_standing_queue && divisor_ == 1) {
      member.starved_interval_count = 0;
      continue;
    }
    member.mean_request_count =
        std::lerp(member.mean_request_count, static_cast<double>(member.count_requests()), 0.25);
    const double iops = std::min(member.meter.get_rate(now), member.reserved_iops);
    const double fraction = iops / member.reserved_iops;
    // By Little's law. A longer latency has another cause, such as the backend or a recovery.
    const double max_request_count =
        iops * tuning.max_latency_factor * qos::to_seconds(mean_queue_delay_);
    const bool is_starved = fraction < 1 / qos::kOversubscribedFloorDivisor &&
                            member.mean_request_count >= tuning.min_request_count &&
                            member.mean_request_count <= max_request_count;
    // The divisor's own delays must not count as evidence for raising it.
    const int increment = member.delay_time > now - tuning.interval ? 0 : 1;
    member.starved_interval_count =
        std::clamp(member.starved_interval_count + (is_starved ? increment : -2), 0,
                   2 * tuning.min_starved_interval_count);
    usage.reserved_iops += iops;
    usage.max_fraction = std::max(usage.max_fraction, fraction);
    if (member.starved_interval_count >= tuning.min_starved_interval_count) {
      usage.min_starved_fraction = std::min(usage.min_starved_fraction, fraction);
      oversubscription_expiry_ = now + 1s;
    }
  }
  return usage;
}

void ShardController::update_divisor(bool has_standing_queue) {
  const auto& tuning = qos::get_tuning().shard;
  const Usage usage = sample_usage(has_standing_queue);
  const bool has_starved_member = usage.min_starved_fraction < 1;
  if (divisor_ == 1) {
    if (!has_starved_member) {
      return;
    }
    divisor_ = 1 / usage.max_fraction;
    initial_reserved_iops_ = usage.reserved_iops;
  }
  double step = -tuning.idle_step;
  if (!has_starved_member) {
    step = -2 * tuning.max_step;
  } else if (has_standing_queue &&
             usage.reserved_iops >= tuning.min_throughput_fraction * initial_reserved_iops_) {
    const double shortfall = 1 - usage.min_starved_fraction * divisor_;
    step = std::min(tuning.gain * (shortfall - tuning.tolerance), tuning.max_step);
  }
  divisor_ = std::clamp(divisor_ * std::exp(step), 1.0, qos::kMaxFloorDivisor);
  for (Member& member : members_) {
    member.limit_iops =
        divisor_ > 1 ? static_cast<std::uint64_t>(std::ceil(member.reserved_iops / divisor_)) : 0;
    member.on_limit_change();
  }
}

}  // namespace twinblk
