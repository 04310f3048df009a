// The admission of writes with a dirty budget of a few seconds.

#include <gtest/gtest.h>

#include "qos/admission/admission.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kPaidIops = 500;

TEST(SmallBudgetTest, WritesBelowHalfOfTheBudgetAreNotDelayed) {
  constexpr WritePacer::Write kWrite{.paid_io_count = 1, .cost_bytes = 2 * kBlockSize};
  constexpr TimePoint kNow(1h);
  WritePacer pacer;
  DirtyUsage usage{.budget_bytes = 2 * kPaidIops * kWrite.cost_bytes, .is_backend_saturated = true};
  while (true) {
    const auto time = pacer.get_admission_time(usage, kPaidIops, kWrite, kNow);
    if (!time || *time > kNow) {
      break;
    }
    pacer.record_admission(kWrite, *time, kNow);
    usage.cost_bytes += kWrite.cost_bytes;
    ++usage.record_count;
  }
  expect_at_least("undelayed_fraction", usage.get_fill_fraction(kPaidIops), 0.5,
                  ExpectedFailure{.regression_limit = 0.09});
}

TEST(SmallBudgetTest, BudgetThatCoversNoFailureKeepsNoReserve) {
  const auto get_burst_fraction = [](std::uint64_t budget_ms) {
    constexpr std::uint64_t kCostBytes = 2 * kBlockSize;
    const DirtyUsage usage{.budget_bytes = budget_ms * kPaidIops * kCostBytes / 1000,
                           .cost_bytes = kCostBytes,
                           .record_count = 1,
                           .is_backend_saturated = true};
    return usage.get_burst_fraction(kPaidIops);
  };
  EXPECT_GT(get_burst_fraction(400), 0.75);
  EXPECT_LT(get_burst_fraction(1500), 0.25);
}

}  // namespace
}  // namespace twinblk
