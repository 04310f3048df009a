#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/random_scenario.h"
#include "targets/target_check.h"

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

// The cause is not traced. Another schedule may not reach the bug.
TEST(StripeSweepTest, EveryExcludedUnitIsDeletedWithinAMinute) {
  spdlog::set_level(spdlog::level::off);
  const Status status = run_random_stripe_scenario(/*seed=*/10413).status;
  if (!status.is_ok()) {
    ASSERT_THAT(status.get_message(), testing::HasSubstr("is_consistent: true"));
    ASSERT_THAT(status.get_message(), testing::HasSubstr("deletable_bytes"));
  }
  expect_at_most("unswept_volume_count", status.is_ok() ? 0 : 1, 0,
                 ExpectedFailure{.regression_limit = 1, .is_deterministic = false});
}

INSTANTIATE_TEST_SUITE_P(FirstSeeds, RandomStripeScenarioTest,
                         testing::Range<std::uint64_t>(1, 100, kStripeSeedsPerTest),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace twinblk
