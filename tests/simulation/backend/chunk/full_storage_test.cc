// Reads, discards and deletions need no free space, and freed space is not forgotten (I12).

#include "backend_fixture.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

Future<> read_continuously(BackendVolume& volume, BlockRange range) {
  while (true) {
    std::ignore = co_await volume.read(range);
  }
}

class FullStorageTest : public BackendFixture {
 protected:
  // Writes `range`, and then at each multiple of `stride_block_count`, until a write is refused.
  // Returns the first block of that write.
  std::uint64_t write_until_full(BlockRange range, std::uint64_t stride_block_count,
                                 std::uint64_t stamp = 7) {
    volume_->set_rate({.paid_iops = 10'000, .reports_no_space = true});
    for (;; range.first += stride_block_count) {
      Future<Status> write = start_write(range, stamp);
      if (!completes_within(write, 10s) || !write.get_value().is_ok()) {
        volume_->set_rate({.paid_iops = 10'000});
        return range.first;
      }
    }
  }

  void expect_space_for_another_volume() {
    volume_ = get_simulator().run_until_ready(host_->backend->open_volume(VolumeId{2}, {}));
    Future<Status> write = start_write({0, kMiB / kBlockSize}, 8);
    ASSERT_TRUE(completes_within(write, 30s));
    EXPECT_TRUE(write.get_value().is_ok());
    EXPECT_TRUE(cluster_->wait_until_healthy());
  }
};

TEST_F(FullStorageTest, RestartedReplicasServeAllButTheBlocksThatDoNotFit) {
  start_cluster({.node_count = 3,
                 .device_size_bytes = 8 * kMiB,
                 .placement = {.chunk_size_bytes = 64 * kKiB, .group_count = 1}});
  const std::uint64_t end_block = write_until_full({0, 1}, kChunkBlockCount);
  write_blocks({0, kChunkBlockCount}, 0);
  // Each replica gives its last slot to another unfinished write.
  for (std::size_t index = 0; index < 3; ++index) {
    const Extent extent = make_extent({end_block + index * kChunkBlockCount, 1}, 8);
    ASSERT_TRUE(send_write(index, cluster_->get_map().version(), 1000, extent).is_ok());
  }
  restart_all_nodes();
  auto read = volume_->read({kChunkBlockCount, 1});
  ASSERT_TRUE(completes_within(read, 3s));
  EXPECT_THAT(decode_stamps(*read.take_value()), ElementsAre(7));
  get_simulator().run_for(3s);
  // For all that storage1 knows, this write was acknowledged.
  EXPECT_THAT(read_replica(1, {end_block, 1}), IsEmpty());
  EXPECT_THAT(read_replica(1, {end_block + 1, 1}), ElementsAre(0));
  EXPECT_THAT(read_blocks({end_block, 1}), ElementsAre(8));

  for (int count = 0; count < 3; ++count) {
    TestStorageNode& node = cluster_->add_node();
    cluster_->stop_node(node);
    cluster_->replace_device(node, 32 * kMiB);
    cluster_->start_node(node);
  }
  ASSERT_TRUE(cluster_->wait_until_healthy());
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_THAT(read_blocks({end_block + index * kChunkBlockCount, 1}), ElementsAre(8));
  }
}

TEST_F(FullStorageTest, BlockTablesLeaveSpaceForDeletion) {
  start_cluster({.node_count = 3, .device_size_bytes = 64 * kGiB, .placement = {}});
  set_file_system_sizes(24 * kMiB);
  write_until_full({0, 1}, 4 * kMiB / kBlockSize);
  get_simulator().run_for(130s);  // The scrub requests a checkpoint.
  cluster_->delete_volume(kVolumeId);
  expect_space_for_another_volume();
}

TEST_F(FullStorageTest, PartialDiscardsOverAnImageLeaveSpaceForDeletion) {
  start_cluster({.node_count = 3, .device_size_bytes = 64 * kGiB, .placement = {}});
  set_file_system_sizes(24 * kMiB);
  volume_->set_image_size(kGiB);
  write_until_full({0, 1}, 4 * kMiB / kBlockSize, /*stamp=*/0);
  cluster_->delete_volume(kVolumeId);
  expect_space_for_another_volume();
}

TEST_F(FullStorageTest, RefusalDoesNotCancelDiscardsThatThePacerHasNotReleased) {
  constexpr std::uint64_t kDataBlock = 1000 * kChunkBlockCount;
  start_cluster({.node_count = 3, .device_size_bytes = kGiB});
  set_file_system_sizes(16 * kMiB);
  volume_->set_image_size(kGiB);
  const std::uint64_t end_block =
      write_until_full({kDataBlock, kChunkBlockCount}, kChunkBlockCount);
  const auto reader = get_simulator().run_until_ready(host_->backend->open_volume(kVolumeId, {}));
  reader->set_rate({.paid_iops = 1000, .weight = 100'000});
  std::vector<Future<>> reads;
  for (std::uint64_t index = 0; index < 64; ++index) {
    get_device(index % 3).get_options().service_time = 1ms;
    reads.push_back(read_continuously(*reader, {kDataBlock + index * kChunkBlockCount, 16}));
  }
  get_simulator().run_for(1s);
  std::vector<Extent> discards;
  for (std::uint64_t block = 0; block < kDataBlock; block += kChunkBlockCount) {
    discards.push_back({{block, 1}});
  }
  discards.push_back({{kDataBlock, end_block + kChunkBlockCount - kDataBlock}});
  volume_->set_rate({.paid_iops = 100, .weight = 1, .reports_no_space = true});
  const Status status = get_simulator().run_until_ready(volume_->write(std::move(discards)));
  EXPECT_TRUE(status.is_ok());
  EXPECT_THAT(read_blocks({kDataBlock, 1}), ElementsAre(0));
}

TEST_F(FullStorageTest, RefusedPartOfALargeDiscardDoesNotKeepTheRestFromFreeingSpace) {
  constexpr std::uint64_t kDataBlock = 4200 * kChunkBlockCount;
  start_cluster({.node_count = 3, .device_size_bytes = kGiB});
  set_file_system_sizes(16 * kMiB);
  volume_->set_image_size(kGiB);
  const std::uint64_t end_block =
      write_until_full({kDataBlock, kChunkBlockCount}, kChunkBlockCount);
  volume_->set_rate({.paid_iops = 10'000, .reports_no_space = true});
  const Status status =
      get_simulator().run_until_ready(start_write({1, end_block + kChunkBlockCount - 1}, 0));
  EXPECT_EQ(status.get_code(), ErrorCode::kNoSpace);
  EXPECT_EQ(get_allocated_bytes(0), 0U);
}

TEST_F(FullStorageTest, JournalOfOverwritesLeavesSpaceForDeletion) {
  start_cluster({.node_count = 3, .device_size_bytes = 4 * kGiB});
  set_file_system_sizes(8 * kMiB);
  write_until_full({0, kChunkBlockCount}, kChunkBlockCount);
  for (int count = 0; count < 500; ++count) {
    Future<Status> write = start_write({0, 1}, 8);
    ASSERT_TRUE(completes_within(write, 5s)) << "count=" << count;
  }
  cluster_->delete_volume(kVolumeId);
  expect_space_for_another_volume();
}

TEST_F(FullStorageTest, OverwriteBuffersDoNotFillTheFileSystem) {
  constexpr std::uint64_t kBlockCount = kMiB / kBlockSize;
  start_cluster({.node_count = 3, .device_size_bytes = 64 * kGiB, .placement = {}});
  set_file_system_sizes(24 * kMiB);
  // The rounds then collect several messages.
  for (std::size_t index = 0; index < 3; ++index) {
    get_device(index).get_options().sync_latency = 20ms;
  }
  for (std::uint64_t stamp = 1; stamp < 4; ++stamp) {
    Future<Status> write = start_write({0, 18 * kBlockCount}, stamp);
    ASSERT_TRUE(completes_within(write, 10s));
  }
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_GT(get_device(index).get_backing_space()->available_bytes, 0U);
  }
}

TEST_F(FullStorageTest, OverwritesKeepTheirRateOnFullFileSystems) {
  start_cluster({.node_count = 3, .device_size_bytes = 64 * kGiB, .placement = {}});
  Extent extent = make_extent({0, 32 * kMiB / kBlockSize}, 7);
  for (int count = 0; count < 8; ++count) {
    extent.range.first += extent.range.count;
    ASSERT_TRUE(get_simulator().run_until_ready(volume_->write({extent})).is_ok());
  }
  set_file_system_sizes(280 * kMiB);
  for (std::size_t index = 0; index < 3; ++index) {
    get_device(index).get_options().sync_latency = 10ms;
  }
  Future<Status> write = volume_->write({extent});
  EXPECT_TRUE(completes_within(write, 1s));
}

TEST_F(FullStorageTest, DeletionFreesSpaceWithoutABlockForTheJournal) {
  start_three_nodes();
  write_blocks({0, 4 * kMiB / kBlockSize}, 7);
  set_file_system_sizes(4 * kMiB);
  cluster_->delete_volume(kVolumeId);
  expect_space_for_another_volume();
}

TEST_F(FullStorageTest, DeletionThatFreesTooLittleDoesNotBlockTheNext) {
  start_three_nodes();
  write_blocks({0, 4 * kMiB / kBlockSize}, 7);
  volume_ = get_simulator().run_until_ready(host_->backend->open_volume(VolumeId{3}, Epoch{1}));
  write_blocks({0, 1}, 7);
  set_file_system_sizes(4 * kMiB);
  cluster_->delete_volume(VolumeId{3});
  get_simulator().run_for(20s);
  cluster_->delete_volume(kVolumeId);
  expect_space_for_another_volume();
}

TEST_F(FullStorageTest, RestartDoesNotForgetFreedSpace) {
  start_three_nodes();
  set_file_system_sizes(8 * kMiB);
  write_until_full({0, kChunkBlockCount}, kChunkBlockCount);
  cluster_->delete_volume(kVolumeId);
  while (get_allocated_bytes(0) > 0) {
    get_simulator().run_for(50ms);
  }
  restart_all_nodes();
  expect_space_for_another_volume();
}

TEST_F(FullStorageTest, CatchUpFreesTheDiscardedBlocksOfARewrittenChunk) {
  start_three_nodes();
  write_blocks({0, kChunkBlockCount}, 7);
  cluster_->stop_node(get_node(0));
  write_blocks({0, kChunkBlockCount}, 0);
  write_blocks({3, 1}, 8);
  cluster_->start_node(get_node(0));
  get_simulator().run_for(20s);
  EXPECT_THAT(find_stamp(0, 7), IsEmpty());
  EXPECT_THAT(read_replica(0, {2, 3}), ElementsAre(0, 8, 0));
}

TEST_F(FullStorageTest, DeletionDoesNotWaitForScanOfAllVolumes) {
  constexpr std::uint64_t kVolumeCount = 10'000;
  start_cluster({.node_count = 3, .device_size_bytes = kGiB});
  // The last two volumes have data, and each of the others a discarded chunk.
  for (std::uint64_t id = 1; id <= kVolumeCount; ++id) {
    volume_ = get_simulator().run_until_ready(host_->backend->open_volume(VolumeId{id}, Epoch{1}));
    write_blocks({0, kChunkBlockCount}, id + 2 > kVolumeCount ? 7 : 0);
  }
  for (const std::uint64_t id : {kVolumeCount, kVolumeCount - 1}) {
    const std::uint64_t allocated_bytes = get_allocated_bytes(0);
    cluster_->delete_volume(VolumeId{id});
    get_simulator().run_for(11s);
    EXPECT_LT(get_allocated_bytes(0), allocated_bytes);
  }
}

TEST_F(FullStorageTest, EvictedFullNodeFindsDiscardsOnLaterPages) {
  constexpr std::uint64_t kBlockCount = 20 * kMiB / kBlockSize;
  start_cluster({.node_count = 3,
                 .device_size_bytes = 128 * kMiB,
                 .placement = {.chunk_size_bytes = 16 * kKiB, .group_count = 1}});
  cluster_->stop_node(get_node(0));
  cluster_->replace_device(get_node(0), 40 * kMiB);
  cluster_->start_node(get_node(0));
  ASSERT_TRUE(cluster_->wait_until_healthy());
  write_blocks({kBlockCount, kBlockCount}, 7);
  write_blocks({0, kBlockCount}, 8);
  get_simulator().run_for(5s);
  cluster_->stop_node(get_node(0));
  write_blocks({kBlockCount, kBlockCount}, 0);
  cluster_->start_node(get_node(0));
  EXPECT_TRUE(cluster_->wait_until_healthy());
}

TEST_F(FullStorageTest, DiscardThatJoinsRangesNeedsNoFreeRecord) {
  start_cluster({.node_count = 3, .device_size_bytes = 8 * kMiB});
  volume_->set_image_size(kGiB);
  const std::uint64_t end_block = write_until_full({0, kChunkBlockCount}, 4 * kChunkBlockCount, 0);
  Future<Status> write = start_write({0, end_block + kChunkBlockCount}, 0);
  ASSERT_TRUE(completes_within(write, 10s));
  EXPECT_LT(cluster_->get_shard_status(get_node(0))->record_count(), 100U);
}

TEST_F(FullStorageTest, DrainDoesNotFillFileSystemOfItsTarget) {
  start_cluster(
      {.device_size_bytes = kGiB, .placement = {.chunk_size_bytes = 64 * kKiB, .group_count = 64}});
  get_device(3).get_options().file_system_bytes = 16 * kMiB;
  write_blocks({0, 16 * kMiB / kBlockSize}, 7);
  const std::uint32_t initial_group_count = count_groups(0);
  get_node(0).record.set_is_draining(true);
  for (int count = 0; count < 40; ++count) {
    get_simulator().run_for(250ms);
    ASSERT_EQ(cluster_->check_redundancy().level, RedundancyLevel::kOk);
  }
  EXPECT_GT(count_groups(0), 0U);
  EXPECT_LT(count_groups(0), initial_group_count);
}

}  // namespace
}  // namespace twinblk::testing
