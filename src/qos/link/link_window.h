#pragma once

#include "qos/link/base_delay.h"

namespace twinblk::qos {

// Measures a link, and sizes the bytes that its host may have in the network so that they fill the
// link and make only a short queue. It needs no configured rate and performs no I/O.
class LinkWindow {
 public:
  void record_sample(const LinkSample& sample, Duration interval, TimePoint now);
  // Forgets the window of an earlier saturation.
  void restart_window() { window_bytes_ = compute_target_bytes(); }

  double get_window_bytes() const { return window_bytes_; }
  // What the link has recently delivered while it was busy. It is positive.
  double get_bytes_per_second() const;
  // Without the part that this host's data does not cause.
  Duration get_queue_delay() const { return std::max(delay_ - get_base_delay(), Duration()); }
  Duration get_base_delay() const { return base_delay_.get_delay(); }

 private:
  double compute_target_bytes() const;

  // Decaying sums over the intervals in which the link was busy.
  double busy_bytes_ = 0;
  double busy_seconds_ = 0;
  TimePoint busy_time_;  // The end of the latest.
  double window_bytes_ = 0;
  Duration delay_{};
  BaseDelay base_delay_;
};

}  // namespace twinblk::qos
