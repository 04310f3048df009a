#include "host/clean_reader.h"

#include <gmock/gmock.h>

#include "cache/model_backend.h"

namespace twinblk {
namespace {

using testing::ElementsAre;

class CleanReaderTest : public testing::Test {
 protected:
  // Returns the blocks that were read, after checking their contents.
  Result<std::vector<std::uint64_t>> read_blocks(BlockRange range, const DirtyExtents& dirty) {
    const auto extents = simulator.run_until_ready(read_clean_blocks(backend, range, dirty));
    RETURN_IF_ERROR(extents);
    std::vector<std::uint64_t> blocks;
    for (const Extent& extent : *extents) {
      for (std::uint64_t block = extent.range.first; block < extent.range.get_end(); ++block) {
        EXPECT_EQ(extent.is_zero(), !volume.get_version(block));
        EXPECT_TRUE(extent.is_zero() || get_stamp(extent, block).block == block);
        blocks.push_back(block);
      }
    }
    return blocks;
  }

  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  ModelVolume volume{.zero_ranges = {{3, 3}}};
  ModelBackend backend{loop, volume};
};

TEST_F(CleanReaderTest, OneReadSpansShortDirtyExtentsButNotLongOnes) {
  const DirtyExtents dirty{{{0, 1}}, {{2, 1}}, {{4, 1}}, {{7, 3}}, {{10, 3}}};
  EXPECT_THAT(*read_blocks({0, 14}, dirty), ElementsAre(1, 3, 5, 6, 13));
  EXPECT_EQ(volume.read_count, 2);
}

TEST_F(CleanReaderTest, UnreadableBlockFailsReadOnlyIfItIsClean) {
  volume.unreadable_block = 1;
  EXPECT_THAT(*read_blocks({0, 3}, {{{1, 1}}}), ElementsAre(0, 2));
  EXPECT_EQ(read_blocks({0, 4}, {{{2, 1}}}).get_status().get_code(), ErrorCode::kCorruption);
}

}  // namespace
}  // namespace twinblk
