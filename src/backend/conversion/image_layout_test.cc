#include "backend/conversion/image_layout.h"

#include <gtest/gtest.h>

#include "backend/conversion/chunk_format.h"

namespace twinblk::conversion {
namespace {

TEST(ImageLayoutTest, SortedPartsOfARegionFillOneChunkAfterAnother) {
  for (char exponent = 0; exponent <= 6; ++exponent) {
    const std::string exponents{'\0', exponent};
    std::uint64_t end_block = kImageRegionBlockCount;
    for (const BlockRange part :
         sort_by_object_block(exponents, {{kImageRegionBlockCount, kImageRegionBlockCount}})) {
      ASSERT_EQ(map_to_object(exponents, part), (BlockRange{end_block, part.count}));
      end_block += part.count;
    }
    EXPECT_EQ(end_block, 2 * kImageRegionBlockCount);
  }
}

TEST(ImageLayoutTest, RangesOfAVolumeKeepTheirOrder) {
  const std::vector<BlockRange> ranges{{3, 64}, {70, 1}};
  EXPECT_EQ(sort_by_object_block("", ranges), ranges);
}

}  // namespace
}  // namespace twinblk::conversion
