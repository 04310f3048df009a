#include "host/image_cache/image_partition.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace twinblk {
namespace {

TEST(ImagePartitionTest, PartitionsCoverEachRangeExactlyOnce) {
  for (const std::uint32_t count : {1U, 2U, 3U, 7U}) {
    for (const BlockRange range : {BlockRange{0, 1}, {15, 2}, {16, 16}, {37, 500}}) {
      std::vector<Extent> extents;
      for (ImagePartition partition{0, count}; partition.index < count; ++partition.index) {
        partition.append_image_extents({partition.select_range(range)}, extents);
      }
      std::ranges::sort(extents, {}, [](const Extent& extent) { return extent.range.first; });
      std::uint64_t next_block = range.first;
      for (const Extent& extent : extents) {
        EXPECT_EQ(std::exchange(next_block, extent.range.get_end()), extent.range.first);
      }
      EXPECT_EQ(next_block, range.get_end());
    }
  }
}

}  // namespace
}  // namespace twinblk
