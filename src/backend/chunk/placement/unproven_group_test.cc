#include <gtest/gtest.h>

#include <vector>

#include "backend/chunk/placement/group_holders.h"

namespace twinblk::placement {
namespace {

TEST(GroupHoldersTest, UnprovenGroupWaitsForAReplicaThatMissedThePoll) {
  proto::PlacementMap map;
  proto::PlacementGroup& group = *map.add_groups();
  group.set_is_unproven(true);
  std::vector<ShardObservation> observations(2);
  for (std::uint32_t id = 0; id < observations.size(); ++id) {
    map.add_shards()->set_id(id);
    proto::Replica& replica = *group.add_replicas();
    replica.set_shard_id(id);
    replica.set_state(proto::REPLICA_STATE_IN_SYNC);
  }
  observations[0].status.emplace().add_replicas()->set_is_caught_up(true);
  apply_inventories(map, observations);
  EXPECT_TRUE(group.is_unproven());

  observations[1].status = observations[0].status;
  apply_inventories(map, observations);
  EXPECT_FALSE(group.is_unproven());
}

}  // namespace
}  // namespace twinblk::placement
