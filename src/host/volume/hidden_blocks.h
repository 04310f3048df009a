#pragma once

#include <vector>

#include "base/synchronization.h"
#include "host/volume/dirty_index.h"
#include "proto/metadata.pb.h"

namespace twinblk {

// I7. The blocks whose reads wait, because their contents could still return to an earlier write:
// those of the data records of a tail with one copy. A block that a later record has overwritten is
// not hidden while that is dirty.
class HiddenBlocks {
 public:
  // `index` has just been recovered from the log of `record`, and outlives this object.
  HiddenBlocks(const DirtyIndex& index, const proto::VolumeRecord& record);

  bool is_empty() const { return tails_.empty(); }
  bool has_block_in(BlockRange range) const;
  // Completes once no block of `range` is hidden.
  Future<> wait_until_visible(BlockRange range);

  std::vector<SequenceRange> list_tails() const;
  // Resumes the reads whose blocks later records have overwritten.
  void notify_overwrite() { changed_.notify_all(); }
  // Removes the tails that are trimmed, or no longer pending in `record`.
  void apply_record(const proto::VolumeRecord& record);

 private:
  struct Tail {
    SequenceRange sequences;
    std::vector<BlockRange> ranges;
  };

  const DirtyIndex& index_;
  std::vector<Tail> tails_;
  Condition changed_;
};

}  // namespace twinblk
