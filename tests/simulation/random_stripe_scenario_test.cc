#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "support/checkers/targets/target_check.h"
#include "support/cluster/random_scenario.h"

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

// The causes of these are not traced. Another schedule may not reach the bug.
void expect_open_bug(std::uint64_t seed, const char* error_pattern) {
  spdlog::set_level(spdlog::level::off);
  const Status status = run_random_stripe_scenario(seed).status;
  if (!status.is_ok()) {
    ASSERT_THAT(std::string(status.get_message()), testing::ContainsRegex(error_pattern));
  }
  expect_at_most("failed_seed_count", status.is_ok() ? 0 : 1, 0,
                 ExpectedFailure{.regression_limit = 1, .is_deterministic = false});
}

TEST(RareStripeSeedTest, EveryExcludedUnitIsDeletedWithinAMinute) {
  expect_open_bug(/*seed=*/10413, "is_consistent: true.*deletable_bytes");
}

TEST(RareStripeSeedTest, GroupsRecoverWithoutAnOperator) {
  expect_open_bug(/*seed=*/11230, "^health after faults.*node abandon");
}

TEST(RareStripeSeedTest, DrainCompletesAfterANodeWasAdded) {
  expect_open_bug(/*seed=*/12306, "^decommissioning.*is draining");
}

INSTANTIATE_TEST_SUITE_P(FirstSeeds, RandomStripeScenarioTest,
                         testing::Range<std::uint64_t>(1, 100, kStripeSeedsPerTest),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace twinblk
