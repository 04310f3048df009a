#pragma once

#include <chrono>

#include "base/types.h"

namespace twinblk {

// Detects that a thread is out of CPU time, and spends a large part of it on small requests. Only
// then is it worth delaying those for a batch (journal/decisions/backend-traffic.md).
class SaturationDetector {
 public:
  static constexpr Duration kWindow = std::chrono::milliseconds(100);

  // Of the last complete window.
  bool is_saturated() const { return is_saturated_; }

  void record_background_work(Duration duration) { background_duration_ += duration; }
  // `total_busy_duration` counts from the thread's start, and includes the background work.
  void record_time(TimePoint now, Duration total_busy_duration) {
    const Duration elapsed = now - window_start_time_;
    if (elapsed < kWindow) {
      return;
    }
    const Duration busy_duration = total_busy_duration - start_busy_duration_;
    is_saturated_ = busy_duration >= elapsed * kMinBusyShare &&
                    busy_duration - background_duration_ >= elapsed * kMinRequestShare;
    window_start_time_ = now;
    start_busy_duration_ = total_busy_duration;
    background_duration_ = {};
  }

 private:
  static constexpr double kMinBusyShare = 0.95;
  static constexpr double kMinRequestShare = 0.25;

  TimePoint window_start_time_;
  Duration start_busy_duration_{};
  Duration background_duration_{};
  bool is_saturated_ = false;
};

}  // namespace twinblk
