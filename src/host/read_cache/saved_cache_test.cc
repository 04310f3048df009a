#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstring>

#include "host/read_cache/model_backend.h"
#include "host/read_cache/read_cache.h"
#include "support/simulator/simulated_device.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kDeviceSizeBytes = 32 * kMiB;
constexpr std::uint64_t kStartOffset = kDeviceSizeBytes / 4;
constexpr std::uint64_t kFormatId = 77;
constexpr CacheStamp kStamp{.object_id = 1, .version = 5, .sequence = Sequence{9}};
constexpr BlockRange kRange{100, 2000};

// All of the model's blocks have the same checksum, so only the index can keep a read correct.
class SavedCacheTest : public testing::Test {
 protected:
  SavedCacheTest() {
    start_cache(kStamp);
    count_hits(kRange);
  }

  void start_cache(const CacheStamp& stamp, std::uint64_t format_id = kFormatId) {
    view.reset();
    cache = create_read_cache(loop, device, kStartOffset);
    load_status = simulator.run_until_ready(cache->load_index(device, format_id));
    simulator.run_until_ready(cache->set_start_offset(kStartOffset));
    view = cache->wrap_volume(std::make_unique<ModelBackend>(loop, volume), kGiB, statistics);
    view->adopt_kept_blocks(stamp);
  }

  void stop_cache(std::vector<BlockRange> stale_ranges = {}) {
    view->keep_blocks(kStamp, std::move(stale_ranges));
    view.reset();
    ASSERT_TRUE(simulator.run_until_ready(cache->save_index(device, kFormatId)).is_ok());
    cache.reset();
    device.crash(CrashMode::kPowerLoss);
  }

  // Reads downwards, which causes no read-ahead, and compares each block with the model.
  std::uint64_t count_hits(BlockRange range) {
    const std::uint64_t initial_bytes = statistics.hit_bytes;
    for (std::uint64_t block = range.get_end(); block-- > range.first;) {
      const auto extents = simulator.run_until_ready(view->read({block, 1}));
      EXPECT_EQ(get_stamp(extents->front(), block),
                (BlockStamp{volume.id, block, *volume.get_version(block)}));
    }
    simulator.run_for(std::chrono::milliseconds(10));
    return (statistics.hit_bytes - initial_bytes) / kBlockSize;
  }

  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  SimulatedDevice device{loop, kDeviceSizeBytes};
  ModelVolume volume{.id = 1};
  ReadStatistics statistics;
  Status load_status;
  std::unique_ptr<ReadCache> cache;
  std::unique_ptr<CacheView> view;
};

TEST_F(SavedCacheTest, KeptBlocksOutsideStaleRangesSurvivePowerLoss) {
  stop_cache({{200, 50}, {kGiB, 1}});
  volume.versions[210] = 1;
  start_cache(kStamp);
  // The root page takes one slot.
  EXPECT_THAT(count_hits(kRange), testing::AnyOf(kRange.count - 50, kRange.count - 51));
}

// The parameter delays the adoption until the first read, as for an image.
class SavedReservationTest : public SavedCacheTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, SavedReservationTest, testing::Bool());

TEST_P(SavedReservationTest, AdoptedBlocksAreReservedBeforeTheirFirstRead) {
  // Streamed blocks have no reservation, so these reads are scattered.
  const auto count_scattered_hits = [this] {
    std::uint64_t hit_count = 0;
    for (std::uint64_t index = 0; index < 500; ++index) {
      hit_count += count_hits({10'000 + index * 301, 1});
    }
    return hit_count;
  };
  if (GetParam()) {
    view->mark_shared();
    view->set_rate({.paid_iops = 1});
  }
  count_scattered_hits();
  stop_cache({kRange});
  simulator.run_for(std::chrono::hours(1));
  start_cache(GetParam() ? CacheStamp() : kStamp);
  ModelVolume neighbor_volume{.id = 2};
  ReadStatistics neighbor_statistics;
  const auto neighbor = cache->wrap_volume(std::make_unique<ModelBackend>(loop, neighbor_volume),
                                           16 * kGiB, neighbor_statistics);
  for (int count = 0; count < 30'000; ++count) {
    const BlockRange range{simulator.get_random().generate_below(8000) * 101, 1};
    ASSERT_TRUE(simulator.run_until_ready(neighbor->read(range)).is_ok());
  }
  if (GetParam()) {
    view->adopt_kept_blocks(kStamp);
  }
  EXPECT_GE(count_scattered_hits(), 490);
}

TEST_P(SavedReservationTest, UnadoptedBlocksYieldToTheReservationOfAVolume) {
  const auto read_working_set = [this] {
    std::uint64_t hit_count = 0;
    for (std::uint64_t index = 0; index < 4000; ++index) {
      hit_count += count_hits({10'000 + index * 41, 1});
    }
    return hit_count;
  };
  if (GetParam()) {
    view->mark_shared();
  }
  view->set_rate({.paid_iops = 20'000});
  read_working_set();
  stop_cache({kRange});
  start_cache(CacheStamp());
  for (int pass = 0; pass < 10; ++pass) {
    read_working_set();
  }
  EXPECT_GE(read_working_set(), 3600);
}

TEST_F(SavedCacheTest, OutdatedBlocksOfAVolumeDoNotHideItsCurrentOnes) {
  view->keep_blocks({.object_id = kStamp.object_id, .version = kStamp.version - 1}, {});
  view = cache->wrap_volume(std::make_unique<ModelBackend>(loop, volume), kGiB, statistics);
  count_hits(kRange);
  stop_cache();
  start_cache(kStamp);
  EXPECT_GE(count_hits(kRange), kRange.count - 1);
}

TEST_F(SavedCacheTest, FullCacheLosesOnlyTheSpaceOfItsIndex) {
  constexpr std::uint64_t kSlotCount = (kDeviceSizeBytes - kStartOffset) / kBlockSize;
  count_hits({0, kSlotCount});
  const std::uint64_t hit_count = count_hits({0, kSlotCount});
  stop_cache();
  start_cache(kStamp);
  EXPECT_GT(count_hits({0, kSlotCount}), hit_count * 95 / 100);
}

TEST_F(SavedCacheTest, OtherVersionOrShorterLogDropsKeptBlocks) {
  for (const CacheStamp stamp : {CacheStamp{1, 0, 6, Sequence{9}},
                                 {1, 0, 5, Sequence{8}},
                                 {1, 1, 5, Sequence{9}},
                                 {2, 0, 5, Sequence{9}}}) {
    stop_cache();
    ++volume.versions[210];
    start_cache(stamp);
    EXPECT_EQ(count_hits(kRange), 0);
    start_cache(kStamp);
    count_hits(kRange);
  }
}

TEST_F(SavedCacheTest, SavedIndexIsLoadedOnlyOnce) {
  stop_cache();
  start_cache(kStamp);
  view.reset();
  cache.reset();
  device.crash(CrashMode::kPowerLoss);
  start_cache(kStamp);
  EXPECT_EQ(count_hits(kRange), 0);
}

TEST_F(SavedCacheTest, IndexOfAnotherFormatIsIgnored) {
  stop_cache();
  start_cache(kStamp, kFormatId + 1);
  EXPECT_EQ(count_hits(kRange), 0);
}

TEST_F(SavedCacheTest, IndexOfAnotherVersionIsReportedAndGivesMisses) {
  stop_cache();
  SimulatedDevice::Snapshot snapshot = device.take_snapshot();
  Buffer& root = snapshot.at(kDeviceSizeBytes / kBlockSize - 1);
  root = Buffer::copy_from(root.get_bytes());
  const std::span<std::byte> bytes = root.get_mutable_bytes();
  // A checksum, the payload's size, and the payload, whose first field is format_version.
  bytes[9] = std::byte{2};
  const std::uint32_t checksum =
      compute_crc32c(bytes.subspan(8, std::to_integer<std::size_t>(bytes[4])));
  std::memcpy(bytes.data(), &checksum, sizeof(checksum));
  device.restore_snapshot(snapshot);
  start_cache(kStamp);
  EXPECT_EQ(load_status.get_message(), "the index has format_version=2, expected 1");
  EXPECT_EQ(count_hits(kRange), 0);
}

TEST_F(SavedCacheTest, DamagedPageIsReportedAndGivesMisses) {
  stop_cache();
  device.corrupt_bytes(device.get_written_blocks().front() * kBlockSize + 100);
  start_cache(kStamp);
  EXPECT_FALSE(load_status.is_ok());
  EXPECT_EQ(count_hits(kRange), 0);
}

}  // namespace
}  // namespace twinblk
