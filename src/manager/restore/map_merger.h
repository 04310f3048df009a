#pragma once

// Relates the placement map of an unproven generation to the proven one from before the refusal.

#include "proto/placement.pb.h"

namespace twinblk {

// Copies the losses that were accepted in `former` to the groups of `map` that have not served.
void copy_accepted_losses(const proto::PlacementMap& former, proto::PlacementMap& map);

// Limits the in-sync replicas of `map` to those that hold the writes of both histories. Returns
// false, and changes nothing, if a group has no such replica yet.
bool merge_in_sync_replicas(const proto::PlacementMap& former, proto::PlacementMap& map);

}  // namespace twinblk
