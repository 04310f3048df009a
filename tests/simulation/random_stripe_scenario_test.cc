#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "simulation/random_scenario.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kStripeSeedsPerTest = 20;

class RandomStripeScenarioTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override { spdlog::set_level(spdlog::level::off); }
};

TEST_P(RandomStripeScenarioTest, FixedSeedsKeepAllGuarantees) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + kStripeSeedsPerTest; ++seed) {
    const Status status = run_random_stripe_scenario(seed).status;
    EXPECT_TRUE(status.is_ok()) << "twinblk_simulate --stripes --first-seed " << seed
                                << " --verbose: " << status.get_message();
  }
}

// The second run has other heap addresses, and therefore other hash table orders.
TEST_P(RandomStripeScenarioTest, SeedRepeatsItsEventsExactly) {
  const SeedResult first = run_random_stripe_scenario(GetParam());
  const SeedResult other = run_random_stripe_scenario(GetParam() + 1);
  const SeedResult second = run_random_stripe_scenario(GetParam());
  EXPECT_EQ(first.trace_hash, second.trace_hash);
  EXPECT_NE(first.trace_hash, other.trace_hash);
}

INSTANTIATE_TEST_SUITE_P(FirstSeeds, RandomStripeScenarioTest,
                         testing::Range<std::uint64_t>(1, 100, kStripeSeedsPerTest),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace twinblk
