#pragma once

#include <cstdint>

#include "qos/signals.h"

namespace twinblk::qos {

// A host's link at the end of one control interval.
struct LinkSample {
  Duration delay{};                   // Of the median peer's data in the network.
  std::uint64_t delivered_bytes = 0;  // Within the interval.
  std::uint64_t pending_bytes = 0;    // In the network.
  std::uint64_t held_bytes = 0;       // Bulk data that waits for the window.
};

// Measures a link, and sizes the bytes that its host may have in the network so that they fill the
// link and make only a short queue. It needs no configured rate and performs no I/O.
class LinkWindow {
 public:
  static constexpr Duration kTargetDelay = std::chrono::milliseconds(15);

  void record_sample(const LinkSample& sample, Duration interval, TimePoint now);
  // Forgets the window of an earlier saturation.
  void restart_window() { window_bytes_ = compute_target_bytes(); }

  double get_window_bytes() const { return window_bytes_; }
  // What the link has recently delivered while it was busy. It is positive.
  double get_bytes_per_second() const;
  // Without the part that this host's data does not cause.
  Duration get_queue_delay() const { return std::max(delay_ - base_delay_, Duration()); }
  Duration get_base_delay() const { return base_delay_; }

 private:
  void update_base_delay(const LinkSample& sample, double weight, TimePoint now);
  double compute_target_bytes() const;

  // Decaying sums over the intervals in which the link was busy.
  double busy_bytes_ = 0;
  double busy_seconds_ = 0;
  TimePoint busy_time_;  // The end of the latest.
  double window_bytes_ = 0;
  Duration delay_{};
  Duration base_delay_{};
  TimePoint base_delay_expiry_;
  // Since the delay last fell or was short.
  Duration peak_delay_{};
  std::uint64_t peak_pending_bytes_ = 0;
  TimePoint high_pending_time_;  // The latest near that peak.
};

}  // namespace twinblk::qos
