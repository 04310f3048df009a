#pragma once

#include <functional>
#include <utility>

#include "base/types.h"

namespace twinblk::stripe {

// Starts the rounds of collection that may wait only as far as one thread has spare CPU time. The
// thread's volumes share it (journal/decisions/back-thread.md).
class CollectionThrottle {
 public:
  // The load is measured over at least this time, and a refused round should be retried after it.
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(50);

  // `get_busy_duration` returns the total time that the thread has worked.
  CollectionThrottle(std::function<Duration()> get_busy_duration, TimePoint now)
      : get_busy_duration_(std::move(get_busy_duration)), sample_time_(now) {}

  bool try_start_round(TimePoint now);

 private:
  std::function<Duration()> get_busy_duration_;
  TimePoint sample_time_;
  Duration sampled_busy_duration_ = get_busy_duration_();
  int available_round_count_ = 0;  // Until the next sample.
};

}  // namespace twinblk::stripe
