#include "qos/link/link_window.h"

#include "base/probe.h"

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

constexpr double kMinWindowBytes = 128 * kKiB;
constexpr double kMinBytesPerSecond = 64 * kKiB;
constexpr double kMemorySeconds = 0.2;
// An interval without a queue counts only if it shows a link that is faster by this factor.
constexpr double kFasterRateFactor = 2;
constexpr Duration kRateLifetime = 15s;
// A full window that makes no queue grows by this fraction of itself each second.
constexpr double kGrowthRate = 8;
// If the pending bytes have fallen to the first fraction, and the delay has stayed above the
// second, it has another cause: a longer route, or other senders.
constexpr double kLowPendingFraction = 0.6;
constexpr double kHighDelayFraction = 0.75;
constexpr Duration kMinObservation = 100ms;
constexpr Duration kBaseDelayLifetime = 1min;

}  // namespace

double LinkWindow::get_bytes_per_second() const {
  return std::max(busy_seconds_ > 0 ? busy_bytes_ / busy_seconds_ : 0, kMinBytesPerSecond);
}

double LinkWindow::compute_target_bytes() const {
  return std::max(get_bytes_per_second() * to_seconds(kTargetDelay + base_delay_), kMinWindowBytes);
}

void LinkWindow::record_sample(const LinkSample& sample, Duration interval, TimePoint now) {
  const double seconds = to_seconds(interval);
  const double weight = std::min(seconds / kMemorySeconds, 1.0);
  update_base_delay(sample, weight, now);
  const double relative_delay = to_seconds(get_queue_delay()) / to_seconds(kTargetDelay);
  const auto delivered_bytes = static_cast<double>(sample.delivered_bytes);
  const bool has_rate = now - busy_time_ < kRateLifetime;
  const bool is_busy = relative_delay > 0.5 || sample.held_bytes > 0;
  if (is_busy ||
      (has_rate && delivered_bytes > kFasterRateFactor * get_bytes_per_second() * seconds)) {
    busy_time_ = is_busy ? now : busy_time_;
    const double decay = has_rate ? 1 - weight : 0;
    busy_bytes_ = decay * busy_bytes_ + delivered_bytes;
    busy_seconds_ = decay * busy_seconds_ + seconds;
  }
  if (relative_delay > 1) {
    window_bytes_ = std::lerp(window_bytes_, compute_target_bytes(), weight);
  } else if (sample.held_bytes > 0) {
    window_bytes_ *= 1 + kGrowthRate * seconds * (1 - relative_delay);
  }
}

void LinkWindow::update_base_delay(const LinkSample& sample, double weight, TimePoint now) {
  delay_ = sample.delay;
  if (now >= base_delay_expiry_) {
    base_delay_ = {};
  } else if (delay_ < base_delay_ && sample.pending_bytes > 0) {
    base_delay_ -= to_duration(weight * to_seconds(base_delay_ - delay_));
  }
  if (get_queue_delay() < kTargetDelay || delay_ < kHighDelayFraction * peak_delay_) {
    peak_delay_ = {};
    peak_pending_bytes_ = 0;
  }
  peak_delay_ = std::max(peak_delay_, delay_);
  peak_pending_bytes_ = std::max(peak_pending_bytes_, sample.pending_bytes);
  if (static_cast<double>(sample.pending_bytes) >=
      kLowPendingFraction * static_cast<double>(peak_pending_bytes_)) {
    high_pending_time_ = now;
  } else if (now - high_pending_time_ > kMinObservation + 2 * delay_) {
    COUNT_PROBE("qos.link_delay_is_foreign");
    base_delay_ = delay_;
    base_delay_expiry_ = now + kBaseDelayLifetime;
  }
}

}  // namespace twinblk::qos
