#pragma once

#include <algorithm>
#include <chrono>
#include <optional>

#include "base/types.h"

namespace twinblk::placement {

// Tells from a series of calls, one at a time, whether the caller is or was recently cut off. TCP
// doubles its retransmission timeout, so its other connections may stay stalled for as long again
// as the outage lasted. It performs no I/O.
class OutageTracker {
 public:
  void start_call(TimePoint now) {
    if (!start_time_ || now > end_time_ + kMaxCallGap) {
      start_time_ = now;
    }
    is_call_pending_ = true;
  }

  void finish_call(bool has_succeeded, TimePoint now) {
    if (is_in_outage(now)) {
      recovery_time_ = std::max(
          recovery_time_, now + std::min(now - *start_time_, kMaxRecoveryDuration) + kMaxCallGap);
    }
    is_call_pending_ = false;
    end_time_ = now;
    if (has_succeeded) {
      start_time_.reset();
    }
  }

  bool is_affected(TimePoint now) const { return now < recovery_time_ || is_in_outage(now); }

 private:
  static constexpr Duration kMinOutageDuration = std::chrono::milliseconds(400);
  static constexpr Duration kMaxRecoveryDuration = std::chrono::seconds(15);
  static constexpr Duration kMaxCallGap = std::chrono::seconds(1);

  bool is_in_outage(TimePoint now) const {
    return is_call_pending_ && now - *start_time_ >= kMinOutageDuration;
  }

  std::optional<TimePoint> start_time_;  // Of the first call since the last success.
  TimePoint end_time_;
  TimePoint recovery_time_ = TimePoint::min();
  bool is_call_pending_ = false;
};

}  // namespace twinblk::placement
