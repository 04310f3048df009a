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
                   std::function<bool()> is_log_available);

  // Call it before the first span. It drops the recorded ranges that `backend` can read, as after a
  // revert or an interrupted commit.
  Future<> verify_lost_ranges(BackendVolume& backend);
  // Repeats only the reads of `extents`, which have failed with `status`, and keeps `status`
  // current. Completes when each block was readable or overwritten, or is in `expired_blocks`.
  // Returns true if one was overwritten. The next span must then reach the last committed record.
  Future<bool> wait_for_extents(std::vector<DirtyExtent> extents, Status& status,
                                ExpiredBlocks& expired_blocks);
  // Call with the extents of each round.
  void record_writes(const std::vector<Extent>& extents);
  // Call it before a commit. Changed ranges are stored in the volume's record, and this waits for
  // that for a limited time.
  Future<> publish_lost_ranges();
  // An error while a block that is marked as lost is not overwritten.
  Status get_loss_status() const;

 private:
  bool is_overwritten(const DirtyExtent& block) const;
  Future<> store_lost_ranges();

  LeaseScope& scope_;
  const DirtyIndex& index_;
  std::function<bool()> is_log_available_;
  std::vector<BlockRange> lost_ranges_;    // Sorted and disjoint.
  std::vector<BlockRange> stored_ranges_;  // As of the last update of the record.
  Future<> publication_;
};

}  // namespace twinblk
