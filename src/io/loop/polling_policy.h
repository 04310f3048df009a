#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/types.h"

namespace twinblk {

// Decides whether an idle event loop polls or sleeps; journal/decisions/event-loop.md has the
// measurements.
class PollingPolicy {
 public:
  explicit PollingPolicy(Duration max_poll_duration)
      : max_poll_duration_(max_poll_duration), mean_idle_duration_(get_idle_duration_limit()) {}

  // Records the length of an idle period that an event ended.
  void record_idle_period(Duration idle_duration) {
    const Duration sample = std::min(idle_duration, get_idle_duration_limit());
    mean_idle_duration_ += (sample - mean_idle_duration_) / 8;
    if (!std::exchange(has_recorded_batch_, false)) {
      // The preceding busy period served something else, such as a read, which polling speeds up.
      add_batch_sample(0);
    }
  }

  // Records the small requests of one iteration. Those that arrive in batches come from a deep
  // queue, for which a wakeup is a small part of the latency, so the loop does not poll for them.
  void record_batch(std::uint32_t request_count) {
    if (request_count > 0) {
      has_recorded_batch_ = true;
      add_batch_sample(std::min(request_count, kMaxBatchSample));
    }
  }

  static bool is_long_yield(Duration duration) { return duration >= kLongYieldDuration; }

  // Records that sched_yield() took from `start` to `end`. Long yields in quick succession mean
  // that another thread needs this core. A sleeping loop preempts that thread on an event and a
  // polling one does not, so polling backs off exponentially.
  void record_yield(TimePoint start, TimePoint end) {
    const Duration duration = end - start;
    if (!is_long_yield(duration)) {
      return;
    }
    const bool is_recurring = start - suspended_until_ < 4 * duration;
    suspension_ = is_recurring ? std::min(std::max(8 * suspension_, duration), kMaxSuspension)
                               : Duration::zero();
    suspended_until_ = end + suspension_;
  }

  bool should_poll(TimePoint idle_since, TimePoint now) const {
    return now - idle_since < max_poll_duration_ && now >= suspended_until_ &&
           mean_idle_duration_ < 2 * max_poll_duration_ &&
           batch_size_sum_ < kMinSleepingBatchSize * kBatchSampleCount;
  }

 private:
  static constexpr Duration kLongYieldDuration = std::chrono::microseconds(250);
  static constexpr Duration kMaxSuspension = std::chrono::seconds(1);
  static constexpr std::uint32_t kMinSleepingBatchSize = 3;
  // With these, the few large batches after a stall do not end the polling.
  static constexpr std::uint32_t kMaxBatchSample = 16;
  static constexpr std::uint32_t kBatchSampleCount = 32;

  void add_batch_sample(std::uint32_t sample) {
    batch_size_sum_ += sample - batch_size_sum_ / kBatchSampleCount;
  }

  Duration get_idle_duration_limit() const { return 16 * max_poll_duration_; }

  Duration max_poll_duration_;
  Duration mean_idle_duration_;
  Duration suspension_{};
  TimePoint suspended_until_;
  std::uint32_t batch_size_sum_ = 0;  // kBatchSampleCount times the moving average.
  bool has_recorded_batch_ = false;   // Since the last idle period.
};

}  // namespace twinblk
