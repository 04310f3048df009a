#include "host/read_cache/run_placement.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

namespace twinblk {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum CacheSet::Queue;

constexpr std::uint32_t kLineTag = 1;
constexpr std::uint32_t kOtherTag = 2;

// A full set of blocks that were read often. Each entry's checksum is its first way.
class RunPlacementTest : public testing::Test {
 protected:
  RunPlacementTest() {
    for (std::uint32_t way = 0; way < kMaxWayCount; ++way) {
      set.insert_entry({kOtherTag + way, 0}, way, kMain, /*is_referenced=*/true, way);
      set.record_hit(way);
    }
    replace_entry(200, {kLineTag, 0}, kMain);
    replace_entry(40, {kLineTag, 1}, kMain);
    replace_entry(100, {kLineTag, 2}, kMain);
  }

  void replace_entry(std::uint32_t way, CacheSet::Key key, CacheSet::Queue queue) {
    set.remove_entry(way);
    set.insert_entry(key, way, queue, /*is_referenced=*/false, way);
  }

  void add_unread_entries(std::uint32_t first_way, std::uint32_t count, CacheSet::Queue queue) {
    for (std::uint32_t way = first_way; way < first_way + count; ++way) {
      replace_entry(way, {kOtherTag + way, 0}, queue);
    }
  }

  // Verifies that the entries arrive with their checksums, in the order of their blocks.
  LineWays gather_line(bool is_protected = false, std::uint32_t way_count = kMaxWayCount) {
    LineWays ways{40, 100, 200};
    gather_entries(
        set, way_count, ways, [&](std::uint32_t) { return is_protected; },
        [&](std::uint32_t way) {
          evicted_ways.push_back(way);
          set.remove_entry(way);
        });
    std::vector<std::uint32_t> checksums;
    for (const std::uint32_t way : ways) {
      EXPECT_EQ(set.get_key(way).tag, kLineTag);
      EXPECT_EQ(set.get_key(way).line_offset, checksums.size());
      checksums.push_back(set.get_checksum(way));
    }
    EXPECT_THAT(checksums, ElementsAre(200, 40, 100));
    return ways;
  }

  CacheSet set;
  std::vector<std::uint32_t> evicted_ways;
};

TEST_F(RunPlacementTest, FrequentlyReadEntriesAreNotEvicted) {
  EXPECT_THAT(gather_line(), ElementsAre(40, 100, 200));
  EXPECT_THAT(evicted_ways, IsEmpty());
}

TEST_F(RunPlacementTest, WindowWithFewestEvictionsIsChosen) {
  add_unread_entries(16, 3, kProbation);
  add_unread_entries(101, 2, kProbation);
  EXPECT_THAT(gather_line(), ElementsAre(100, 101, 102));
  EXPECT_THAT(evicted_ways, ElementsAre(101, 102));
  EXPECT_EQ(set.get_entry_count(), kMaxWayCount - 2);
}

TEST_F(RunPlacementTest, WindowDoesNotCrossAGroupOfSlots) {
  add_unread_entries(14, 4, kProbation);
  EXPECT_THAT(gather_line(), ElementsAre(40, 100, 200));
}

TEST_F(RunPlacementTest, WindowAvoidsWaysThatTheLogHasTaken) {
  for (std::uint32_t way = 240; way < kMaxWayCount; ++way) {
    set.remove_entry(way);
  }
  EXPECT_THAT(gather_line(/*is_protected=*/false, 240), ElementsAre(40, 100, 200));
}

TEST_F(RunPlacementTest, ReservedEntriesAreNotEvicted) {
  add_unread_entries(16, 3, kProbation);
  EXPECT_THAT(gather_line(/*is_protected=*/true), ElementsAre(40, 100, 200));
}

TEST_F(RunPlacementTest, SetWithAScanEvictsNothing) {
  add_unread_entries(16, 3, kProbation);
  add_unread_entries(48, get_spare_way_limit(kMaxWayCount), kStream);
  gather_line();
  EXPECT_THAT(evicted_ways, IsEmpty());
}

TEST_F(RunPlacementTest, FreeWaysAreUsedBeyondTheSpareLimit) {
  for (std::uint32_t way = 48; way < 80; ++way) {
    set.remove_entry(way);
  }
  EXPECT_THAT(gather_line(), ElementsAre(48, 49, 50));
}

}  // namespace
}  // namespace twinblk
