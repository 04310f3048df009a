#pragma once

#include <span>

#include "backend/volume/map/map_loading_steps.h"

namespace twinblk::stripe {

// The parts of a map that are readable.
struct MapParts {
  Checkpoint checkpoint;
  bool is_checkpoint_lost = false;
  RecordChain chain;
};

// Returns those that the pointers of `context.commits.get_root()` lead to.
Future<Result<MapParts>> read_named_parts(VolumeContext& context);
// Applies the changes of `parts.chain` that depend on no lost one to the checkpoint's catalog.
proto::SnapshotCatalog derive_catalog(const MapParts& parts);
void add_stripe_pointers(VolumeContext& context, const MapParts& parts);
// Returns the newest stripe that a lost checkpoint or commit record may have named.
StripeId find_last_lost_id(const proto::Root& root, const MapParts& parts);

// Loads, for a reader of a snapshot, what remains of a map that lacks an index page, a commit
// record or a summary. The catalog then has only the snapshots whose reads are exact or fail.
// It searches the drives' listings if `snapshot_id` may be in a record before the lost one.
Future<Status> load_damaged_map(VolumeContext& context, std::uint64_t snapshot_id);

// The same, but the catalog has only kRemainingStateId. A block whose last write is in a lost
// commit may have any earlier contents.
Future<Status> load_remaining_state(VolumeContext& context);

}  // namespace twinblk::stripe
