// A shard erases a group only on evidence that the remaining replicas hold its blocks intact.

#include "backend_fixture.h"
#include "metadata/generation.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class DataRetentionTest : public BackendFixture {
 protected:
  static constexpr std::uint64_t kChunkCount = 64;
  static constexpr std::uint64_t kFirstStamp = 100;

  // The first block of each chunk gets its own stamp.
  void start_and_fill(std::size_t rack_count, std::uint32_t group_count) {
    BackendClusterOptions options{.node_count = 3, .rack_count = rack_count};
    options.placement.group_count = group_count;
    start_cluster(options);
    for (std::uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
      write_blocks({chunk * kChunkBlockCount, 1}, kFirstStamp + chunk);
    }
  }

  void corrupt_all_chunks(std::size_t node_index) {
    for (std::uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
      corrupt_stamp(node_index, kFirstStamp + chunk);
    }
  }

  std::uint64_t count_intact_chunks() {
    std::uint64_t chunk_count = 0;
    for (std::uint64_t chunk = 0; chunk < kChunkCount; ++chunk) {
      auto read = volume_->read({chunk * kChunkBlockCount, 1});
      if (completes_within(read, 1s) && read.get_value().is_ok()) {
        EXPECT_THAT(decode_stamps(*read.get_value()), ElementsAre(kFirstStamp + chunk));
        ++chunk_count;
      }
    }
    return chunk_count;
  }

  // Stores `map` as a restore does that cannot prove it current.
  void restore_map(proto::PlacementMap map) {
    map.set_version(get_generation_base(1));
    for (proto::PlacementShard& shard : *map.mutable_shards()) {
      shard.set_version(map.version());
    }
    for (proto::PlacementGroup& group : *map.mutable_groups()) {
      group.set_version(map.version());
    }
    placement::mark_map_unproven(map);
    Transaction transaction;
    transaction.mutations.push_back({"placement/version", std::to_string(map.version())});
    transaction.mutations.push_back({"placement/map", map.SerializeAsString()});
    MetadataStore& store = cluster_->get_managers().front().process->store;
    ASSERT_TRUE(get_simulator().run_until_ready(store.commit(std::move(transaction))).is_ok());
  }
};

TEST_F(DataRetentionTest, DrainCopiesBlocksThatAreLatentlyCorruptOnBothOtherReplicas) {
  start_and_fill(3, 8);
  corrupt_all_chunks(1);
  corrupt_all_chunks(2);
  get_node(0).record.set_is_draining(true);
  cluster_->add_node();
  get_simulator().run_for(20s);
  EXPECT_EQ(get_allocated_bytes(0), 0U);
  EXPECT_EQ(count_intact_chunks(), kChunkCount);
}

TEST_F(DataRetentionTest, StoppedNodeKeepsOnlyIntactCopyThroughRepeatedDrains) {
  start_and_fill(9, 1);
  cluster_->stop_node(get_node(0));
  corrupt_all_chunks(1);
  corrupt_all_chunks(2);
  ASSERT_EQ(count_intact_chunks(), 0U);
  cluster_->add_node();
  for (std::size_t index = 1; index < 5; ++index) {
    get_simulator().run_for(8s);
    cluster_->add_node();
    get_node(index).record.set_is_draining(true);
  }
  get_simulator().run_for(8s);
  cluster_->start_node(get_node(0));
  get_simulator().run_for(20s);
  EXPECT_EQ(count_intact_chunks(), kChunkCount);
  EXPECT_EQ(get_allocated_bytes(0), 0U);
}

TEST_F(DataRetentionTest, BlockWithoutIntactReplicaIsCriticalAndBlocksNoRemoval) {
  start_and_fill(3, 1);
  cluster_->stop_node(get_node(0));
  corrupt_stamp(1, kFirstStamp);
  corrupt_stamp(2, kFirstStamp);
  ASSERT_EQ(count_intact_chunks(), kChunkCount - 1);
  cluster_->add_node();
  cluster_->add_node();
  get_node(1).record.set_is_draining(true);
  get_simulator().run_for(30s);
  EXPECT_EQ(count_groups(0), 0U);
  EXPECT_EQ(count_groups(1), 0U);
  const RedundancyReport report = cluster_->check_redundancy();
  EXPECT_EQ(report.level, RedundancyLevel::kCritical);
  EXPECT_THAT(report.problems, Contains(HasSubstr("storage0 is unavailable and may hold")));
}

TEST_F(DataRetentionTest, GroupsThatMovedAfterRestoredMapAreFound) {
  start_and_fill(3, 64);
  const proto::PlacementMap old_map = cluster_->get_map();
  // The restored map gives the new nodes their shard ids in the opposite order.
  for (int count = 0; count < 3; ++count) {
    cluster_->stop_node(cluster_->add_node());
  }
  for (std::size_t index = 5; index >= 3; --index) {
    cluster_->start_node(get_node(index));
    get_simulator().run_for(5s);
  }
  restore_map(old_map);
  get_simulator().run_for(20s);
  volume_ = nullptr;
  host_ = cluster_->create_host("host1");
  volume_ = open_volume(*host_, Epoch{2});
  EXPECT_EQ(count_intact_chunks(), kChunkCount);
  EXPECT_TRUE(cluster_->wait_until_healthy());
  std::uint64_t allocated_bytes = 0;
  for (std::size_t index = 0; index < 6; ++index) {
    allocated_bytes += get_allocated_bytes(index);
  }
  EXPECT_EQ(allocated_bytes, 3 * kChunkCount * kChunkBlockCount * kBlockSize);
}

TEST_F(DataRetentionTest, DevicesThatWereReplacedAfterRestoredMapStillCount) {
  start_and_fill(3, 8);
  const proto::PlacementMap old_map = cluster_->get_map();
  for (std::size_t index = 0; index < 3; ++index) {
    restart_with_contents(index, {});
    ASSERT_TRUE(cluster_->wait_until_healthy());
  }
  restore_map(old_map);
  restart_all_nodes();
  ASSERT_TRUE(cluster_->wait_until_healthy());
  EXPECT_EQ(count_intact_chunks(), kChunkCount);
}

// A node journals only the deletions that it has asked about (I21).
TEST_F(DataRetentionTest, UnconfirmedRecentDeletionErasesNothing) {
  start_and_fill(3, 8);
  cluster_->list_as_recently_deleted(kVolumeId);
  get_simulator().run_for(25s);
  EXPECT_EQ(get_allocated_bytes(0), kChunkCount * kChunkBlockCount * kBlockSize);
}

}  // namespace
}  // namespace twinblk::testing
