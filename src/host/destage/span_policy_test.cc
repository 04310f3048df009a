#include "host/destage/span_policy.h"

#include <gtest/gtest.h>

namespace twinblk {
namespace {

using namespace std::chrono_literals;

// Returns the age at which the span is due, for a guest that writes during `write_duration`.
Duration simulate_timer(SpanTimer timer, std::uint64_t bytes_per_second, Duration write_duration,
                        bool may_extend = true) {
  const TimePoint start_time = TimePoint() + 1h;
  timer.restart_timer(start_time);
  for (TimePoint now = start_time;;) {
    const auto seconds =
        static_cast<std::uint64_t>(std::min(now - start_time, write_duration) / 1s);
    const TimePoint time =
        timer.update_timer(kBlockSize + seconds * bytes_per_second, may_extend, now);
    if (time <= now) {
      return now - start_time;
    }
    now = time;
  }
}

TEST(SpanTimerTest, DelayDependsOnTheRateAndEndsAfterTheLastWrite) {
  const SpanTimer timer(10s, 300s);
  EXPECT_EQ(simulate_timer(timer, 2 * kMiB, 1h), 60s);
  EXPECT_EQ(simulate_timer(timer, kMiB / 4, 1h), 300s);
  EXPECT_EQ(simulate_timer(timer, kMiB / 4, 25s), 35s);
  EXPECT_EQ(simulate_timer(timer, kMiB / 4, 0s), 10s);
  EXPECT_EQ(simulate_timer(timer, kMiB / 4, 1h, /*may_extend=*/false), 10s);
}

TEST(SpanTimerTest, NoSpanStartsBeforeTheFirstDelay) {
  EXPECT_EQ(simulate_timer(SpanTimer(1h, 1h), 2 * kMiB, 0s), 1h);
  EXPECT_EQ(simulate_timer(SpanTimer(10s, 20s), 2 * kMiB, 1h), 10s);
  EXPECT_EQ(simulate_timer(SpanTimer(0s, 20s), 2 * kMiB, 1h), 0s);
}

TEST(SpanPolicyTest, SteadySpanAndItsGrowthNeverReachTheHalfThatDelaysWrites) {
  for (std::uint64_t budget_bytes = kMiB; budget_bytes < 1000 * kGiB; budget_bytes *= 2) {
    for (const std::uint64_t paid_iops : {500U, 20'000U, 200'000U}) {
      const auto [start, growth] = compute_steady_limits({budget_bytes}, paid_iops, 1);
      EXPECT_LT(start.cost_bytes + growth.cost_bytes, budget_bytes / 2 + budget_bytes / 4);
      EXPECT_LT(start.record_count + growth.record_count,
                compute_record_limit(budget_bytes, paid_iops) / 2 + kMaxCreditedRecordCount);
      EXPECT_GT(growth.record_count, start.record_count / 2);
      constexpr std::uint64_t kRemirroredBytes = 120 * 200'000'000ULL;
      EXPECT_LT(
          compute_max_span_size(SpanKind::kSteady, budget_bytes).cost_bytes + growth.cost_bytes,
          kRemirroredBytes);
    }
  }
}

TEST(SpanPolicyTest, BudgetThatCoversAFailureKeepsItsReserve) {
  constexpr std::uint64_t kBudgetBytes = 1'000'000;
  for (const double seconds : {1.501, 1.8, 2.2, 2.5, 5.0}) {
    const double rate = kBudgetBytes / seconds;
    const auto [start, growth] = compute_steady_limits({kBudgetBytes}, 1000, rate);
    const auto used_bytes =
        static_cast<double>(start.cost_bytes + growth.cost_bytes) - 0.25 * kBudgetBytes;
    EXPECT_GE(0.93 * kBudgetBytes - used_bytes, 0.929 * 1.5 * rate) << seconds;
  }
  for (const double rate : {1e6, 1e5}) {
    EXPECT_EQ(compute_steady_limits({kBudgetBytes}, 1000, rate).start_size.cost_bytes, 420'000);
  }
}

TEST(SpanPolicyTest, ShortSpanHasTheLimitsOfThePreviousRelease) {
  EXPECT_EQ(compute_max_span_size(SpanKind::kShort, 100 * kGiB).cost_bytes, kGiB);
  EXPECT_EQ(compute_max_span_size(SpanKind::kShort, 0).record_count, 131'072);
  EXPECT_EQ(compute_max_span_size(SpanKind::kShort, 8 * kMiB).cost_bytes, 2 * kMiB);
  EXPECT_EQ(compute_max_span_size(SpanKind::kLong, 20 * kGiB).cost_bytes, 5 * kGiB);
}

}  // namespace
}  // namespace twinblk
