#include "backend/chunk/image/image_layout.h"

#include <gtest/gtest.h>

#include <set>

#include "support/simulator/simulator.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kChunkBlockCount = 4 * kMiB / kBlockSize;
constexpr std::uint64_t kRegionStripeCount = kStripeRegionBlockCount / kStripeBlockCount;

Future<Result<std::vector<BlockRange>>> answer_query(EventLoop& loop, Duration delay,
                                                     BlockRange range) {
  co_await loop.sleep_for(delay);
  co_return std::vector<BlockRange>(1, range);
}

TEST(ImageLayoutTest, SlowOrHungQueriesLeaveLaterRegionsUnstriped) {
  using namespace std::chrono_literals;
  for (const Duration delay : {2s, 3600s}) {
    Simulator simulator;
    SimulatedEventLoop loop(simulator);
    const Result<std::string> exponents = simulator.run_until_ready(choose_stripe_exponents(
        loop, std::bind_front(answer_query, std::ref(loop), delay), 200 * kStripeRegionBlockCount));
    EXPECT_EQ(*exponents, delay == 2s ? "\6\6" : "");
    EXPECT_LT(simulator.get_elapsed_time(), 6s);
  }
}

TEST(ImageLayoutTest, EveryExponentPermutesTheStripesOfItsRegion) {
  for (const char exponent : {'\0', '\1', '\3', '\6', '\7', '\xff'}) {
    const std::string exponents{'\0', exponent};
    std::set<std::uint64_t> stripes;
    for (std::uint64_t stripe = kRegionStripeCount; stripe < 2 * kRegionStripeCount; ++stripe) {
      stripes.insert(map_image_stripe(exponents, stripe));
    }
    EXPECT_EQ(stripes.size(), kRegionStripeCount);
    EXPECT_EQ(*stripes.begin(), kRegionStripeCount);
    EXPECT_EQ(*stripes.rbegin(), 2 * kRegionStripeCount - 1);
    EXPECT_EQ(map_image_stripe(exponents, 2 * kRegionStripeCount + 1), 2 * kRegionStripeCount + 1);
  }
}

TEST(ImageLayoutTest, FirstChunkOfDenseRegionSpreadsOverAllItsChunks) {
  const std::string exponents(
      1, static_cast<char>(choose_stripe_exponent({{0, kStripeRegionBlockCount * 3 / 4}}, false)));
  std::set<std::uint64_t> chunks;
  for (std::uint64_t stripe = 0; stripe < kChunkBlockCount / kStripeBlockCount; ++stripe) {
    chunks.insert(map_image_stripe(exponents, stripe) * kStripeBlockCount / kChunkBlockCount);
  }
  EXPECT_EQ(chunks.size(), 64);
}

TEST(ImageLayoutTest, SparseRegionIsStripedOnlyIfItIsTheFirst) {
  EXPECT_EQ(choose_stripe_exponent({{0, kChunkBlockCount}}, false), 0);
  EXPECT_EQ(choose_stripe_exponent({{0, kChunkBlockCount}}, true), 4);
  EXPECT_EQ(choose_stripe_exponent({}, true), 0);
}

TEST(ImageLayoutTest, PartitionsCoverEachRangeExactlyOnce) {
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
