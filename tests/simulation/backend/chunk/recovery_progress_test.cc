// Reads and writes do not wait for a rebuild, a manager or one manager's link.

#include "backend_fixture.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;

using RecoveryProgressTest = BackendFixture;

TEST_F(RecoveryProgressTest, UrgentCopiesCompleteFromASlowSource) {
  constexpr std::uint64_t kBlockCount = kMiB / kBlockSize;
  start_cluster({.node_count = 3,
                 .device_size_bytes = kGiB,
                 .placement = {.chunk_size_bytes = kMiB, .group_count = 16}});
  for (std::uint64_t index = 0; index < 128; ++index) {
    write_blocks({index * kBlockCount, kBlockCount}, 7);
  }
  get_device(2).get_options().service_time = 8ms;
  cluster_->stop_node(get_node(0));
  get_device(0).restore_snapshot({});
  cluster_->stop_node(get_node(1));
  cluster_->start_node(get_node(0));
  Future<Status> write = start_scattered_write(1024, 8);
  ASSERT_TRUE(completes_within(write, 150s));
  EXPECT_TRUE(write.get_value().is_ok());
}

TEST_F(RecoveryProgressTest, UrgentCopiesLeaveAHungSource) {
  start_cluster({.node_count = 3,
                 .device_size_bytes = 64 * kMiB,
                 .placement = {.chunk_size_bytes = 64 * kKiB, .group_count = 32}});
  write_blocks({0, 256 * kChunkBlockCount}, 7);
  get_device(2).get_options().service_time = 8ms;
  cluster_->stop_node(get_node(1));
  restart_with_contents(0, {});
  get_simulator().run_for(3s);
  ASSERT_GT(cluster_->get_shard_status(get_node(0))->copied_bytes(), 0U);
  get_device(2).get_options() = {.min_latency = 1h, .max_latency = 1h};
  // The new session changes the groups' versions while the other source is unreachable.
  cluster_->get_fabric().set_partitioned("storage0", "storage1", true);
  cluster_->start_node(get_node(1));
  get_simulator().run_for(10s);
  cluster_->get_fabric().heal_partitions();
  Future<Status> write = start_scattered_write(256, 8);
  ASSERT_TRUE(completes_within(write, 15s));
  EXPECT_TRUE(write.get_value().is_ok());
}

TEST_F(RecoveryProgressTest, CopiesCompleteFromASourceWhoseReadsTakeSeconds) {
  start_three_nodes();
  write_blocks({0, 1}, 7);
  get_device(2).get_options() = {.min_latency = 8s, .max_latency = 8s};
  cluster_->stop_node(get_node(1));
  restart_with_contents(0, {});
  get_simulator().run_for(30s);
  EXPECT_EQ(read_replica(0, {0, 1}), Stamps{7});
}

TEST_F(RecoveryProgressTest, HungSourceBlocksNoComparisonOfOtherGroups) {
  constexpr std::uint64_t kChunkCount = 128;
  start_cluster({.node_count = 6, .placement = {.chunk_size_bytes = 64 * kKiB, .group_count = 64}});
  const auto has_replica = [&](std::size_t node_index, std::uint64_t block) {
    return std::ranges::count(cluster_->find_replica_nodes(kVolumeId, block),
                              &get_node(node_index)) > 0;
  };
  // Nodes 1 and 4 share a rack. Each gets writes that node 0 must copy after the restart.
  std::uint64_t unaffected_block = 0;
  for (std::uint64_t block = 0; block < kChunkCount * kChunkBlockCount; block += kChunkBlockCount) {
    if (has_replica(0, block)) {
      const std::size_t source_index = has_replica(1, block) ? 1 : 4;
      unaffected_block = source_index == 4 ? block : unaffected_block;
      const Extent extent = make_extent({block, 1}, 8);
      ASSERT_TRUE(send_write(source_index, cluster_->get_map().version(), 9, extent).is_ok());
    }
  }
  // Without a third complete replica, no eviction ends the copies from node 1.
  for (const std::size_t index : {2U, 5U}) {
    restart_with_contents(index, {});
  }
  restart_all_nodes();
  cluster_->get_fabric().set_partitioned("storage0", "storage4", true);
  ASSERT_TRUE(completes_within(get_node(1).process->shards.front(), 1s));
  get_device(1).get_options() = {.min_latency = 1h, .max_latency = 1h};
  get_simulator().run_for(8s);
  cluster_->get_fabric().heal_partitions();
  get_simulator().run_for(10s);
  EXPECT_EQ(read_replica(0, {unaffected_block, 1}), Stamps{8});
}

TEST_F(RecoveryProgressTest, ReadsLeaveAHungDeviceWhateverTheEarlierLatency) {
  start_three_nodes();
  write_blocks({0, 30 * kChunkBlockCount}, 7);
  for (std::size_t index = 0; index < 3; ++index) {
    get_device(index).get_options() = {.min_latency = 600ms, .max_latency = 600ms};
  }
  ASSERT_TRUE(get_simulator().run_until_ready(volume_->read({0, 30 * kChunkBlockCount})).is_ok());
  get_device(0).get_options() = {.min_latency = 1h, .max_latency = 1h};
  get_device(1).get_options() = get_device(2).get_options() = {};
  get_simulator().run_for(3s);  // The host no longer avoids any shard.
  std::array<Future<Result<std::vector<Extent>>>, 30> reads;  // They fit in the read window.
  for (std::size_t index = 0; index < reads.size(); ++index) {
    reads.at(index) = volume_->read({index * kChunkBlockCount, 1});
  }
  get_simulator().run_for(1100ms);
  for (auto& read : reads) {
    ASSERT_TRUE(read.is_ready());
    EXPECT_TRUE(read.get_value().is_ok());
  }
}

TEST_F(RecoveryProgressTest, ReadCompletesIfEveryDeviceTakesSeconds) {
  start_three_nodes();
  write_blocks({0, 1}, 7);
  for (std::size_t index = 0; index < 3; ++index) {
    get_device(index).get_options() = {.min_latency = 8s, .max_latency = 8s};
  }
  auto read = volume_->read({0, 1});
  ASSERT_TRUE(completes_within(read, 10s));
  EXPECT_TRUE(read.get_value().is_ok());
}

TEST_F(RecoveryProgressTest, SlowSourceDoesNotStopCopiesFromAnother) {
  start_cluster({.node_count = 3, .placement = {.chunk_size_bytes = 64 * kKiB, .group_count = 32}});
  write_blocks({0, 128 * kChunkBlockCount}, 7);
  get_device(2).get_options() = {.min_latency = 4s, .max_latency = 4s};
  restart_with_contents(0, {});
  cluster_->get_fabric().set_partitioned("storage0", "storage1", true);
  get_simulator().run_for(600ms);
  cluster_->get_fabric().heal_partitions();
  get_simulator().run_for(3s);
  EXPECT_GT(cluster_->get_shard_status(get_node(0))->copied_bytes(), kMiB);
}

TEST_F(RecoveryProgressTest, GroupsThatASlowNodeBlocksAreRebuiltFirstAfterAnotherNodeDied) {
  start_cluster({.node_count = 6,
                 .device_size_bytes = 64 * kMiB,
                 .placement = {.chunk_size_bytes = 64 * kKiB, .group_count = 128}});
  write_blocks({0, 512 * kChunkBlockCount}, 7);
  for (std::size_t index = 0; index < 6; ++index) {
    get_device(index).get_options().service_time = 10ms;
  }
  cluster_->stop_node(get_node(0));
  get_node(0).record.set_is_draining(true);
  get_simulator().run_for(1s);
  get_device(1).get_options() = {.min_latency = 20s, .max_latency = 20s};
  const Future<Status> write = start_scattered_write(4, 8);
  const auto has_blocked_group = [&] {
    const proto::PlacementMap map = cluster_->get_map();
    return std::ranges::any_of(map.groups(), [&](const proto::PlacementGroup& group) {
      return placement::has_suspended_in_sync_replica(map, group);
    });
  };
  for (const bool is_blocked : {true, false}) {
    for (int count = 0; has_blocked_group() != is_blocked; ++count) {
      ASSERT_LT(count, 600);
      get_simulator().run_for(100ms);
    }
  }
  // About half of the dead node's 64 groups have no replica on the slow one.
  const Result<proto::ShardStatus> status = cluster_->get_shard_status(get_node(3));
  EXPECT_GE(std::ranges::count(status->replicas(), false, &proto::ReplicaStatus::is_caught_up), 8);
}

TEST_F(RecoveryProgressTest, HungDeviceIsEvictedAlthoughItRefusedAnOutdatedMap) {
  start_three_nodes();
  restart_all_nodes();
  ASSERT_TRUE(cluster_->wait_until_healthy());
  get_device(1).get_options() = {.min_latency = 1h, .max_latency = 1h};
  Future<Status> write = start_write({0, 1}, 7);
  ASSERT_TRUE(completes_within(write, 3s));
  EXPECT_TRUE(write.get_value().is_ok());
}

TEST_F(RecoveryProgressTest, PauseDuringACommitRoundDoesNotMakeTheDeviceSeemSlow) {
  start_three_nodes();
  const std::uint64_t write_count = get_device(0).get_counters().write_count;
  Future<Status> write = start_write({0, 1}, 7);
  ASSERT_TRUE(get_simulator().run_until(
      [&] { return get_device(0).get_counters().write_count > write_count; }, 1s));
  get_node(0).process->loop.pause();
  get_simulator().run_for(600ms);
  get_node(0).process->loop.resume();
  ASSERT_TRUE(completes_within(write, 1s));
  EXPECT_LT(cluster_->get_shard_status(get_node(0))->operation_time_us(), 20'000U);
}

TEST_F(RecoveryProgressTest, ReadsAfterRestartDoNotWaitForRebuild) {
  start_cluster({.node_count = 9,
                 .device_size_bytes = kGiB,
                 .placement = {.chunk_size_bytes = 64 * kKiB, .group_count = 64}});
  ASSERT_TRUE(get_simulator().run_until_ready(start_scattered_write(12'288, 7)).is_ok());
  std::uint64_t block = 0;
  while (std::ranges::count(cluster_->find_replica_nodes(kVolumeId, block), &get_node(3)) == 0) {
    block += kChunkBlockCount;
  }
  std::vector<TestStorageNode*> peers = cluster_->find_replica_nodes(kVolumeId, block);
  std::erase(peers, &get_node(3));
  get_device(3).get_options().service_time = 4ms;
  cluster_->stop_node(get_node(0));
  get_node(0).record.set_is_draining(true);
  get_simulator().run_for(1s);
  // Only the peers get this write, so node 3 has to copy it.
  for (std::size_t index = 0; index < cluster_->get_nodes().size(); ++index) {
    if (std::ranges::count(peers, &get_node(index)) > 0) {
      const Extent extent = make_extent({block, 1}, 8);
      ASSERT_TRUE(send_write(index, cluster_->get_map().version(), 9, extent).is_ok());
    }
  }
  // A slow start would get the node evicted.
  get_device(3).get_options() = {};
  restart_all_nodes();
  ASSERT_TRUE(completes_within(get_node(3).process->shards.front(), 1s));
  get_device(3).get_options().service_time = 4ms;
  // The rebuilds resume before the comparison begins.
  for (const TestStorageNode* peer : peers) {
    cluster_->get_fabric().set_partitioned("storage3", peer->record.name(), true);
  }
  get_simulator().run_for(1500ms);
  cluster_->get_fabric().heal_partitions();
  get_simulator().run_for(3s);
  ASSERT_GT(count_groups(0), 0U);
  EXPECT_EQ(read_replica(3, {block, 1}), Stamps{8});
}

TEST_F(RecoveryProgressTest, WriteUnderMapThatOnlyHostHasCompletes) {
  constexpr BlockRange kRange{0, 32 * kChunkBlockCount};
  start_cluster({});
  get_node(3).record.set_is_draining(true);
  get_simulator().run_for(5s);
  const std::uint64_t version = cluster_->get_map().version();
  get_node(3).record.set_is_draining(false);
  get_simulator().run_until([&] { return cluster_->get_map().version() > version; });
  for (TestStorageNode& node : cluster_->get_nodes()) {
    cluster_->get_fabric().set_partitioned("manager0", node.record.name(), true);
  }
  volume_ = open_volume(*host_, Epoch{2});
  Future<Status> write = start_write(kRange, 7);
  ASSERT_TRUE(completes_within(write, 2s));

  cluster_->get_fabric().heal_partitions();
  get_simulator().run_for(30s);
  for (std::uint64_t block = 0; block < kRange.count; block += kChunkBlockCount) {
    if (std::ranges::count(cluster_->find_replica_nodes(kVolumeId, block), &get_node(3)) > 0) {
      EXPECT_EQ(read_replica(3, {block, 1}), Stamps{7}) << "block=" << block;
    }
  }
  EXPECT_GT(count_groups(3), 0U);
}

TEST_F(RecoveryProgressTest, NodeIsSuspendedOnlyIfNoManagerReachesIt) {
  start_cluster({.manager_count = 2});
  get_simulator().run_for(2s);
  const std::uint64_t version = cluster_->get_map().version();
  cluster_->get_fabric().set_partitioned("manager0", "storage0", true);
  get_simulator().run_for(30s);
  EXPECT_EQ(cluster_->get_map().version(), version);

  cluster_->get_managers().back().process = nullptr;
  get_simulator().run_for(15s);
  EXPECT_EQ(count_groups(0), 0U);
}

TEST_F(RecoveryProgressTest, NodeWhoseRegistrationIsRefusedIsReplaced) {
  start_cluster({});
  cluster_->stop_node(get_node(0));
  get_node(0).is_registration_refused = true;
  cluster_->start_node(get_node(0));
  get_simulator().run_for(15s);
  EXPECT_EQ(count_groups(0), 0U);
}

}  // namespace
}  // namespace twinblk::testing
