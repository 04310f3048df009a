#pragma once

#include <functional>
#include <vector>

#include "host/destage/span_reader.h"

namespace twinblk {

// Decides when the destage may pass a record that it cannot read, and reports the blocks that it
// has marked as lost. The references outlive it.
class LogDamageTracker {
 public:
  // `is_log_available` is true while every copy of a damaged record answers with a readable device.
  LogDamageTracker(LeaseScope& scope, const DirtyIndex& index,
                   std::function<bool()> is_log_available)
      : scope_(scope), index_(index), is_log_available_(std::move(is_log_available)) {}

  // Repeats only the read of `extent`, which has failed with `status`, and keeps `status` current.
  // Completes with the policy of the next span. That span must reach the last committed record or
  // the next snapshot if is_log_damage(status), because the extent may have been overwritten.
  Future<LossPolicy> wait_for_extent(DirtyExtent extent, Status& status);
  // Call with the extents of each round.
  void record_writes(const std::vector<Extent>& extents);
  // An error while a block that this lease has marked as lost is not overwritten.
  Status get_loss_status() const;

 private:
  Future<Status> read_needed_parts(DirtyExtent extent, bool may_skip_overwritten);

  LeaseScope& scope_;
  const DirtyIndex& index_;
  std::function<bool()> is_log_available_;
  std::vector<BlockRange> lost_ranges_;  // Sorted and disjoint.
};

}  // namespace twinblk
