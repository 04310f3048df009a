#include "host/read_cache/read_cache.h"

#include <gtest/gtest.h>

#include "host/read_cache/cache_state.h"
#include "host/read_cache/model_backend.h"
#include "support/simulator/simulated_device.h"

namespace twinblk {
namespace {

using std::chrono::milliseconds;

constexpr std::uint64_t kDeviceSizeBytes = 32 * kMiB;
constexpr std::uint64_t kStartOffset = kDeviceSizeBytes / 4;
constexpr std::uint64_t kVolumeSizeBytes = 500 * kGiB;
constexpr std::uint64_t kScanBlockCount = 10 * (kDeviceSizeBytes - kStartOffset) / kBlockSize;

class ReadCacheTest : public testing::Test {
 protected:
  ReadCacheTest() {
    simulator.run_until_ready(cache->set_start_offset(kStartOffset));
    open_view();
  }

  void open_view() {
    view = cache->wrap_volume(std::make_unique<ModelBackend>(loop, volume), kVolumeSizeBytes,
                              statistics);
  }

  // Checks the result against the model, and returns true if every block was a hit.
  bool read_range(BlockRange range) {
    const std::uint64_t previous_miss_bytes = statistics.miss_bytes;
    const auto extents = simulator.run_until_ready(view->read(range));
    std::uint64_t block = range.first;
    for (const Extent& extent : *extents) {
      EXPECT_EQ(extent.range.first, block);
      for (; block < extent.range.get_end(); ++block) {
        const std::optional<std::uint64_t> version = volume.get_version(block);
        EXPECT_EQ(extent.is_zero(), !version.has_value());
        if (version && !extent.is_zero()) {
          EXPECT_EQ(get_stamp(extent, block), (BlockStamp{volume.id, block, *version}));
        }
      }
    }
    EXPECT_EQ(block, range.get_end());
    return statistics.miss_bytes == previous_miss_bytes;
  }

  std::unique_ptr<BackendVolume> open_neighbor() {
    return cache->wrap_volume(std::make_unique<ModelBackend>(loop, neighbor_volume),
                              kVolumeSizeBytes, neighbor_statistics);
  }

  void read_stream(BackendVolume& reader, BlockRange range, std::uint64_t request_block_count) {
    for (std::uint64_t block = range.first; block < range.get_end(); block += request_block_count) {
      ASSERT_TRUE(simulator.run_until_ready(reader.read({block, request_block_count})).is_ok());
    }
  }

  void cache_range(BlockRange range) {
    read_range(range);
    simulator.run_for(milliseconds(10));
  }

  void write_extent(Extent extent) {
    ASSERT_TRUE(simulator.run_until_ready(view->write({std::move(extent)})).is_ok());
  }

  // Reads `block_count` scattered blocks and returns the hit ratio.
  double read_hot_set(std::uint64_t block_count) {
    double hit_count = 0;
    for (std::uint64_t index = 0; index < block_count; ++index) {
      hit_count += read_range({(index * 1'000'003) % 50'000'000, 1}) ? 1 : 0;
    }
    return hit_count / static_cast<double>(block_count);
  }

  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  SimulatedDevice device{loop, kDeviceSizeBytes};
  ModelVolume volume{.id = 1};
  ReadStatistics statistics;
  ModelVolume neighbor_volume{.id = 2};
  ReadStatistics neighbor_statistics;
  std::unique_ptr<ReadCache> cache = create_read_cache(loop, device, kStartOffset);
  std::unique_ptr<BackendVolume> view;
};

TEST_F(ReadCacheTest, SecondReadOfContiguousRangeIsOneDeviceRead) {
  cache_range({32, 32});
  EXPECT_TRUE(read_range({32, 32}));
  EXPECT_EQ(volume.read_count, 1);
  EXPECT_EQ(device.get_counters().read_count, 1);
}

TEST_F(ReadCacheTest, OnlySmallHitReadsDeviceInForeground) {
  cache_range({0, 64});
  const auto small_read = view->read({0, kMaxSmallBlockCount});
  EXPECT_EQ(device.get_counters().read_count, 1);
  auto large_read = view->read({16, kMaxSmallBlockCount + 1});
  EXPECT_EQ(device.get_counters().read_count, 1);
  EXPECT_TRUE(simulator.run_until_ready(large_read).is_ok());
  EXPECT_EQ(device.get_counters().read_count, 2);
}

TEST_F(ReadCacheTest, LargeHitThatIsEvictedBeforeItsSliceReadsBackend) {
  cache_range({0, 16});
  auto read = view->read({0, 16});
  const Future<> shrink = cache->set_start_offset(kDeviceSizeBytes);
  simulator.run_for(milliseconds(10));
  const auto extents = simulator.run_until_ready(read);
  ASSERT_TRUE(extents.is_ok());
  EXPECT_EQ(get_stamp(extents->back(), 15), (BlockStamp{volume.id, 15, *volume.get_version(15)}));
  EXPECT_EQ(volume.read_count, 2);
}

TEST_F(ReadCacheTest, CorruptBlockAtEndOfLargeHitIsMiss) {  // I17.
  cache_range({0, 64});
  device.corrupt_bytes(device.get_written_blocks().back() * kBlockSize + 100);
  EXPECT_FALSE(read_range({0, 64}));
}

TEST_F(ReadCacheTest, LongestReadReturnsEveryBlock) { read_range({5, 32 * kMiB / kBlockSize}); }

TEST_F(ReadCacheTest, ConcurrentMissesShareBackendReadThatOutlivesFirstReader) {
  auto first = view->read({0, 8});
  auto second = view->read({2, 4});
  first = {};
  EXPECT_TRUE(simulator.run_until_ready(second).is_ok());
  EXPECT_EQ(volume.read_count, 1);
}

TEST_F(ReadCacheTest, UnreadableBlockFailsOnlyReadsThatContainIt) {
  volume.unreadable_block = 7;
  auto first = view->read({0, 8});
  auto second = view->read({2, 4});
  EXPECT_EQ(simulator.run_until_ready(first).get_status().get_code(), ErrorCode::kCorruption);
  EXPECT_TRUE(simulator.run_until_ready(second).is_ok());
}

TEST_F(ReadCacheTest, FillThatRacedWithWriteIsNeitherSharedNorCached) {  // I19.
  volume.min_reply_delay = volume.max_reply_delay = milliseconds(50);
  auto slow_read = view->read({3, 1});
  simulator.run_for(milliseconds(1));
  write_extent(make_stamped_extent(volume.id, {3, 1}, 1));
  volume.min_reply_delay = volume.max_reply_delay = milliseconds(100);
  read_range({3, 1});
  EXPECT_TRUE(slow_read.is_ready());
  read_range({3, 1});
}

TEST_F(ReadCacheTest, WrittenBlockStaysCachedWithNewContents) {
  cache_range({0, 4});
  for (std::uint64_t version = 1; version < 20; ++version) {
    write_extent(make_stamped_extent(volume.id, {1, 2}, version));
    EXPECT_TRUE(read_range({0, 4}));
  }
}

TEST_F(ReadCacheTest, VolumeThatStopsReadingDropsWrittenBlocksUntilItReadsAgain) {
  cache_range({0, 64});
  std::uint64_t version = 0;
  while (version < 20) {
    write_extent(make_stamped_extent(volume.id, {0, 64}, ++version));
  }
  simulator.run_for(milliseconds(200));
  const std::uint64_t write_count = device.get_counters().write_count;
  write_extent(make_stamped_extent(volume.id, {0, 64}, ++version));
  EXPECT_EQ(device.get_counters().write_count, write_count);
  EXPECT_FALSE(read_range({0, 64}));
  simulator.run_for(milliseconds(200));
  write_extent(make_stamped_extent(volume.id, {0, 16}, ++version));
  EXPECT_TRUE(read_range({0, 64}));
}

TEST_F(ReadCacheTest, DataBeyondTheInitialVolumeSizeIsCached) {
  const BlockRange range{2 * kVolumeSizeBytes / kBlockSize, 4};
  for (std::uint64_t version = 1; version < 3; ++version) {
    write_extent(make_stamped_extent(volume.id, range, version));
    cache_range(range);
    EXPECT_TRUE(read_range(range));
  }
}

TEST_F(ReadCacheTest, WrittenBlocksAreAdmittedOnlyInProportionToReadMisses) {
  write_extent(make_stamped_extent(volume.id, {0, 64}, 1));
  EXPECT_EQ(device.get_counters().write_count, 0);
  cache_range({1000, 4});
  write_extent(make_stamped_extent(volume.id, {0, 64}, 2));
  EXPECT_TRUE(read_range({0, 8}));
  EXPECT_FALSE(read_range({8, 1}));
}

TEST_F(ReadCacheTest, DestageRoundAndLongFillAreDividedIntoShortSteps) {
  ASSERT_TRUE(simulator.run_until_ready(view->read({0, 64})).is_ok());
  Future<> iteration = loop.yield();
  simulator.run_until_ready(iteration);
  EXPECT_LE(device.get_counters().write_count, 1);
  cache_range({0, 1024});
  simulator.run_for(milliseconds(100));
  const std::uint64_t previous_event_count = simulator.get_event_count();
  write_extent(make_stamped_extent(volume.id, {0, 1024}, 1));
  EXPECT_GE(simulator.get_event_count() - previous_event_count, 1024 / 16);
  EXPECT_TRUE(read_range({0, 1024}));
}

TEST_F(ReadCacheTest, UpdateOfScatteredSlotsIsOneDeviceWriteAndOneDeviceRead) {
  for (const std::uint64_t block : {2U, 14U, 0U, 10U, 3U, 12U, 1U}) {
    cache_range({block, 1});
  }
  const auto previous_counters = device.get_counters();
  write_extent(make_stamped_extent(volume.id, {0, 4}, 1));
  simulator.run_for(milliseconds(10));
  EXPECT_TRUE(read_range({0, 4}));
  EXPECT_EQ(device.get_counters().write_count, previous_counters.write_count + 1);
  EXPECT_EQ(device.get_counters().read_count, previous_counters.read_count + 1);
  for (const std::uint64_t block : {10U, 12U, 14U}) {
    EXPECT_TRUE(read_range({block, 1}));
  }
}

TEST_F(ReadCacheTest, NewViewDoesNotUseDataOfEarlierLease) {  // I20.
  cache_range({0, 4});
  view.reset();
  volume.versions[2] = 9;
  open_view();
  EXPECT_FALSE(read_range({0, 4}));
}

TEST_F(ReadCacheTest, CorruptBlockIsMissAndIsCachedAgain) {  // I17.
  cache_range({0, 1});
  device.corrupt_bytes(device.get_written_blocks().front() * kBlockSize + 100);
  EXPECT_FALSE(read_range({0, 1}));
  simulator.run_for(milliseconds(10));
  EXPECT_TRUE(read_range({0, 1}));
}

TEST_F(ReadCacheTest, FailedUpdateDoesNotExposeOldContents) {
  cache_range({0, 1});
  device.get_options().write_error_probability = 1;
  write_extent(make_stamped_extent(volume.id, {0, 1}, 1));
  simulator.run_for(milliseconds(10));
  EXPECT_FALSE(read_range({0, 1}));
}

TEST_F(ReadCacheTest, StalledDeviceDelaysNeitherMissesNorWrites) {
  device.get_options().min_latency = device.get_options().max_latency = std::chrono::hours(1);
  read_hot_set(6000);
  write_extent(make_stamped_extent(volume.id, {0, 1}, 1));
  EXPECT_LE(device.get_counters().write_count, 16);
}

TEST_F(ReadCacheTest, ZeroingWholeVolumeTakesFewSteps) {
  read_hot_set(100);
  const std::uint64_t previous_event_count = simulator.get_event_count();
  write_extent({.range = {1, kVolumeSizeBytes / kBlockSize - 1}});
  EXPECT_LT(simulator.get_event_count() - previous_event_count, 20);
  EXPECT_DOUBLE_EQ(read_hot_set(100), 0.01);
}

class HotSetListingTest : public ReadCacheTest {
 protected:
  static TenantId insert_hot_blocks(CacheState& state) {
    state.index = CacheIndex(2 * kTiB, 0);
    EXPECT_TRUE(state.index.move_start_offset(0));
    const TenantId tenant_id = *state.index.add_tenant();
    for (std::uint64_t index = 1; index <= 100; ++index) {
      state.index.insert_block(tenant_id, index * 100'003, 0, FillCause::kRandomRead);
    }
    return tenant_id;
  }

  // The volume has 100 blocks, and has earlier had one in each of `former_line_count` lines.
  std::uint64_t count_listing_steps(std::uint64_t former_line_count) {
    CacheState state(loop, device, kStartOffset);
    const TenantId tenant_id = insert_hot_blocks(state);
    for (std::uint64_t line = 0; line < former_line_count; ++line) {
      state.index.insert_block(tenant_id, line * kLineBlockCount, 0, FillCause::kRandomRead);
      state.index.remove_blocks(tenant_id, {line * kLineBlockCount, 1});
    }
    HotSet hot_set(state, tenant_id, {0, kVolumeSizeBytes / kBlockSize});
    HotSet::Cursor cursor;
    const std::uint64_t previous_event_count = simulator.get_event_count();
    EXPECT_EQ(simulator.run_until_ready(hot_set.list_blocks(cursor, 1000)).size(), 100);
    EXPECT_TRUE(cursor.is_finished);
    return simulator.get_event_count() - previous_event_count;
  }
};

TEST_F(HotSetListingTest, SmallHotSetOfLargeCacheTakesFewSteps) {
  EXPECT_LT(count_listing_steps(0), 1000);
}

TEST_F(HotSetListingTest, RemovedBlocksTakeNoSteps) { EXPECT_LT(count_listing_steps(5000), 1000); }

TEST_F(HotSetListingTest, ResidentScanDoesNotDelayHotBlocks) {
  CacheState state(loop, device, kStartOffset);
  const TenantId tenant_id = insert_hot_blocks(state);
  for (std::uint64_t line = 0; line < 5000; ++line) {
    state.index.insert_block(tenant_id, line * kLineBlockCount, 0, FillCause::kSequentialRead);
  }
  HotSet hot_set(state, tenant_id, {0, kVolumeSizeBytes / kBlockSize});
  HotSet::Cursor cursor;
  const std::uint64_t previous_event_count = simulator.get_event_count();
  for (const HotBlock& hot : simulator.run_until_ready(hot_set.list_blocks(cursor, 100))) {
    EXPECT_EQ(hot.block % 100'003, 0);
  }
  EXPECT_LT(simulator.get_event_count() - previous_event_count, 1000);
  EXPECT_EQ(simulator.run_until_ready(hot_set.list_blocks(cursor, 10'000)).size(), 5000);
}

TEST_F(ReadCacheTest, SequentialStreamIsReadAhead) {
  for (std::uint64_t block = 0; block < 10'000; ++block) {
    read_range({block, 1});
  }
  EXPECT_LT(volume.read_count, 300);
}

TEST_F(ReadCacheTest, StreamThatHitsIsNotReadAhead) {
  cache_range({0, 1024});
  simulator.run_for(milliseconds(200));
  const std::uint64_t previous_read_count = volume.read_count;
  for (std::uint64_t block = 0; block < 1024; ++block) {
    ASSERT_TRUE(read_range({block, 1}));
  }
  EXPECT_EQ(volume.read_count, previous_read_count);
}

TEST_F(ReadCacheTest, RereadStreamSurvivesScan) {
  for (int pass = 0; pass < 3; ++pass) {
    read_stream(*view, {0, 3008}, 16);
    simulator.run_for(milliseconds(200));
  }
  read_stream(*view, {100'000'000, kScanBlockCount}, 16);
  const std::uint64_t previous_miss_bytes = statistics.miss_bytes;
  read_stream(*view, {0, 3008}, 16);
  EXPECT_LT(statistics.miss_bytes - previous_miss_bytes, 60 * kBlockSize);
}

TEST_F(ReadCacheTest, ScansOfAnyRequestSizeKeepHotSet) {
  const auto neighbor = open_neighbor();
  read_hot_set(3000);
  read_hot_set(3000);
  BlockRange range{100'000'000, kScanBlockCount};
  for (BackendVolume* scanner : {view.get(), neighbor.get()}) {
    for (const std::uint64_t request_block_count : {1U, 16U, 256U}) {
      read_stream(*scanner, range, request_block_count);
      range.first += 2 * range.count;
      EXPECT_GT(read_hot_set(3000), 0.98) << "request_block_count=" << request_block_count;
    }
  }
}

class ReversedScanTest : public ReadCacheTest {
 protected:
  static constexpr BlockRange kRange{100'000'000, kScanBlockCount / 2};

  ReversedScanTest() {
    for (int pass = 0; pass < 3; ++pass) {
      read_hot_set(3500);
    }
  }

  void read_backward(std::uint64_t step_block_count, std::uint64_t request_block_count) {
    for (std::uint64_t end = kRange.get_end(); end > kRange.first; end -= step_block_count) {
      read_stream(*view, {end - step_block_count, step_block_count}, request_block_count);
    }
  }
};

TEST_F(ReversedScanTest, ForwardAndBackwardScanKeepHotSet) {
  read_stream(*view, kRange, 16);
  read_backward(16, 16);
  EXPECT_GE(read_hot_set(3500), 0.9);
  read_stream(*view, kRange, 16);
  read_backward(16, 17);
  EXPECT_GE(read_hot_set(3500), 0.9);
}

TEST_F(ReversedScanTest, ManyReversalsKeepIdleHotSet) {
  for (const std::uint64_t step_block_count : {16U, 32U, 160U, 16U}) {
    read_stream(*view, kRange, 16);
    read_backward(step_block_count, 16);
  }
  EXPECT_GE(read_hot_set(3500), 0.9);
}

TEST_F(ReversedScanTest, BackwardRequestsThatShareABlockKeepHotSet) {
  read_stream(*view, kRange, 16);
  read_backward(16, 17);
  EXPECT_GE(read_hot_set(3500), 0.9);
}

TEST_F(ReversedScanTest, BackwardAndForwardScanKeepHotSet) {
  read_backward(16, 16);
  read_stream(*view, kRange, 16);
  EXPECT_GE(read_hot_set(3500), 0.9);
}

TEST_F(ReversedScanTest, BackwardStepsOfAscendingRequestsKeepHotSet) {
  read_stream(*view, kRange, 16);
  read_backward(256, 16);
  EXPECT_GE(read_hot_set(3500), 0.9);
}

TEST_F(ReadCacheTest, RepeatedReadsWithinWindowDoNotPromote) {
  read_hot_set(3000);
  read_hot_set(3000);
  for (std::uint64_t index = 0; index < 20'000; ++index) {
    for (int sector = 0; sector < 3; ++sector) {
      cache_range({100'000'000 + index * 1009, 1});
    }
  }
  EXPECT_GT(read_hot_set(3000), 0.98);
}

TEST_F(ReadCacheTest, NeighborCannotEvictWorkingSet) {
  const auto neighbor = open_neighbor();
  read_hot_set(2000);
  for (int index = 0; index < 60'000; ++index) {
    const BlockRange range{simulator.get_random().generate_below(8000) * 101, 1};
    ASSERT_TRUE(simulator.run_until_ready(neighbor->read(range)).is_ok());
  }
  EXPECT_GT(read_hot_set(2000), 0.98);
  EXPECT_GT(neighbor_statistics.hit_bytes, neighbor_statistics.miss_bytes / 2);
}

TEST_F(ReadCacheTest, ViewsBeyondTenantLimitOnlyForward) {
  std::vector<std::unique_ptr<BackendVolume>> views;
  for (int index = 0; index < 2000; ++index) {
    views.push_back(std::move(view));
    open_view();
  }
  cache_range({0, 1});
  write_extent(make_stamped_extent(volume.id, {0, 1}, 1));
  EXPECT_FALSE(read_range({0, 1}));
}

}  // namespace
}  // namespace twinblk
