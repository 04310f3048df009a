#include "host/destage/hole_cache.h"

#include <gtest/gtest.h>

#include <set>

#include "base/synchronization.h"
#include "support/simulator/simulator.h"

namespace twinblk {
namespace {

// Takes an allocation map when it is requested, and returns it when `map_released` is notified.
class SparseBackend final : public BackendVolume {
 public:
  Future<Result<std::vector<Extent>>> read(BlockRange range) override {
    ++read_count;
    std::vector<Extent> extents;
    for (std::uint64_t block = range.first; block < range.get_end(); ++block) {
      extents.push_back(create_extent(block, data_blocks.contains(block)));
    }
    co_return extents;
  }

  Future<Status> write(std::vector<Extent> extents) override {
    for (const Extent& extent : extents) {
      if (extent.is_zero()) {
        data_blocks.erase(extent.range.first);
      } else {
        data_blocks.insert(extent.range.first);
      }
    }
    co_return Status();
  }

  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override {
    ++map_count;
    mapped_block_count += range.count;
    std::vector<BlockRange> ranges;
    for (const std::uint64_t block : data_blocks) {
      if (range.overlaps({block, 1})) {
        ranges.push_back({block, 1});
      }
    }
    co_await map_released.wait();
    co_return ranges;
  }

  void set_rate(const VolumeRate& /*rate*/) override {}
  Future<BackendThrottling> wait_for_throttling() override { return {}; }

  static Extent create_extent(std::uint64_t block, bool has_data) {
    static const BlockData data = BlockData::from_bytes(Buffer::allocate_zeroed(kBlockSize));
    return {{block, 1}, has_data ? data : BlockData()};
  }

  std::set<std::uint64_t> data_blocks;
  int read_count = 0;
  int map_count = 0;
  std::uint64_t mapped_block_count = 0;
  Condition map_released;
};

class HoleCacheTest : public testing::Test {
 protected:
  bool has_data(BlockRange range) {
    const auto extents = simulator.run_until_ready(cache.read(range));
    return !std::ranges::all_of(*extents, &Extent::is_zero);
  }

  void write_block(std::uint64_t block, bool is_data) {
    ASSERT_TRUE(
        simulator.run_until_ready(cache.write({SparseBackend::create_extent(block, is_data)}))
            .is_ok());
  }

  void complete_fetch() {
    backend->map_released.notify_all();
    run_ready_coroutines();
  }

  std::vector<BlockRange> find_allocated_ranges(BlockRange range) {
    auto query = cache.find_allocated_ranges(range);
    complete_fetch();
    return *query.take_value();
  }

  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  std::uint64_t hit_bytes = 0;
  SparseBackend* backend = new SparseBackend;
  HoleCache cache{loop, std::unique_ptr<BackendVolume>(backend), hit_bytes};
};

TEST_F(HoleCacheTest, OneReadOfZeroesSparesTheOtherReadsOfItsRegion) {
  backend->data_blocks = {7};
  EXPECT_FALSE(has_data({0, 1}));
  complete_fetch();
  EXPECT_FALSE(has_data({8, 1000}));
  EXPECT_EQ(backend->read_count, 1);
  EXPECT_EQ(hit_bytes, 1000 * kBlockSize);
  EXPECT_TRUE(has_data({6, 2}));
}

TEST_F(HoleCacheTest, WriteDuringFetchIsNotReportedAsHole) {
  EXPECT_FALSE(has_data({0, 1}));
  write_block(5, true);
  complete_fetch();
  EXPECT_TRUE(has_data({5, 1}));
}

TEST_F(HoleCacheTest, FetchThatCompletesBetweenSlicesOfWriteAddsNoWrittenBlock) {
  constexpr std::uint64_t kExtentCount = 200;
  EXPECT_FALSE(has_data({0, 1}));
  std::vector<Extent> extents;
  extents.reserve(kExtentCount);
  for (std::uint64_t index = 0; index < kExtentCount; ++index) {
    extents.push_back(SparseBackend::create_extent(2 * index, true));
  }
  Future<Status> write = cache.write(std::move(extents));
  complete_fetch();
  ASSERT_FALSE(write.is_ready());
  ASSERT_TRUE(simulator.run_until_ready(write).is_ok());
  for (std::uint64_t block = 0; block < 2 * kExtentCount; ++block) {
    EXPECT_EQ(has_data({block, 1}), block % 2 == 0) << "block=" << block;
  }
}

TEST_F(HoleCacheTest, AllocationQueriesShareOneMapUntilNextWrite) {
  backend->data_blocks = {1, 9};
  EXPECT_EQ(find_allocated_ranges({0, 4}), std::vector<BlockRange>({{1, 1}}));
  EXPECT_EQ(find_allocated_ranges({2, 8}), std::vector<BlockRange>({{9, 1}}));
  EXPECT_EQ(backend->map_count, 1);
  write_block(2, true);
  const auto outdated_query = cache.find_allocated_ranges({2, 4});
  write_block(4, true);
  complete_fetch();
  EXPECT_EQ(find_allocated_ranges({2, 4}), std::vector<BlockRange>({{2, 1}, {4, 1}}));
}

TEST_F(HoleCacheTest, RandomOrConcurrentAllocationQueriesLoadOnlyTheirRanges) {
  find_allocated_ranges({900, 1});
  find_allocated_ranges({500, 1});
  ASSERT_EQ(backend->mapped_block_count, 2U);
  const auto first_query = cache.find_allocated_ranges({501, 1});
  const auto second_query = cache.find_allocated_ranges({502, 1});
  EXPECT_EQ(backend->mapped_block_count, 3 + HoleCache::kRegionBlockCount);
}

TEST_F(HoleCacheTest, ConservativeAllocationMapIsNotKept) {
  backend->data_blocks = {1};
  EXPECT_EQ(find_allocated_ranges({0, 4}), std::vector<BlockRange>({{1, 1}}));
  backend->data_blocks = {};
  simulator.run_for(std::chrono::seconds(2));
  EXPECT_EQ(find_allocated_ranges({0, 4}), std::vector<BlockRange>());
}

TEST_F(HoleCacheTest, FragmentedRegionIsNotFetchedForEveryRead) {
  for (std::uint64_t block = 1; block < 2 * HoleCache::kRegionBlockCount; block += 2) {
    backend->data_blocks.insert(block);
  }
  for (const std::uint64_t block : {std::uint64_t{0}, HoleCache::kRegionBlockCount}) {
    EXPECT_FALSE(has_data({block, 1}));
    complete_fetch();
  }
  EXPECT_EQ(backend->map_count, 1);
}

TEST_F(HoleCacheTest, RandomOperationsMatchBackendWithinHoleLimit) {
  constexpr std::uint64_t kBlockCount = 16 * HoleCache::kRegionBlockCount;
  RandomSource& random = simulator.get_random();
  std::size_t max_hole_count = 0;
  for (int step = 0; step < 80'000; ++step) {
    write_block(random.generate_below(kBlockCount), step % 8 != 0);
    const BlockRange range{random.generate_below(kBlockCount), 1 + random.generate_below(3)};
    const auto next_data = backend->data_blocks.lower_bound(range.first);
    ASSERT_EQ(has_data(range),
              next_data != backend->data_blocks.end() && *next_data < range.get_end());
    if (step % 100 == 0) {
      complete_fetch();
    }
    max_hole_count = std::max(max_hole_count, cache.get_hole_count());
  }
  EXPECT_EQ(max_hole_count, HoleCache::kMaxHoleCount);
}

}  // namespace
}  // namespace twinblk
