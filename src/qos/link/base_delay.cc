#include "qos/link/base_delay.h"

#include "base/probe.h"

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

constexpr double kMemorySeconds = 0.1;
constexpr double kDecaySeconds = 2;
constexpr Duration kLifetime = 30s;
constexpr Duration kMinObservation = 100ms;
// The delay has outlasted a reduction to the first two fractions if it has stayed above the third.
constexpr double kLowPendingFraction = 0.6;
constexpr double kLowRateFraction = 0.65;
constexpr double kHighDelayFraction = 0.7;
// A queue drains if its bytes fall to this fraction within an observation.
constexpr double kDrainingFraction = 0.8;
constexpr Duration kMinTrialDelay = kTargetLinkDelay * 2 / 3;
// A trial has failed if it makes a queue and the rate has grown by less than this factor.
constexpr double kMinTrialGain = 1.4;
// It has also failed if the delivered rate ends within this fraction of the earlier one.
constexpr double kRateTolerance = 0.2;
constexpr Duration kTrialDuration = 200ms;
// For a host that sends too little to raise either the rate or the delay.
constexpr Duration kMaxTrialExtension = 500ms;
// Each failed trial has lengthened a real queue for that long.
constexpr Duration kMinTrialInterval = 2s;
constexpr Duration kMaxTrialInterval = 16s;

}  // namespace

void BaseDelay::record_sample(const LinkSample& sample, Duration interval, TimePoint now) {
  const double weight = std::min(to_seconds(interval) / kMemorySeconds, 1.0);
  mean_delay_ += to_duration(weight * to_seconds(sample.delay - mean_delay_));
  mean_pending_bytes_ =
      std::lerp(mean_pending_bytes_, static_cast<double>(sample.pending_bytes), weight);
  mean_delivery_rate_ =
      std::lerp(mean_delivery_rate_,
                static_cast<double>(sample.delivered_bytes) / to_seconds(interval), weight);

  if (now >= expiry_ && !trial_) {
    base_delay_ = {};
  } else if (mean_delay_ < base_delay_ && sample.pending_bytes > 0) {
    base_delay_ -= to_duration(std::min(to_seconds(interval) / kDecaySeconds, 1.0) *
                               to_seconds(base_delay_ - mean_delay_));
  }
  if (trial_ && now >= trial_->end_time) {
    evaluate_trial(now);
  }

  const bool is_foreign = has_outlasted_reduction(now);
  const bool is_trial_due = has_lasted_without_draining(sample, now) && now >= next_trial_time_;
  if (is_foreign) {
    COUNT_PROBE("qos.link_delay_is_foreign");
    trial_.reset();
    expiry_ = now + kLifetime;
  } else if (is_trial_due && !trial_) {
    trial_ = {compute_pending_rate(), mean_delivery_rate_, base_delay_,
              now + kTrialDuration + 2 * mean_delay_};
  } else {
    return;
  }
  base_delay_ = mean_delay_;
}

// By Little's law. Unlike the delivered rate, it lags no more than the delay does.
double BaseDelay::compute_pending_rate() const {
  return mean_pending_bytes_ /
         to_seconds(std::min(mean_delay_, base_delay_ + kMaxPendingAge) + 1ms);
}

// Both rates are noisy, and a wrong confirmation leaves a long queue.
void BaseDelay::evaluate_trial(TimePoint now) {
  const bool has_rate_grown = compute_pending_rate() > kMinTrialGain * trial_->pending_rate;
  const bool has_ended = now >= trial_->end_time + kMaxTrialExtension;
  const bool is_delivery_unchanged = std::abs(mean_delivery_rate_ - trial_->delivery_rate) <
                                     kRateTolerance * trial_->delivery_rate;
  if (has_rate_grown && mean_delivery_rate_ > kMinTrialGain * trial_->delivery_rate) {
    COUNT_PROBE("qos.link_delay_trial_confirmed");
    trial_interval_ = {};
    expiry_ = now + kLifetime;
  } else if ((!has_rate_grown && mean_delay_ > base_delay_ + kMinTrialDelay) ||
             (has_ended && is_delivery_unchanged)) {
    base_delay_ = trial_->base_delay / 2;  // There is a queue, so that estimate may be wrong too.
    trial_interval_ = std::clamp(2 * trial_interval_, kMinTrialInterval, kMaxTrialInterval);
    next_trial_time_ = now + trial_interval_;
  } else if (has_ended) {
    base_delay_ = trial_->base_delay;
  } else {
    return;
  }
  trial_.reset();
}

bool BaseDelay::has_outlasted_reduction(TimePoint now) {
  if (mean_delay_ - base_delay_ < kTargetLinkDelay ||
      mean_delay_ < kHighDelayFraction * peak_delay_) {
    peak_delay_ = {};
    peak_pending_bytes_ = 0;
    peak_delivery_rate_ = 0;
  }
  peak_delay_ = std::max(peak_delay_, mean_delay_);
  peak_pending_bytes_ = std::max(peak_pending_bytes_, mean_pending_bytes_);
  peak_delivery_rate_ = std::max(peak_delivery_rate_, mean_delivery_rate_);
  // A link delivers at its full rate while its queue drains.
  if (mean_pending_bytes_ >= kLowPendingFraction * peak_pending_bytes_ ||
      mean_delivery_rate_ >= kLowRateFraction * peak_delivery_rate_) {
    high_pending_time_ = now;
  }
  // A delay shows a queue only after the data has passed it.
  return now - high_pending_time_ > kMinObservation + 2 * mean_delay_;
}

bool BaseDelay::has_lasted_without_draining(const LinkSample& sample, TimePoint now) {
  if (sample.held_bytes == 0 || mean_delay_ - base_delay_ < kMinTrialDelay ||
      mean_pending_bytes_ < kDrainingFraction * drain_pending_bytes_) {
    drain_time_ = now;
    drain_pending_bytes_ = 0;
  }
  drain_pending_bytes_ = std::max(drain_pending_bytes_, mean_pending_bytes_);
  return now - drain_time_ > kMinObservation + mean_delay_;
}

}  // namespace twinblk::qos
