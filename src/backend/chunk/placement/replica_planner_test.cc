#include "backend/chunk/placement/replica_planner.h"

#include <gtest/gtest.h>

#include <set>

#include "backend/chunk/placement/placement_map.h"

namespace twinblk::placement {
namespace {

// A fleet whose shards catch up between two plans.
class ReplicaPlannerTest : public testing::Test {
 protected:
  void add_shards(std::uint32_t node_count, std::uint32_t shards_per_node, std::uint32_t rack_count,
                  std::uint64_t size_bytes) {
    for (std::uint32_t index = 0; index < node_count * shards_per_node; ++index) {
      const auto id = static_cast<std::uint32_t>(map_.shards_size());
      proto::PlacementShard& shard = *map_.add_shards();
      shard.set_id(id);
      shard.set_version(map_.version() + 1);
      shard.set_node_name(fmt::format("storage-{}.example.com", id / shards_per_node));
      shard.set_rack(fmt::format("rack-{}", id / shards_per_node % rack_count));
      shard.set_address("198.51.100.100:17000");
      shard.set_session_id(1);
      shard.set_format_id(1);
      shard.set_initial_format_id(1);
      shard.set_high_water_mark(kTiB);
      observations_.emplace_back().status.emplace().set_size_bytes(size_bytes);
    }
  }

  void create_map(std::uint32_t group_count) {
    map_.set_format_version(kMapFormatVersion);
    map_.set_chunk_size_bytes(4 * kMiB);
    map_.set_group_count(group_count);
    map_.set_version(1);
    ASSERT_TRUE(create_groups(map_, observations_));
  }

  void plan_until_stable() {
    for (int step = 0; step < 100; ++step) {
      for (ShardObservation& observation : observations_) {
        observation.status->clear_replicas();
      }
      for (const proto::PlacementGroup& group : map_.groups()) {
        for (const proto::Replica& replica : group.replicas()) {
          proto::ReplicaStatus& status = *observations_[replica.shard_id()].status->add_replicas();
          status.set_group_index(group.index());
          status.set_group_version(group.version());
          status.set_is_caught_up(true);
          status.set_is_complete(true);
        }
      }
      map_.set_version(map_.version() + 1);
      update_groups(map_, observations_);
      if (make_delta(map_, map_.version() - 1).groups().empty()) {
        return;
      }
    }
    FAIL() << "the map is still changing";
  }

  // Also checks that each group has exactly three in-sync replicas in three racks.
  std::vector<int> count_replicas() const {
    std::vector<int> counts(observations_.size());
    for (const proto::PlacementGroup& group : map_.groups()) {
      std::set<std::string> racks;
      for (const proto::Replica& replica : group.replicas()) {
        EXPECT_TRUE(is_in_sync(replica));
        racks.insert(map_.shards(static_cast<int>(replica.shard_id())).rack());
        ++counts[replica.shard_id()];
      }
      EXPECT_EQ(std::ssize(racks), kReplicaCount);
      EXPECT_EQ(group.replicas_size(), kReplicaCount);
    }
    return counts;
  }

  proto::PlacementMap map_;
  std::vector<ShardObservation> observations_;
};

TEST_F(ReplicaPlannerTest, FleetIsBalancedAndScattered) {
  add_shards(300, 4, 30, 22 * kTiB);
  create_map(kMaxGroupCount);
  plan_until_stable();
  const auto [min_count, max_count] = std::ranges::minmax(count_replicas());
  EXPECT_LE(max_count - min_count, 1);

  std::set<std::uint32_t> peer_ids;
  for (const proto::PlacementGroup& group : map_.groups()) {
    for (const proto::Replica& replica : group.replicas()) {
      if (find_replica(group, 0) != nullptr) {
        peer_ids.insert(replica.shard_id());
      }
    }
  }
  EXPECT_GT(std::ssize(peer_ids), min_count);
}

TEST_F(ReplicaPlannerTest, LargestMapFitsInOneEtcdValue) {
  add_shards(kMaxShardCount / 4, 4, 60, kTiB);
  create_map(kMaxGroupCount);
  for (proto::PlacementGroup& group : *map_.mutable_groups()) {
    group.set_version(kGiB);
    while (group.replicas_size() < kMaxReplicaCount) {
      *group.add_replicas() = group.replicas(0);
    }
  }
  EXPECT_LT(map_.ByteSizeLong(), 1536 * kKiB - 4 * kKiB);
}

TEST_F(ReplicaPlannerTest, RebalancingFollowsCapacity) {
  add_shards(3, 1, 3, kTiB);
  create_map(256);
  add_shards(3, 1, 3, 3 * kTiB);
  plan_until_stable();
  const std::vector<int> counts = count_replicas();
  for (std::size_t index = 0; index < counts.size(); ++index) {
    EXPECT_NEAR(counts[index], index < 3 ? 64 : 192, 1);
  }
}

TEST_F(ReplicaPlannerTest, UnmergedShardIsRetained) {
  add_shards(3, 1, 3, kTiB);
  create_map(1);
  plan_until_stable();
  for (ShardObservation& observation : observations_) {
    observation.status->mutable_replicas(0)->add_unmerged_shard_ids(3);
  }
  add_shards(1, 1, 3, kGiB);
  map_.mutable_groups(0)->add_retained_shard_ids(3);
  update_groups(map_, observations_);
  EXPECT_TRUE(is_retained(map_.groups(0), 3));
}

TEST_F(ReplicaPlannerTest, DeltaReproducesMapAndInvalidDeltaChangesNothing) {
  add_shards(3, 1, 3, kTiB);
  create_map(16);
  proto::PlacementMap copy;
  ASSERT_TRUE(apply_delta(copy, make_delta(map_, 0)).is_ok());
  add_shards(1, 1, 3, kTiB);
  plan_until_stable();

  proto::PlacementMap delta = make_delta(map_, copy.version());
  EXPECT_EQ(delta.groups_size(), 8);
  delta.clear_shards();
  EXPECT_EQ(apply_delta(copy, delta).get_code(), ErrorCode::kCorruption);
  ASSERT_TRUE(apply_delta(copy, make_delta(map_, copy.version())).is_ok());
  EXPECT_EQ(copy.SerializeAsString(), map_.SerializeAsString());
}

}  // namespace
}  // namespace twinblk::placement
