#include "base/block_ranges.h"

#include <gtest/gtest.h>

namespace twinblk {
namespace {

using Ranges = std::vector<BlockRange>;

TEST(BlockRangesTest, MergeJoinsAdjacentOverlappingAndNestedRanges) {
  EXPECT_EQ(merge_ranges({{20, 5}, {4, 4}, {0, 4}, {6, 4}, {21, 1}}), (Ranges{{0, 10}, {20, 5}}));
  EXPECT_EQ(merge_ranges({}), Ranges{});
}

TEST(BlockRangesTest, ClipKeepsOnlyBlocksInsideLimit) {
  const Ranges ranges{{0, 4}, {6, 4}, {12, 4}, {20, 4}};
  EXPECT_EQ(clip_ranges(ranges, {8, 6}), (Ranges{{8, 2}, {12, 2}}));
  EXPECT_EQ(clip_ranges(ranges, {4, 2}), Ranges{});
}

}  // namespace
}  // namespace twinblk
