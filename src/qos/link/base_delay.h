#pragma once

#include <cstdint>
#include <optional>

#include "qos/signals.h"

namespace twinblk::qos {

// The delay at which a host's data fills its link. A longer one delays small messages needlessly.
inline constexpr Duration kTargetLinkDelay = std::chrono::milliseconds(15);

// Data counts as pending for this long beyond the base delay. Connections that wait for a
// retransmission timeout would otherwise occupy the window.
inline constexpr Duration kMaxPendingAge = std::chrono::milliseconds(60);

// A host's link at the end of one control interval.
struct LinkSample {
  Duration delay{};                   // Of the median peer's data in the network.
  std::uint64_t delivered_bytes = 0;  // Within the interval.
  std::uint64_t pending_bytes = 0;    // In the network.
  std::uint64_t held_bytes = 0;       // Bulk data that waits for the window.
};

// Finds the part of a link's delay that the host's own data does not cause: a longer route, jitter
// or other senders. A controller that took it for a queue would lower the rates without end.
//
// A delay is foreign if it outlasts a reduction of the traffic. That is late, because the
// guests have then been slowed. So while bulk data waits, a lasting delay is also assumed to be
// foreign, until more pending bytes lengthen it without raising the rate.
class BaseDelay {
 public:
  void record_sample(const LinkSample& sample, Duration interval, TimePoint now);
  Duration get_delay() const { return base_delay_; }

 private:
  // An assumed base delay.
  struct Trial {
    // These three are the values before it.
    double pending_rate = 0;
    double delivery_rate = 0;
    Duration base_delay{};
    TimePoint end_time;  // The earliest.
  };

  double compute_pending_rate() const;
  void evaluate_trial(TimePoint now);
  bool has_outlasted_reduction(TimePoint now);
  bool has_lasted_without_draining(const LinkSample& sample, TimePoint now);

  Duration mean_delay_{};
  double mean_pending_bytes_ = 0;
  double mean_delivery_rate_ = 0;
  Duration base_delay_{};
  TimePoint expiry_;

  // Since the delay last fell or was short.
  Duration peak_delay_{};
  double peak_pending_bytes_ = 0;
  double peak_delivery_rate_ = 0;
  TimePoint high_pending_time_;  // The latest near one of those two peaks.

  TimePoint drain_time_;  // The latest with a short or draining queue, or without held data.
  double drain_pending_bytes_ = 0;
  std::optional<Trial> trial_;
  Duration trial_interval_{};
  TimePoint next_trial_time_;
};

}  // namespace twinblk::qos
