#include "host/volume/dirty_index.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <vector>

#include "support/simulator/random_source.h"

namespace twinblk {
namespace {

TEST(DirtyIndexTest, MatchesPerBlockModelAcross32BitSequenceBoundary) {
  constexpr std::uint64_t kBlockCount = 64;
  RandomSource random(1);
  DirtyIndex index(Sequence{(1ULL << 32) - 1000});
  std::array<Sequence, kBlockCount> latest{};
  for (int step = 0; step < 20000; ++step) {
    if (random.generate() % 2 == 0) {
      const std::uint64_t first = random.generate() % kBlockCount;
      const std::uint64_t count = 1 + random.generate() % std::min(12UL, kBlockCount - first);
      index.add_record({.range = {first, count}});
      std::fill_n(latest.begin() + first, count, index.get_committed_sequence());
    } else if (index.get_destaged_sequence() < index.get_committed_sequence()) {
      index.mark_next_destaged();
      if (random.generate() % 8 == 0) {
        index.trim_records(index.get_destaged_sequence());
      }
    }
    std::array<Sequence, kBlockCount> actual{};
    for (const DirtyExtent& extent : index.find_extents({0, kBlockCount})) {
      std::fill_n(actual.begin() + extent.range.first, extent.range.count, extent.sequence);
    }
    for (std::size_t block = 0; block < kBlockCount; ++block) {
      const bool is_dirty = latest[block] > index.get_destaged_sequence();
      ASSERT_EQ(actual[block], is_dirty ? latest[block] : Sequence{0}) << "step=" << step;
    }
  }
}

// Enough one-block records to use the table, collide in it and be overwritten by longer ones.
TEST(DirtyIndexTest, ManyOneBlockRecordsMatchPerBlockModel) {
  constexpr std::uint64_t kBlockCount = 12'000;
  RandomSource random(1);
  DirtyIndex index(Sequence{(1ULL << 32) - 20'000});
  std::vector<Sequence> latest(kBlockCount);
  const auto generate_range = [&](std::uint64_t max_count) {
    const std::uint64_t first = random.generate_below(kBlockCount);
    return BlockRange{first, 1 + random.generate_below(std::min(max_count, kBlockCount - first))};
  };
  for (int step = 0; step < 60'000; ++step) {
    const std::uint64_t max_count = step % 4999 == 0 ? kBlockCount : (step % 7 == 0 ? 20 : 1);
    const BlockRange written = generate_range(max_count);
    index.add_record({.range = written});
    std::fill_n(&latest[written.first], written.count, index.get_committed_sequence());
    for (std::uint64_t count = step % 5000 == 0 ? random.generate_below(9000) : 0;
         count > 0 && index.get_destaged_sequence() < index.get_committed_sequence(); --count) {
      index.mark_next_destaged();
      index.trim_records(index.get_destaged_sequence());
    }
    const BlockRange query = generate_range(step % 500 == 0 ? kBlockCount : 16);
    std::vector<DirtyExtent> expected;
    for (std::uint64_t block = query.first; block < query.get_end(); ++block) {
      if (block > query.first && !expected.empty() && latest[block] == expected.back().sequence &&
          expected.back().range.get_end() == block) {
        ++expected.back().range.count;
      } else if (latest[block] > index.get_destaged_sequence()) {
        expected.push_back({{block, 1}, latest[block]});
      }
    }
    ASSERT_TRUE(std::ranges::equal(index.find_extents(query), expected)) << "step=" << step;
  }
}

TEST(DirtyIndexTest, ZeroingRecordCostsOneBlockAndIsClippedToQuery) {
  DirtyIndex index;
  index.add_record({{0, kMaxRecordZeroBlocks}, true});
  index.add_record({.range = {10, 2}});
  EXPECT_EQ(index.get_data_bytes(Sequence{0}, Sequence{2}), 3 * kBlockSize);
  const DirtyExtents expected{
      {{9, 1}, Sequence{1}}, {{10, 2}, Sequence{2}}, {{12, 1}, Sequence{1}}};
  EXPECT_EQ(index.find_extents({9, 4}), expected);
}

}  // namespace
}  // namespace twinblk
