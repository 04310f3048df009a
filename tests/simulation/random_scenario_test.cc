#include "simulation/random_scenario.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

namespace twinblk {
namespace {

constexpr std::uint64_t kSeedsPerTest = 25;

class RandomScenarioTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::off); }
};

TEST_P(RandomScenarioTest, FixedSeedsKeepAllGuarantees) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    const Status status = run_random_scenario(seed).status;
    EXPECT_TRUE(status.is_ok()) << "twinblk_simulate --first-seed " << seed
                                << " --verbose: " << status.get_message();
  }
}

// The second run has other heap addresses, and therefore other hash table orders.
TEST_P(RandomScenarioTest, SeedRepeatsItsEventsExactly) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + 3; ++seed) {
    const SeedResult first = run_random_scenario(seed);
    const SeedResult other = run_random_scenario(seed + 1);
    const SeedResult second = run_random_scenario(seed);
    EXPECT_EQ(first.trace_hash, second.trace_hash) << "seed=" << seed;
    EXPECT_EQ(first.request_count, second.request_count) << "seed=" << seed;
    EXPECT_NE(first.trace_hash, other.trace_hash);
  }
}

INSTANTIATE_TEST_SUITE_P(FirstSeeds, RandomScenarioTest,
                         testing::Range<std::uint64_t>(1, 200, kSeedsPerTest),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace twinblk
