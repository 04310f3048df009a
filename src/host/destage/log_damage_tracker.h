#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "backend/layers/lower_layer.h"
#include "host/destage/span_reader.h"

namespace twinblk {

// Decides when the destage may pass a record that it cannot read, and reports the blocks that it
// has marked as lost. The references outlive it.
class LogDamageTracker {
 public:
  // `is_log_available` is true while every copy of a damaged record answers with a readable device.
  LogDamageTracker(LeaseScope& scope, const DirtyIndex& index,
                   std::function<bool()> is_log_available);

  // Call it before the first span. In the background, it replaces the recorded ranges by those of
  // the map and the parent, which differ after a revert, a clone's creation or a crash.
  void start_verification(BackendVolume& own_layers, const RootState& root);
  // Completes when that has ended, or has made no progress for long.
  Future<> wait_for_verification();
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
  Future<> verify_lost_ranges(BackendVolume& own_layers, RootState root);
  Future<Status> verify_region(BackendVolume& own_layers, LowerLayer parent, BlockRange region);

  LeaseScope& scope_;
  const DirtyIndex& index_;
  std::function<bool()> is_log_available_;
  std::vector<BlockRange> lost_ranges_;                   // Sorted and disjoint.
  std::optional<std::vector<BlockRange>> stored_ranges_;  // As of the last update of the record.
  Future<> publication_;
  // While it is set, the map is being read. Writes since then take precedence in that region.
  std::optional<BlockRange> verified_region_;
  std::vector<BlockRange> region_writes_;
  std::vector<BlockRange>
      last_round_;  // Its write may be in progress. Empty after the verification.
  bool is_verification_urgent_ = false;
  TimePoint verification_progress_time_;
  Future<> verification_;
};

}  // namespace twinblk
