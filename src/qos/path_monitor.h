#pragma once

#include "io/loop/event_loop.h"

namespace twinblk::qos {

// Detects a queue between a host's thread and the drives: on a link, or in front of a storage
// node's CPU. Neither has a divisor or serves by deadline.
class PathMonitor {
 public:
  explicit PathMonitor(EventLoop& loop) : loop_(loop) {}

  // `delay` is a response's transit time above the lowest one.
  void record_delay(Duration delay, TimePoint now);
  bool is_queued(TimePoint now) const { return now < queue_expiry_; }
  // Also true if the queue is in this thread.
  bool is_delayed(TimePoint now) const { return now < delay_expiry_; }

 private:
  Future<> measure_loop_delay();

  EventLoop& loop_;
  Duration mean_delay_{};
  Duration loop_delay_{};  // The recent peak of the time for one iteration of the loop.
  TimePoint queue_expiry_ = TimePoint::min();
  TimePoint delay_expiry_ = TimePoint::min();
  Future<> measurement_;
};

}  // namespace twinblk::qos
