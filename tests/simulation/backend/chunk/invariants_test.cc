#include "backend_fixture.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class InvariantsTest : public BackendFixture {
 protected:
  void set_storage_link_blocked(std::size_t first, std::size_t second) {
    cluster_->get_fabric().set_partitioned(get_node(first).record.name(),
                                           get_node(second).record.name(), true);
  }
};

TEST_F(InvariantsTest, I13CompletedWriteIsSyncedOnEveryReplica) {
  start_three_nodes();
  get_device(2).get_options().min_latency = 50ms;
  get_device(2).get_options().max_latency = 50ms;
  write_blocks({3, 1}, 7);
  for (std::size_t index = 0; index < 3; ++index) {
    cluster_->stop_node(get_node(index), CrashMode::kDiscardUnsyncedWrites);
    EXPECT_EQ(find_stamp(index, 7).size(), 1U) << "node_index=" << index;
    cluster_->start_node(get_node(index));
  }
  EXPECT_THAT(read_blocks({3, 1}), ElementsAre(7));
}

TEST_F(InvariantsTest, I13EvictionLeavesTwoReplicasInSync) {
  start_three_nodes();
  cluster_->stop_node(get_node(0));
  write_blocks({0, 1}, 7);
  cluster_->stop_node(get_node(1));
  Future<Status> write = start_write({0, 1}, 8);
  EXPECT_FALSE(completes_within(write, 30s));
  EXPECT_EQ(cluster_->find_replica_nodes(kVolumeId, 0).size(), 2U);
  EXPECT_EQ(cluster_->check_redundancy().level, RedundancyLevel::kCritical);

  cluster_->start_node(get_node(0));
  EXPECT_TRUE(completes_within(write, 5s));
  EXPECT_THAT(read_replica(0, {0, 1}), ElementsAre(8));
}

TEST_F(InvariantsTest, I14LateWritesDoNotReplaceNewerDataOrDiscards) {
  start_three_nodes();
  write_blocks({0, 2 * kChunkBlockCount}, 7);
  write_blocks({0, 1}, 8);
  write_blocks({1, 1}, 0);
  write_blocks({kChunkBlockCount, kChunkBlockCount}, 0);
  restart_with_contents(0, get_device(0).take_snapshot());
  ASSERT_TRUE(cluster_->wait_until_healthy());

  const std::uint64_t map_version = cluster_->get_map().version();
  ASSERT_TRUE(send_write(0, map_version, 1, make_extent({0, 3}, 7)).is_ok());
  ASSERT_TRUE(send_write(0, map_version, 1, make_extent({kChunkBlockCount, 1}, 7)).is_ok());
  EXPECT_THAT(read_replica(0, {0, 3}), ElementsAre(8, 0, 7));
  EXPECT_THAT(read_replica(0, {kChunkBlockCount, 1}), ElementsAre(0));
}

TEST_F(InvariantsTest, I14LateDiscardKeepsNewerBlocks) {
  start_three_nodes();
  write_blocks({0, 2}, 7);
  write_blocks({100, 1}, 1);
  write_blocks({1, 1}, 8);
  const Extent discard = make_extent({0, kChunkBlockCount}, 0);
  ASSERT_TRUE(send_write(0, cluster_->get_map().version(), 2, discard).is_ok());
  EXPECT_THAT(read_replica(0, {0, 2}), ElementsAre(0, 8));
}

TEST_F(InvariantsTest, I14WriteOfOlderEpochIsFenced) {
  start_three_nodes();
  const std::unique_ptr<BackendVolume> successor = open_volume(*host_, Epoch{2});
  ASSERT_TRUE(get_simulator().run_until_ready(successor->write({make_extent({0, 1}, 8)})).is_ok());
  EXPECT_EQ(get_simulator().run_until_ready(start_write({0, 2}, 7)).get_code(), ErrorCode::kFenced);
  EXPECT_THAT(read_blocks({0, 2}), ElementsAre(8, 0));
}

TEST_F(InvariantsTest, I15RolledBackReplicaRefusesReadsUntilItHasCaughtUp) {
  start_three_nodes();
  write_blocks({0, 2}, 7);
  const SimulatedDevice::Snapshot old_contents = get_device(0).take_snapshot();
  write_blocks({0, 1}, 8);
  set_storage_link_blocked(0, 1);
  set_storage_link_blocked(0, 2);
  restart_with_contents(0, old_contents);
  // A later batch for the same chunk must not make the replica look current.
  write_blocks({1, 1}, 9);
  get_simulator().run_for(5s);
  EXPECT_THAT(read_replica(0, {0, 2}), IsEmpty());
  EXPECT_EQ(cluster_->check_redundancy().level, RedundancyLevel::kDegraded);

  cluster_->get_fabric().heal_partitions();
  ASSERT_TRUE(cluster_->wait_until_healthy());
  EXPECT_THAT(read_replica(0, {0, 2}), ElementsAre(8, 9));
}

TEST_F(InvariantsTest, I15TwoEmptiedReplicasDoNotVouchForEachOther) {
  start_three_nodes();
  write_blocks({0, 1}, 7);
  cluster_->stop_node(get_node(2));
  restart_with_contents(0, {});
  restart_with_contents(1, {});
  auto read = volume_->read({0, 1});
  EXPECT_FALSE(completes_within(read, 30s));

  cluster_->start_node(get_node(2));
  EXPECT_THAT(decode_stamps(*get_simulator().run_until_ready(read)), ElementsAre(7));
}

TEST_F(InvariantsTest, I15TwoRolledBackReplicasDoNotVouchForEachOther) {
  start_three_nodes();
  write_blocks({0, 1}, 7);
  const SimulatedDevice::Snapshot first_contents = get_device(0).take_snapshot();
  const SimulatedDevice::Snapshot second_contents = get_device(1).take_snapshot();
  write_blocks({0, 1}, 8);
  get_simulator().run_for(11s);  // The managers record the high-water marks.
  cluster_->stop_node(get_node(2));
  restart_with_contents(0, first_contents);
  restart_with_contents(1, second_contents);
  auto read = volume_->read({0, 1});
  EXPECT_FALSE(completes_within(read, 30s));

  cluster_->start_node(get_node(2));
  EXPECT_THAT(decode_stamps(*get_simulator().run_until_ready(read)), ElementsAre(8));
}

TEST_F(InvariantsTest, I15ReadFailsWhenEveryReplicaWasEmptied) {
  start_three_nodes();
  write_blocks({0, 1}, 7);
  for (std::size_t index = 0; index < 3; ++index) {
    restart_with_contents(index, {});
  }
  EXPECT_EQ(get_simulator().run_until_ready(volume_->read({0, 1})).get_status().get_code(),
            ErrorCode::kRefused);
  EXPECT_EQ(cluster_->check_redundancy().level, RedundancyLevel::kCritical);
}

TEST_F(InvariantsTest, I15ReplicaThatLosesUnfinishedWriteReceivesItAgain) {
  start_cluster({.node_count = 3, .placement = {.chunk_size_bytes = 64 * kKiB, .group_count = 1}});
  write_blocks({0, 1}, 7);
  const SimulatedDevice::Snapshot old_contents = get_device(0).take_snapshot();
  // Only storage0 receives the write. The host cannot report the others or learn a new map.
  for (const char* name : {"storage1", "storage2", "manager0"}) {
    cluster_->get_fabric().set_link_blocked("host0", name, true);
  }
  Future<Status> write = start_write({0, 1}, 8);
  get_simulator().run_for(10ms);
  ASSERT_THAT(read_replica(0, {0, 1}), ElementsAre(8));
  restart_with_contents(0, old_contents);
  ASSERT_TRUE(cluster_->wait_until_healthy());

  cluster_->get_fabric().set_link_blocked("host0", "storage1", false);
  cluster_->get_fabric().set_link_blocked("host0", "storage2", false);
  ASSERT_TRUE(get_simulator().run_until_ready(write).is_ok());
  EXPECT_THAT(read_replica(0, {0, 1}), ElementsAre(8));
}

TEST_F(InvariantsTest, I16ReplicaRefusesWriteOfOutdatedMap) {
  start_three_nodes();
  const std::uint64_t old_version = cluster_->get_map().version();
  cluster_->stop_node(get_node(2));
  write_blocks({0, 1}, 7);
  restart_with_contents(0, get_device(0).take_snapshot());
  get_simulator().run_for(2s);
  for (std::size_t index = 0; index < 2; ++index) {
    EXPECT_EQ(send_write(index, old_version, 5, make_extent({0, 1}, 8)).get_code(),
              ErrorCode::kConflict);
  }
}

TEST_F(InvariantsTest, I16NewHolderDoesNotReadFromReplicaThatMissedItsEviction) {
  start_three_nodes();
  const std::unique_ptr<TestHost> successor_host = cluster_->create_host("host1");
  open_volume(*successor_host, Epoch{0});  // It caches the map in which storage0 is in sync.
  write_blocks({0, 8 * kChunkBlockCount}, 7);
  for (const char* name : {"host0", "manager0"}) {
    cluster_->get_fabric().set_partitioned("storage0", name, true);
  }
  write_blocks({0, 8 * kChunkBlockCount}, 8);
  ASSERT_THAT(read_replica(0, {0, 1}), ElementsAre(7));

  volume_ = open_volume(*successor_host, Epoch{2});
  EXPECT_EQ(read_blocks({0, 8 * kChunkBlockCount}), Stamps(8 * kChunkBlockCount, 8));
  volume_ = nullptr;
}

TEST_F(InvariantsTest, I17ReadCombinesReplicasAndRepairsThem) {
  start_three_nodes();
  const Stamps stamps{7, 8, 9};
  ASSERT_TRUE(
      get_simulator().run_until_ready(volume_->write({{{0, 3}, make_blocks(stamps)}})).is_ok());
  for (std::size_t index = 0; index < 3; ++index) {
    corrupt_stamp(index, stamps[index]);
  }
  EXPECT_EQ(read_blocks({0, 3}), stamps);
  for (std::size_t index = 0; index < 3; ++index) {
    read_replica(index, {0, 3});
    get_simulator().run_for(1s);
    EXPECT_EQ(read_replica(index, {0, 3}), stamps);
  }
}

TEST_F(InvariantsTest, I17ReadFailsWithoutIntactCopyUntilBlockIsRewritten) {
  start_three_nodes();
  write_blocks({0, 1}, 7);
  write_blocks({1, 1}, 8);
  for (std::size_t index = 0; index < 3; ++index) {
    corrupt_stamp(index, 7);
  }
  EXPECT_EQ(get_simulator().run_until_ready(volume_->read({0, 2})).get_status().get_code(),
            ErrorCode::kCorruption);
  EXPECT_THAT(read_blocks({1, 1}), ElementsAre(8));
  EXPECT_FALSE(cluster_->wait_until_healthy(5s));

  write_blocks({0, 1}, 9);
  EXPECT_TRUE(cluster_->wait_until_healthy());
}

TEST_F(InvariantsTest, I17ScrubRepairsDataAndMetadataWithoutReads) {
  start_cluster({.node_count = 3, .storage = {.scrub_interval = 2s}});
  write_blocks({0, 1}, 7);
  write_blocks({kChunkBlockCount, 1}, 8);
  get_simulator().run_for(5s);
  for (const std::uint64_t block_index : get_device(0).get_written_blocks()) {
    get_device(0).corrupt_bytes(block_index * kBlockSize);
  }
  get_simulator().run_for(10s);
  EXPECT_EQ(cluster_->check_redundancy().level, RedundancyLevel::kOk);
  EXPECT_THAT(find_stamp(0, 7), ::testing::Not(IsEmpty()));

  // Only storage0 can supply the data now.
  restart_with_contents(1, {});
  restart_with_contents(2, {});
  restart_with_contents(0, get_device(0).take_snapshot());
  EXPECT_THAT(read_blocks({0, 1}), ElementsAre(7));
  EXPECT_THAT(read_blocks({kChunkBlockCount, 1}), ElementsAre(8));
}

TEST_F(InvariantsTest, I17InvalidRecordMakesReplicaCatchUp) {
  start_cluster({.node_count = 3, .storage = {.scrub_interval = 2s}});
  write_blocks({0, 1}, 7);
  get_simulator().run_for(5s);
  cluster_->stop_node(get_node(0));
  constexpr std::uint64_t kRecordBytes = 80;
  constexpr std::uint64_t kRecordsOffset = 2 * kBlockSize + 512 * kKiB;
  get_device(0).corrupt_bytes(kRecordsOffset +
                              8 * kRecordBytes);  // The first record after the markers.
  const std::uint64_t detection_count = get_probe_counter("storage.invalid_record");
  cluster_->start_node(get_node(0));
  ASSERT_TRUE(cluster_->wait_until_healthy());
  EXPECT_GT(get_probe_counter("storage.invalid_record"), detection_count);
  EXPECT_THAT(read_replica(0, {0, 1}), ElementsAre(7));
}

TEST_F(InvariantsTest, MalformedWritesAreRefused) {
  start_three_nodes();
  const std::uint64_t version = cluster_->get_map().version();
  Extent wrong_checksum = make_extent({0, 1}, 7);
  ++wrong_checksum.data.checksums[0];
  EXPECT_EQ(send_write(0, version, 1, wrong_checksum).get_code(), ErrorCode::kCorruption);
  EXPECT_EQ(get_simulator().run_until_ready(volume_->write({wrong_checksum})).get_code(),
            ErrorCode::kCorruption);
  for (const Extent& extent :
       {make_extent({kChunkBlockCount - 1, 2}, 7), make_extent({0, 0}, 0),
        make_extent({~std::uint64_t{0}, 1}, 0), Extent{{0, 2}, make_blocks(Stamps{7})}}) {
    EXPECT_EQ(send_write(0, version, 1, extent).get_code(), ErrorCode::kInvalidArgument);
  }
  EXPECT_THAT(read_blocks({0, 2}), ElementsAre(0, 0));
}

}  // namespace
}  // namespace twinblk::testing
