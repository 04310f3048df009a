#pragma once

#include "backend/volume/volume_context.h"

namespace twinblk::stripe {

// Loads, for a reader of a snapshot, what remains of a map that lacks an index page, a commit
// record or a summary. The catalog then has only the snapshots whose reads are exact or fail.
Future<Status> load_damaged_map(VolumeContext& context);

// The same for a salvage, whose catalog has only kRemainingStateId. It also uses the stripes that
// no pointer leads to. A block whose last write is in a lost stripe may have any earlier contents.
Future<Status> load_remaining_state(VolumeContext& context);
// Returns the blocks that load_remaining_state() may take from such stripes, and all blocks if the
// checkpoint is lost. Nothing proves that they are current. It does not load the map.
Future<Result<std::vector<BlockRange>>> find_unverified_ranges(VolumeContext& context);
// As load_remaining_state(), for a volume without a root. Returns false if none of its stripes is
// usable.
Future<Result<bool>> load_state_without_root(VolumeContext& context);

}  // namespace twinblk::stripe
