#include <gtest/gtest.h>

#include <deque>

#include "backend/api/read_only_volume.h"
#include "backend/layers/clone_volume.h"
#include "backend/layers/lower_layer.h"
#include "backend/layers/written_regions.h"

namespace twinblk {
namespace {

using Extents = std::vector<Extent>;
using Ranges = std::vector<BlockRange>;

// The test answers its reads, oldest first.
class ScriptedLayer final : public ReadOnlyVolume {
 public:
  Future<Result<Extents>> read(BlockRange /*range*/) override {
    return reads.emplace_back().get_future();
  }
  Future<Result<Ranges>> find_allocated_ranges(BlockRange /*range*/) override {
    co_return written.allocated;
  }
  Future<Result<WrittenRanges>> find_written_ranges(BlockRange /*range*/) override {
    co_return written;
  }
  void set_rate(const VolumeRate& /*rate*/) override {}

  void answer_read(Result<Extents> result) {
    run_ready_coroutines();
    ASSERT_FALSE(reads.empty());
    reads.front().set_value(std::move(result));
    reads.pop_front();
    run_ready_coroutines();
  }

  WrittenRanges written;
  std::deque<Promise<Result<Extents>>> reads;
};

Extents make_data_block() {
  Buffer bytes = Buffer::allocate(kBlockSize);
  std::ranges::fill(bytes.get_mutable_bytes(), std::byte{1});
  return {{{0, 1}, BlockData::from_bytes(bytes)}};
}

TEST(LowerLayerTest, UpperZeroesHideLowerDataAndUpperDataHidesLowerZeroes) {
  const auto lower = std::make_shared<ScriptedLayer>();
  lower->written = {.allocated = {{0, 10}}, .zeroed = {{10, 10}}};
  const WrittenRanges upper{.allocated = {{12, 2}}, .zeroed = {{2, 2}}};
  const auto written = add_lower_layer(upper, {0, 30}, {lower, 20}, {}).take_value();
  EXPECT_EQ(written->allocated, (Ranges{{0, 2}, {4, 6}, {12, 2}}));
  EXPECT_EQ(written->zeroed, (Ranges{{2, 2}, {10, 2}, {14, 6}}));
}

TEST(LowerLayerTest, BlocksBeyondTheLowerLayerStayUnwritten) {
  const auto lower = std::make_shared<ScriptedLayer>();
  auto read = add_lower_layer(Extents{{{0, 3}, {}, true}}, {0, 3}, {lower, 1}, {});
  lower->answer_read(make_data_block());
  const Extents extents = *read.take_value();
  ASSERT_EQ(extents.size(), 2);
  EXPECT_FALSE(extents[0].is_zero());
  EXPECT_EQ(extents[1].range, (BlockRange{1, 2}));
  EXPECT_TRUE(extents[1].is_unwritten);
}

class WrittenRegionsTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kSize = WrittenRegions::kRegionBlockCount;

  bool check_range(BlockRange range) { return regions_.check_range_is_unwritten(range, {}); }

  void load_region(std::uint64_t index, Result<WrittenRanges> written) {
    EXPECT_FALSE(check_range({index * kSize, 1}));
    EXPECT_TRUE(queries_.empty());
    EXPECT_FALSE(check_range({index * kSize, 1}));
    EXPECT_FALSE(check_range({index * kSize, 1}));
    ASSERT_EQ(queries_.size(), 1U);
    queries_.front().set_value(std::move(written));
    queries_.clear();
    run_ready_coroutines();
  }

  std::deque<Promise<Result<WrittenRanges>>> queries_;
  WrittenRegions regions_{
      [this](BlockRange, ReadPayer) { return queries_.emplace_back().get_future(); }};
};

TEST_F(WrittenRegionsTest, OnlyLoadedBlocksWithoutDataOrZeroesAreUnwritten) {
  load_region(1, WrittenRanges{.allocated = {{kSize + 5, 2}}, .zeroed = {{kSize + 10, 1}}});
  load_region(2, WrittenRanges{});
  EXPECT_TRUE(check_range({kSize, 5}));
  EXPECT_FALSE(check_range({kSize, 6}));
  EXPECT_TRUE(check_range({kSize + 7, 3}));
  EXPECT_FALSE(check_range({kSize + 10, 1}));
  EXPECT_TRUE(check_range({kSize + 11, 2 * kSize - 11}));
  EXPECT_FALSE(check_range({kSize + 11, 2 * kSize - 10}));
}

TEST_F(WrittenRegionsTest, RegionThatCannotBeListedCountsAsWritten) {
  load_region(0, Status(ErrorCode::kUnavailable, "no drive answers"));
  EXPECT_FALSE(check_range({7, 1}));
}

TEST_F(WrittenRegionsTest, RegionsAndLoadsAreLimited) {
  load_region(0, WrittenRanges{});
  for (std::uint64_t index = 1; index <= WrittenRegions::kMaxRegionCount; ++index) {
    check_range({index * kSize, 1});
    check_range({index * kSize, 1});
  }
  EXPECT_EQ(queries_.size(), WrittenRegions::kMaxLoadCount);
  EXPECT_FALSE(check_range({0, 1}));
}

class CloneVolumeTest : public testing::Test {
 protected:
  CloneVolumeTest() { object->written.allocated = {{0, 1}}; }

  ScriptedLayer* object = new ScriptedLayer();  // Both are owned by `clone`.
  ScriptedLayer* image = new ScriptedLayer();
  CloneVolume clone{std::unique_ptr<BackendVolume>(object), std::unique_ptr<BackendVolume>(image),
                    kBlockSize};
};

TEST_F(CloneVolumeTest, B10ReadThatSpansTheEndOfAFlattenReturnsTheCopiedBlock) {
  Future<Result<Extents>> read = clone.read({0, 1});
  run_ready_coroutines();
  clone.drop_image();
  object->answer_read(Extents{{{0, 1}, {}, true}});
  image->answer_read(Status(ErrorCode::kNotFound, "the snapshot is gone"));
  object->answer_read(make_data_block());
  ASSERT_TRUE(read.is_ready());
  EXPECT_FALSE(read.get_value()->at(0).is_zero());
}

TEST_F(CloneVolumeTest, ReadThatSpansTheEndOfAFlattenAndADiscardReturnsNoInheritedBlock) {
  Future<Result<Extents>> read = clone.read({0, 1});
  run_ready_coroutines();
  clone.drop_image();
  object->answer_read(Extents{{{0, 1}, {}, true}});
  image->answer_read(make_data_block());
  object->answer_read(Extents{{{0, 1}, {}, true}});
  ASSERT_TRUE(read.is_ready());
  EXPECT_TRUE(read.get_value()->at(0).is_zero());
}

TEST_F(CloneVolumeTest, B5MissingParentThatIsStillNeededIsAnError) {
  Future<Result<Extents>> read = clone.read({0, 1});
  object->answer_read(Extents{{{0, 1}, {}, true}});
  image->answer_read(Status(ErrorCode::kNotFound, "the snapshot is gone"));
  ASSERT_TRUE(read.is_ready());
  EXPECT_EQ(read.get_value().get_status().get_code(), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace twinblk
