#pragma once

#include "qos/signals.h"

namespace twinblk::qos {

// Tells whether latency keeps one direction of a volume's traffic from its floor. By Little's law,
// the floor needs a latency below the outstanding cost divided by the paid rate: the budget.
class FloorMonitor {
 public:
  struct Sample {
    Duration latency{};
    Duration residence{};  // The part of the latency that the shard's own price controls.
    Duration budget{};
    Duration unloaded_latency{};
    bool is_behind = false;       // The volume lags behind its floor.
    bool has_spare_share = true;  // A higher price would still remove traffic.
  };

  // Returns the value for RequestTag::floor_pressure.
  double record_sample(const Sample& sample, TimePoint now);

 private:
  double budget_fraction_ = 0;  // The recent mean of latency / budget.
  TimePoint sample_time_;
  Duration futile_duration_{};  // The time under pressure without spare traffic to remove.
  Duration suppression_duration_{};
  TimePoint suppression_end_;
};

}  // namespace twinblk::qos
