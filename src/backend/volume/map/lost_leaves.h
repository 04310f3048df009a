#pragma once

// What a salvage needs to replace the lost leaves of `context.map.tree` by the stripes' summaries.
// The arguments outlive the Futures, and `context.stripes` has the pointers of the checkpoint.

#include <span>
#include <vector>

#include "backend/volume/volume_context.h"

namespace twinblk::stripe {

// A leaf without a readable page, or the leaves of a lost index page.
struct LostLeaf {
  BlockRange range;
  Generation max_generation = kBaseGeneration;  // Of its entries.
};

// Reads every leaf. The result is sorted.
Future<Result<std::vector<LostLeaf>>> find_lost_leaves(VolumeContext& context);
// Returns those that overlap `range`.
std::span<const LostLeaf> select_lost_leaves(std::span<const LostLeaf> leaves, BlockRange range);

// Returns a record that adds all pages of the checkpoint's data stripes.
LoadedCommitRecord make_checkpoint_record(const Checkpoint& checkpoint);
// Removes from that record the pages that the readable bitmaps of the checkpoint show as dead.
Future<Status> remove_dead_pages(VolumeContext& context, CommitRecord& record);

}  // namespace twinblk::stripe
