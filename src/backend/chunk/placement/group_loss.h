#pragma once

// Placement groups whose data is lost for good, and the operator's acceptance of that.
// journal/decisions/accepted-group-loss.md has the argument.

#include <cstdint>
#include <set>
#include <span>
#include <string>

#include "backend/chunk/placement/shard_observation.h"
#include "base/types.h"

namespace twinblk::placement {

// True if an unwritten block of the volume in this group may have had data, so that it must not
// read as zeroes.
inline bool has_lost_blocks(const proto::PlacementGroup& group, VolumeId volume_id) {
  return to_integer(volume_id) < group.first_intact_volume_id();
}

// True if no replica is caught up, and each in-sync one is on one of `destroyed_nodes` and either
// incomplete or silent. `observations` has one element for each shard.
bool is_destroyed_group(const proto::PlacementGroup& group,
                        std::span<const ShardObservation> observations,
                        const std::set<std::string>& destroyed_nodes);

// Removes every replica, at `map_version`. The planner then adds joining ones, which start empty.
void reset_group(proto::PlacementGroup& group, std::uint64_t map_version,
                 std::uint64_t first_intact_volume_id);

}  // namespace twinblk::placement
