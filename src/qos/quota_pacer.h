#pragma once

#include <array>
#include <cstdint>

#include "base/types.h"

namespace twinblk::qos {

// Paces one direction of a device that enforces a quota for each period, such as a cloud disk or
// one under a cgroup limit. Such a device stalls from the exhaustion of its quota to the end of the
// period, and deadlines have no effect on the operations inside it.
//
// The pacer is inactive until stalls recur at a fixed period. It then holds the rate just below the
// measured quota, and probes for a higher one while operations wait. It performs no I/O.
class QuotaPacer {
 public:
  // The earliest start of the next operation.
  TimePoint get_start_time() const { return clock_ - kBurstDuration; }
  // True while started operations still occupy the quota.
  bool is_busy(TimePoint now) const { return clock_ > now; }
  // True if the pacing leaves the device lightly loaded in this direction.
  bool has_short_queue() const { return limit_iops_ > 0 && active_cost_ < kShortQueueCost; }
  // In paid I/Os a second; zero while inactive.
  double get_limit_iops() const { return limit_iops_; }

  // `is_oversubscribed` makes the probe faster, in case the limit is too low.
  void record_start(std::uint64_t cost, bool is_oversubscribed, TimePoint now);
  // The thread polls the device until `time`. The rest of a longer wait for a completion is a stall
  // of the thread, which says nothing about the device.
  void set_poll_time(TimePoint time) { poll_time_ = time; }
  // `is_sync_pending` means that a sync may explain the operation's latency.
  void record_completion(std::uint64_t cost, TimePoint start_time, bool is_sync_pending,
                         TimePoint now);

 private:
  static constexpr Duration kBurstDuration = std::chrono::milliseconds(4);

  static constexpr std::uint64_t kShortQueueCost = 8;

  // From the end of one stall to the end of the next.
  struct Cycle {
    double seconds = 0;
    double cost = 0;
  };

  bool match_cycle(Cycle cycle);
  void set_quota(double quota_iops, TimePoint now);
  void record_stall(Duration stall_duration, bool is_sync_pending, TimePoint now);

  double quota_iops_ = 0;
  double limit_iops_ = 0;
  double period_seconds_ = 0.1;  // The most common one, until a quota is found.
  double probe_seconds_ = 0;     // The time spent at the limit since the quota was measured.
  double probe_scale_seconds_ = 0;
  TimePoint clock_;  // The time at which the started operations are paid for.
  TimePoint completion_time_;
  TimePoint poll_time_ = TimePoint::max();
  TimePoint cycle_start_time_;
  double cycle_cost_ = 0;
  std::uint64_t active_cost_ = 0;
  std::array<Cycle, 8> cycles_;  // The latest ones; empty where the stall was short.
  std::size_t cycle_count_ = 0;
  int futile_cycle_count_ = 0;  // Consecutive periods with a stall although the rate was paced.
  TimePoint suppression_end_;
};

}  // namespace twinblk::qos
