#pragma once

#include <span>

#include "backend/chunk/placement/placement_controller.h"
#include "backend/chunk/placement/shard_observation.h"

namespace twinblk::placement {

// `observations` starts with one element for each shard of `map`.
RedundancyReport assess_redundancy(const proto::PlacementMap& map,
                                   std::span<const ShardObservation> observations);

// One line for each of the fullest storage nodes that have a shard above 80%.
std::vector<std::string> list_space_warnings(std::span<const ShardObservation> observations);

}  // namespace twinblk::placement
