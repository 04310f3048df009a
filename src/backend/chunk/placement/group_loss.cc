#include "backend/chunk/placement/group_loss.h"

#include <algorithm>

#include "backend/chunk/placement/placement_map.h"
#include "backend/chunk/placement/shard_devices.h"

namespace twinblk::placement {

bool is_destroyed_group(const proto::PlacementGroup& group,
                        std::span<const ShardObservation> observations,
                        const std::set<std::string>& destroyed_nodes) {
  const auto may_hold_data = [&](const proto::Replica& replica) {
    const ShardObservation& observation = observations[replica.shard_id()];
    const proto::ReplicaStatus& status = observation.get_replica_status(group.index());
    if (!is_in_sync(replica)) {
      return is_joining(replica) && status.is_caught_up();
    }
    return !destroyed_nodes.contains(observation.node_name) || status.is_caught_up() ||
           (observation.status && !is_incomplete(replica, status));
  };
  // A group without an in-sync replica has just been reset.
  return std::ranges::any_of(group.replicas(), is_in_sync) &&
         std::ranges::none_of(group.replicas(), may_hold_data);
}

void reset_group(proto::PlacementGroup& group, std::uint64_t map_version,
                 std::uint64_t first_intact_volume_id) {
  group.clear_replicas();
  group.clear_retained_shard_ids();
  group.clear_is_unproven();
  group.set_version(map_version);
  group.set_loss_version(map_version);
  group.set_first_intact_volume_id(first_intact_volume_id);
}

}  // namespace twinblk::placement
