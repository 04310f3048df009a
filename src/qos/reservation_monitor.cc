#include "qos/reservation_monitor.h"

#include <utility>

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

// The rest of the budget is for the host's front end, and for repaying a lag.
constexpr double kTargetBudgetFraction = 0.8;
// A longer residence than the budget divided by this is left to the shard's PriceController.
constexpr int kResidenceDivisor = 8;
// These keep one late response from removing much of the spare traffic.
constexpr Duration kSmoothingDuration = 10ms;
constexpr double kMaxSampleWeight = 0.15;
constexpr double kMaxBudgetFraction = 4;
// A latency that outlasts the spare traffic has another cause, so the monitor backs off.
constexpr Duration kMaxFutileDuration = 1s;
constexpr Duration kMinSuppressionDuration = 4s;
constexpr Duration kMaxSuppressionDuration = 2min;
constexpr double kMinPeakFraction = 0.5;

}  // namespace

void ConcurrencyMonitor::record_response(Duration latency, std::size_t active_count,
                                         TimePoint now) {
  const double seconds = to_seconds(now - std::exchange(response_time_, now));
  peak_count_ = std::max(peak_count_ * std::exp(-seconds / to_seconds(kTimeConstant)),
                         static_cast<double>(active_count));
  latency_meter_.record_amount(to_seconds(latency), now);
}

bool ConcurrencyMonitor::is_near_peak(TimePoint now) const {
  // The meter includes an amount only after its sample period.
  return latency_meter_.get_rate(now + kTimeConstant / 16) >= kMinPeakFraction * peak_count_;
}

double ReservationMonitor::record_sample(const Sample& sample, TimePoint now) {
  const Duration gap = std::min(now - std::exchange(sample_time_, now), kSmoothingDuration);
  const double budget_seconds = to_seconds(std::max<Duration>(sample.budget, 1us));
  const Duration latency =
      sample.latency -
      std::max(sample.residence - sample.budget / kResidenceDivisor, Duration::zero());
  const double fraction = clamp_signal(to_seconds(latency) / budget_seconds, 0, kMaxBudgetFraction);
  budget_fraction_ += (fraction - budget_fraction_) *
                      std::min(to_seconds(gap) / to_seconds(kSmoothingDuration), kMaxSampleWeight);
  const double pressure = budget_fraction_ / kTargetBudgetFraction;
  // If the unloaded latency misses the target, the volume has too few outstanding requests.
  if (!sample.is_behind || pressure <= 1 || now < suppression_end_ ||
      to_seconds(sample.unloaded_latency) > kTargetBudgetFraction * budget_seconds) {
    futile_duration_ = std::max(futile_duration_ - gap, Duration::zero());
    return 0;
  }
  futile_duration_ += sample.has_spare_share ? Duration::zero() : gap;
  if (futile_duration_ >= kMaxFutileDuration) {
    futile_duration_ = {};
    const bool is_recurring = now - suppression_end_ < kMinSuppressionDuration;
    suppression_duration_ = std::clamp(is_recurring ? 2 * suppression_duration_ : 0s,
                                       kMinSuppressionDuration, kMaxSuppressionDuration);
    suppression_end_ = now + suppression_duration_;
  }
  return pressure;
}

}  // namespace twinblk::qos
