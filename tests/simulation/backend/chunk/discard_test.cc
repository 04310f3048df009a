// Discarded chunks share records, and still refuse late writes and hide a clone's image.

#include <gmock/gmock.h>

#include "backend/chunk/node/chunk_store.h"
#include "backend_fixture.h"
#include "proto/storage.pb.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class DiscardTest : public BackendFixture {
 protected:
  static constexpr std::uint64_t kGroupCount = 8;
  // A device has about 2,600 records and 430 block tables.
  static constexpr std::uint64_t kManyChunkCount = 20'000;

  static BlockRange get_chunks(std::uint64_t first_chunk, std::uint64_t chunk_count = 1) {
    return {first_chunk * kChunkBlockCount, chunk_count * kChunkBlockCount};
  }

  void start_volume(std::uint64_t image_chunk_count) {
    start_three_nodes();
    volume_->set_image_size(image_chunk_count * kChunkBlockCount);
  }

  void write_extents(std::vector<Extent> extents) {
    Future<Status> write = volume_->write(std::move(extents));
    ASSERT_TRUE(completes_within(write, 10s));
    ASSERT_TRUE(write.get_value().is_ok()) << write.get_value().get_message();
  }

  // Each batch has another version.
  void discard_in_batches(std::uint64_t chunk_count) {
    for (std::uint64_t first = 0; first < chunk_count && !HasFatalFailure(); first += 100) {
      write_extents({{get_chunks(first, 100)}});
    }
  }

  // Zeroes the first `block_count` blocks of every second chunk.
  void discard_sparsely(std::uint64_t chunk_count, std::uint64_t block_count) {
    std::vector<Extent> extents;
    for (std::uint64_t index = 0; index < chunk_count; index += 2) {
      extents.push_back({{index * kChunkBlockCount, block_count}});
    }
    write_extents(std::move(extents));
  }

  // `expected_count` excludes the markers.
  void expect_records_at_most(std::uint64_t expected_count) {
    for (const TestStorageNode& node : cluster_->get_nodes()) {
      EXPECT_LE(cluster_->get_shard_status(node)->record_count(), kGroupCount + expected_count)
          << node.record.name();
    }
  }

  WrittenRanges find_written_ranges(BlockRange range) {
    return *get_simulator().run_until_ready(volume_->find_written_ranges(range));
  }

  bool is_unwritten(std::uint64_t block_index) {
    return get_simulator().run_until_ready(volume_->read({block_index, 1}))->front().is_unwritten;
  }

  Status send_block(std::uint64_t block_index, storage::BlockVersion version, std::uint64_t stamp) {
    const BlockData data = make_blocks(Stamps{stamp});
    proto::WriteBlocksRequest request;
    request.set_map_version(cluster_->get_map().version());
    request.set_volume_id(to_integer(kVolumeId));
    request.set_epoch(version.epoch);
    request.set_batch_number(version.batch_number);
    request.add_first_blocks(block_index);
    request.add_block_counts(1);
    request.add_has_data(true);
    request.add_checksums(data.checksums.front());
    return cluster_
        ->call_shard<proto::WriteBlocksResponse>(get_endpoint(get_node(0)), "host", request,
                                                 {data.bytes})
        .get_status();
  }

  // Gives a stopped node what format version 1 stored: one record for each zeroed chunk, until the
  // device is full. Every chunk has another version.
  void fill_with_chunk_records(std::size_t node_index, std::uint32_t skipped_chunk) {
    SimulatedEventLoop loop(get_simulator());
    SimulatedDevice& device = get_device(node_index);
    device.set_event_loop(loop);
    const storage::Superblock superblock =
        *get_simulator().run_until_ready(storage::open_device(loop, device));
    storage::ChunkStore store(
        loop, device,
        *get_simulator().run_until_ready(storage::load_store(device, superblock, kMiB)),
        [](std::uint32_t) {});
    std::vector<storage::ChunkUpdate> updates;
    for (std::uint32_t index = 0; index < 4000; ++index) {
      if (index != skipped_chunk) {
        updates.push_back(
            {storage::ChunkUpdate::Kind::kMergeUnlessFenced,
             {superblock.geometry.get_group_index(kVolumeId, index), kVolumeId, index},
             {{1, index + 1}}});
      }
    }
    ASSERT_EQ(get_simulator().run_until_ready(store.commit_updates(std::move(updates))).get_code(),
              ErrorCode::kNoSpace);
    get_simulator().run_for(1s);
  }
};

TEST_F(DiscardTest, EmptyVolumeNeedsOneRecordInEachGroup) {
  start_volume(0);
  discard_in_batches(kManyChunkCount);
  expect_records_at_most(kGroupCount);
}

TEST_F(DiscardTest, OneBatchMayExceedTheFreeRecords) {
  start_volume(0);
  const std::uint64_t refusal_count = get_probe_counter("storage.device_full");
  write_extents({{get_chunks(0, kManyChunkCount)}});
  expect_records_at_most(kGroupCount);
  EXPECT_EQ(get_probe_counter("storage.device_full"), refusal_count);
}

TEST_F(DiscardTest, ScatteredAndPartialDiscardsLeaveNoRecordOrTable) {
  start_volume(0);
  discard_sparsely(kManyChunkCount, 1);
  discard_sparsely(2 * kManyChunkCount, kChunkBlockCount);
  expect_records_at_most(kGroupCount);
}

TEST_F(DiscardTest, ChunksThatHeldDataLoseTheirRecords) {
  start_volume(0);
  write_blocks(get_chunks(0, 150), 7);
  for (std::uint64_t count = 1; count < 150; ++count) {
    write_blocks(get_chunks(count * 77 % 150), 0);
  }
  expect_records_at_most(kGroupCount + 1);
  EXPECT_EQ(read_blocks(get_chunks(0)), Stamps(kChunkBlockCount, 7));
  EXPECT_EQ(read_blocks(get_chunks(1, 149)), Stamps(149 * kChunkBlockCount, 0));
}

TEST_F(DiscardTest, CloneHidesExactlyItsDiscardedBlocks) {
  start_volume(2 * kManyChunkCount);
  // Every batch ends inside a chunk.
  const BlockRange range{get_chunks(10).first + 3, kManyChunkCount * kChunkBlockCount};
  for (std::uint64_t first = range.first; first < range.get_end(); first += range.count / 200) {
    write_extents({{{first, range.count / 200}}});
  }
  const BlockRange later_range = get_chunks(kManyChunkCount + 100, 100);
  write_extents({{later_range}});
  expect_records_at_most(2 * kGroupCount + 2);
  const WrittenRanges written = find_written_ranges(get_chunks(0, 2 * kManyChunkCount));
  EXPECT_THAT(written.zeroed, ElementsAre(range, later_range));
  EXPECT_THAT(written.allocated, IsEmpty());
  EXPECT_TRUE(is_unwritten(range.first - 1));
  EXPECT_FALSE(is_unwritten(range.first + range.count / 2));
  EXPECT_TRUE(is_unwritten(later_range.first - 1));

  write_blocks({later_range.first + 17, 1}, 7);
  EXPECT_FALSE(is_unwritten(later_range.first + 18));
}

TEST_F(DiscardTest, ZeroRangeRefusesLateWritesAndAcceptsItsOwnBatch) {
  start_volume(0);
  volume_ = open_volume(*host_, Epoch{2});
  write_blocks({100, 1}, 7);
  write_blocks(get_chunks(0, 1000), 0);
  expect_records_at_most(kGroupCount);
  EXPECT_TRUE(send_block(100, {2, 1}, 7).is_ok());
  EXPECT_EQ(send_block(100, {1, 9}, 8).get_code(), ErrorCode::kFenced);
  expect_records_at_most(kGroupCount);
  EXPECT_TRUE(send_block(101, {2, 2}, 9).is_ok());
  EXPECT_TRUE(send_block(100, {2, 1}, 7).is_ok());
  EXPECT_EQ(read_replica(0, {100, 2}), Stamps({0, 9}));
}

TEST_F(DiscardTest, RolledBackReplicaLosesDiscardedDataAndKeepsNewerData) {
  start_volume(0);
  write_blocks(get_chunks(0, 100), 7);
  const SimulatedDevice::Snapshot old_contents = get_device(0).take_snapshot();
  discard_in_batches(1000);
  write_blocks({50, 1}, 8);
  restart_with_contents(0, old_contents);
  ASSERT_TRUE(cluster_->wait_until_healthy());
  for (std::size_t node_index = 0; node_index < 3; ++node_index) {
    for (std::uint64_t index = 0; index < 100; ++index) {
      Stamps expected_stamps(kChunkBlockCount, 0);
      expected_stamps[2] = index == 3 ? 8 : 0;
      ASSERT_EQ(read_replica(node_index, get_chunks(index)), expected_stamps) << index;
    }
  }
  expect_records_at_most(kGroupCount + 2);
}

// The replicas differ, as they do after a batch that found them full.
TEST_F(DiscardTest, DevicesFullOfChunkRecordsRecoverWithoutAWrite) {
  start_three_nodes();
  for (TestStorageNode& node : cluster_->get_nodes()) {
    cluster_->stop_node(node);
  }
  for (std::uint32_t index = 0; index < 3; ++index) {
    fill_with_chunk_records(index, index);
  }
  for (TestStorageNode& node : cluster_->get_nodes()) {
    cluster_->start_node(node);
  }
  ASSERT_TRUE(cluster_->wait_until_healthy());
  get_simulator().run_for(2s);
  expect_records_at_most(kGroupCount);
  EXPECT_THAT(cluster_->check_redundancy().warnings, IsEmpty());
  EXPECT_THAT(find_written_ranges(get_chunks(0, 2000)).zeroed, ElementsAre(get_chunks(0, 2000)));
}

TEST_F(DiscardTest, TablesOfEarlierDiscardsAreFreedOnceTheImageSizeIsKnown) {
  start_three_nodes();
  discard_sparsely(800, 1);
  EXPECT_EQ(cluster_->get_shard_status(get_node(0))->allocated_bytes(), 0U);
  EXPECT_THAT(cluster_->check_redundancy().warnings, Contains(HasSubstr("% full")));

  volume_->set_image_size(0);
  write_blocks(get_chunks(1000), 7);
  get_simulator().run_for(2s);
  expect_records_at_most(kGroupCount + 1);
  EXPECT_THAT(cluster_->check_redundancy().warnings, IsEmpty());
}

TEST_F(DiscardTest, RecordsCountTowardsFullness) {
  start_volume(kManyChunkCount);
  bool is_nearly_full = false;
  for (std::uint64_t index = 0; index < kManyChunkCount && !is_nearly_full; index += 100) {
    std::vector<Extent> extents;
    for (std::uint64_t offset = 0; offset < 100; offset += 2) {
      extents.push_back({get_chunks(index + offset)});
    }
    ASSERT_NO_FATAL_FAILURE(write_extents(std::move(extents)));
    is_nearly_full = cluster_->get_shard_status(get_node(0))->is_nearly_full();
  }
  EXPECT_TRUE(is_nearly_full);
  EXPECT_THAT(cluster_->check_redundancy().warnings, Contains(HasSubstr("% full")));

  write_blocks(get_chunks(0, kManyChunkCount), 0);
  expect_records_at_most(kGroupCount);
}

}  // namespace
}  // namespace twinblk::testing
