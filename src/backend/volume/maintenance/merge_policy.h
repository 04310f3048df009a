#pragma once

// Decides whether a checkpoint merges the changes into the map's leaves, or stores them as runs.
// journal/decisions/map-runs.md has the measurements behind the limits.

#include "backend/volume/volume_context.h"

namespace twinblk::stripe {

// True if the last checkpoint has runs that should be merged even without another commit.
bool is_merge_due(const VolumeContext& context, bool is_idle);

// Decides for the checkpoint of `context.map.frozen` and `catalog`.
Future<bool> should_merge_leaves(VolumeContext& context, const proto::SnapshotCatalog& catalog,
                                 bool is_idle);

}  // namespace twinblk::stripe
