#include "qos/link/link_window.h"

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

constexpr double kMinWindowBytes = 128 * kKiB;
constexpr double kMinBytesPerSecond = 64 * kKiB;
constexpr double kMemorySeconds = 0.2;
// An interval without a queue counts only if it shows a link that is faster by this factor.
constexpr double kFasterRateFactor = 2;
constexpr Duration kRateLifetime = 15s;
// Data also waits for the next sample, so the window holds more than the target delay.
constexpr Duration kMaxWindowDuration = 35ms;
// A full window that makes no queue grows by this fraction of itself each second.
constexpr double kGrowthRate = 8;

}  // namespace

double LinkWindow::get_bytes_per_second() const {
  return std::max(busy_seconds_ > 0 ? busy_bytes_ / busy_seconds_ : 0, kMinBytesPerSecond);
}

double LinkWindow::compute_target_bytes() const {
  return std::max(get_bytes_per_second() * to_seconds(kTargetLinkDelay + get_base_delay()),
                  kMinWindowBytes);
}

void LinkWindow::record_sample(const LinkSample& sample, Duration interval, TimePoint now) {
  const double seconds = to_seconds(interval);
  const double weight = std::min(seconds / kMemorySeconds, 1.0);
  delay_ = sample.delay;
  base_delay_.record_sample(sample, interval, now);
  const double relative_delay = to_seconds(get_queue_delay()) / to_seconds(kTargetLinkDelay);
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
    // The delay lags, so the window would grow far beyond a link that already has some queue.
    if (delay_ > kTargetLinkDelay / 3 || get_base_delay() > Duration::zero()) {
      const double max_seconds = to_seconds(kMaxWindowDuration + get_base_delay());
      window_bytes_ =
          std::min(window_bytes_, std::max(get_bytes_per_second() * max_seconds, kMinWindowBytes));
    }
  }
}

}  // namespace twinblk::qos
