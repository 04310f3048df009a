#include "host/admission.h"

#include <gtest/gtest.h>

namespace twinblk {
namespace {

using std::chrono::milliseconds;

std::optional<TimePoint> get_admission_time(std::uint64_t cost_bytes) {
  return WritePacer().get_admission_time({.budget_bytes = 999, .cost_bytes = cost_bytes}, 1000, 1);
}

TEST(WritePacerTest, DelayRisesFromHalfOfBudgetAndEqualsPaidRateAtThreeQuarters) {
  EXPECT_EQ(get_admission_time(500), TimePoint());
  EXPECT_LT(get_admission_time(600), get_admission_time(700));
  EXPECT_EQ(get_admission_time(750), TimePoint(milliseconds(1)));
  EXPECT_EQ(get_admission_time(1000), std::nullopt);
}

TEST(WritePacerTest, FirstRecordIsAdmittedWithoutBudget) {
  EXPECT_EQ(WritePacer().get_admission_time({}, 1000, 16), TimePoint());
}

TEST(RateLimiterTest, SpacesRequestsByTheirPaidSize) {
  RateLimiter limiter;
  const TimePoint now(std::chrono::hours(1));
  const TimePoint first = limiter.reserve_time(1000, count_paid_ios(33 * kKiB), now);
  EXPECT_LE(first, now);
  EXPECT_EQ(limiter.reserve_time(1000, 1, now) - first, milliseconds(3));
}

}  // namespace
}  // namespace twinblk
