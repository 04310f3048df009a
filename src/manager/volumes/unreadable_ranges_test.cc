#include "manager/volumes/unreadable_ranges.h"

#include <gtest/gtest.h>

namespace twinblk {
namespace {

admin::v1::Volume describe_salvage(const proto::Salvage& salvage, std::uint64_t size_bytes) {
  admin::v1::Volume volume;
  volume.set_size_bytes(size_bytes);
  describe_unreadable_ranges(salvage, volume);
  return volume;
}

TEST(UnreadableRangesTest, AdjacentRangesAreJoinedAndEndWithTheVolume) {
  proto::Salvage salvage;
  append_unreadable_ranges({{0, 1}, {5, 1}}, salvage);
  append_unreadable_ranges({{6, 2}}, salvage);
  const admin::v1::Volume volume = describe_salvage(salvage, 7 * kBlockSize + 512);
  ASSERT_EQ(volume.unreadable_ranges_size(), 2);
  EXPECT_EQ(volume.unreadable_ranges(0).offset_bytes(), 0U);
  EXPECT_EQ(volume.unreadable_ranges(0).size_bytes(), kBlockSize);
  EXPECT_EQ(volume.unreadable_ranges(1).offset_bytes(), 5 * kBlockSize);
  EXPECT_EQ(volume.unreadable_ranges(1).size_bytes(), 2 * kBlockSize + 512);
}

TEST(UnreadableRangesTest, NearestRangesAreJoinedBeyondTheLimit) {
  std::vector<BlockRange> ranges;
  for (std::uint64_t index = 0; index < kMaxUnreadableRangeCount; ++index) {
    ranges.insert(ranges.end(), {{1000 * index, 1}, {1000 * index + 2, 1}});
  }
  proto::Salvage salvage;
  append_unreadable_ranges(ranges, salvage);
  EXPECT_EQ(salvage.unreadable_block_count(), ranges.size());
  EXPECT_LE(salvage.ByteSizeLong(), 20 * kKiB);
  const admin::v1::Volume volume = describe_salvage(salvage, kTiB);
  ASSERT_EQ(volume.unreadable_ranges().size(), static_cast<int>(kMaxUnreadableRangeCount));
  std::uint64_t expected_offset_bytes = 0;
  for (const admin::v1::UnreadableRange& range : volume.unreadable_ranges()) {
    ASSERT_EQ(range.offset_bytes(), expected_offset_bytes);
    ASSERT_EQ(range.size_bytes(), 3 * kBlockSize);
    expected_offset_bytes += 1000 * kBlockSize;
  }
}

}  // namespace
}  // namespace twinblk
