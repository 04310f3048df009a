#include "qos/latency_price.h"

#include <utility>

#include "qos/tuning.h"

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

constexpr Duration kInterval = 10ms;
// If less of the traffic is delayed, the queue is at the volume's own host.
constexpr double kMinDelayedFraction = 0.3;
constexpr double kMaxExcessPressure = 2;
constexpr double kMinSensitivity = 0.2;
constexpr double kMaxStep = 0.7;
constexpr double kMinSpareFraction = 0.02;
// Most of a reduction only drains the queue. Once the pressure ends, all but kLastingReduction of
// it is undone with a time constant of kRecoverySeconds.
constexpr Duration kEpisodeGap = 30ms;
constexpr double kLastingReduction = 0.03;
constexpr double kRecoverySeconds = 0.1;

}  // namespace

void LatencyPrice::record_request(double cost, const RequestTag& tag, double other_price,
                                  TimePoint now) {
  if (price_ == 0 && pressure_ <= 1 && tag.reservation_pressure <= 1) {
    interval_start_ = now;
    return;
  }
  traffic_.add_request(cost, tag);
  delayed_cost_ += cost * tag.delayed_fraction;
  pressure_ = std::max(pressure_, tag.reservation_pressure);
  if (now - interval_start_ >= kInterval && traffic_.cost > 0) {
    finish_interval(other_price, now);
  }
}

void LatencyPrice::finish_interval(double other_price, TimePoint now) {
  const TrafficMix traffic = std::exchange(traffic_, {});
  const bool is_delayed = std::exchange(delayed_cost_, 0) >= kMinDelayedFraction * traffic.cost;
  const double pressure = std::exchange(pressure_, 0);
  price_ = get_price(now);
  const double seconds = to_seconds(now - std::exchange(interval_start_, now));
  const Tuning::Path& tuning = get_tuning().path;
  double reduction =
      -seconds * (tuning.growth + tuning.growth_acceleration * to_seconds(now - pressure_time_));
  if (pressure > 1 && is_delayed) {
    if (now - pressure_time_ > kEpisodeGap) {
      // What the previous episode has not undone yet must not become lasting.
      reduction_sum_ = std::max(reduction_sum_ - kLastingReduction, 0.0);
    }
    pressure_time_ = now;
    price_ = std::max({price_, other_price, traffic.get_ineffective_price()});
    // A queue that drains needs no further reduction.
    const bool should_reduce =
        pressure >= previous_pressure_ && traffic.get_spare_fraction() > kMinSpareFraction;
    reduction = should_reduce ? tuning.gain * std::min(pressure - 1, kMaxExcessPressure) : 0;
  } else {
    reduction -= std::max(reduction_sum_ - kLastingReduction, 0.0) *
                 std::min(seconds / kRecoverySeconds, 1.0);
  }
  previous_pressure_ = pressure;
  const double step = std::clamp(reduction / std::max(traffic.get_sensitivity(), kMinSensitivity),
                                 -kMaxStep, kMaxStep);
  reduction_sum_ += step * traffic.get_sensitivity();
  // Tags that were made before their requests waited may still claim a spare share.
  price_ = std::min(price_ * std::exp(step), std::max(price_, traffic.get_excluding_price()));
  if (price_ < traffic.get_ineffective_price()) {
    price_ = 0;
  }
}

}  // namespace twinblk::qos
