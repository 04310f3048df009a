#pragma once

#include <span>

#include "backend/chunk/placement/shard_observation.h"

namespace twinblk::placement {

// These perform no I/O. `observations` has one element for each shard of `map`, and was collected
// after the previous version of `map` was read. A changed group gets the version map.version().

// Adds map.group_count() groups of three in-sync replicas. Returns false if the reachable shards
// are in fewer than three racks.
bool create_groups(proto::PlacementMap& map, std::span<const ShardObservation> observations);

// Evicts, promotes, readmits, adds and removes replicas, by one step for each group.
void update_groups(proto::PlacementMap& map, std::span<const ShardObservation> observations);

// Covers the map's version and all that update_groups() reads of `observations`, at a tenth of its
// cost.
std::uint64_t compute_input_digest(const proto::PlacementMap& map,
                                   std::span<const ShardObservation> observations);

}  // namespace twinblk::placement
