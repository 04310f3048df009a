#include "qos/admission/admission.h"

#include <gtest/gtest.h>

#include <functional>
#include <vector>

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr WritePacer::Write kWrite{.paid_io_count = 1, .cost_bytes = 8 * kKiB};
constexpr std::uint64_t kPaidIops = 1000;
constexpr TimePoint kStartTime(1h);

// Returns the admitted writes of each second. Destage frees space every 50 ms.
std::vector<double> simulate_writer(std::uint64_t budget_count, std::uint64_t offered_iops,
                                    const std::function<std::uint64_t(int)>& get_destage_iops,
                                    int duration_seconds, bool is_backend_saturated = false) {
  WritePacer pacer;
  DirtyUsage usage{.budget_bytes = budget_count * kWrite.cost_bytes,
                   .is_backend_saturated = is_backend_saturated};
  std::vector<double> rates;
  TimePoint now = kStartTime;
  for (int second = 0; second < duration_seconds; ++second) {
    rates.push_back(0);
    for (int step = 0; step < 1000; ++step, now += 1ms) {
      if (step % 50 == 0) {
        usage.cost_bytes -=
            std::min(usage.cost_bytes, get_destage_iops(second) / 20 * kWrite.cost_bytes);
      }
      for (std::uint64_t count = 0; count < offered_iops / 1000; ++count) {
        const auto time = pacer.get_admission_time(usage, kPaidIops, kWrite, now);
        if (!time || *time > now) {
          break;
        }
        pacer.record_admission(kWrite, *time, now);
        usage.cost_bytes += kWrite.cost_bytes;
        ++rates.back();
      }
      EXPECT_LE(usage.cost_bytes, usage.budget_bytes + kWrite.cost_bytes);
    }
  }
  return rates;
}

TEST(WritePacerTest, HeavyWriterSlowsGraduallyToItsDestageRate) {
  const std::vector<double> rates =
      simulate_writer(2'000'000, 100'000, [](int) { return 5000; }, 50);
  EXPECT_EQ(rates.front(), 100'000);
  for (std::size_t second = 1; second < rates.size(); ++second) {
    EXPECT_GE(rates[second], 0.7 * rates[second - 1]) << "second=" << second;
  }
  EXPECT_NEAR(rates.back(), 5000, 250);
}

TEST(WritePacerTest, SmallBudgetStillUsesDestageRateFarAbovePaidRate) {
  EXPECT_NEAR(simulate_writer(4000, 100'000, [](int) { return 30'000; }, 4).back(), 30'000, 300);
}

TEST(WritePacerTest, PaidRateReturnsAfterOutageAlthoughBudgetIsNearlyFull) {
  const std::vector<double> rates =
      simulate_writer(20'000, kPaidIops, [](int second) { return second < 60 ? 0 : 1040; }, 66);
  EXPECT_EQ(rates[10], kPaidIops);
  EXPECT_LT(rates[59], 10);
  EXPECT_GE(rates.back(), 0.98 * kPaidIops);
}

TEST(WritePacerTest, BudgetOfTenSecondsKeepsPaidRateThroughStallOfTwoSeconds) {
  const auto get_destage_iops = [](int second) { return second == 10 || second == 11 ? 0 : 1040; };
  for (const double iops : simulate_writer(10 * kPaidIops, 100'000, get_destage_iops, 20)) {
    EXPECT_GE(iops, 0.95 * kPaidIops);
  }
}

TEST(WritePacerTest, BudgetOfThreeSecondsKeepsPaidRateThroughStallOfSaturatedBackend) {
  const auto get_destage_iops = [](int second) { return second == 5 || second == 6 ? 0 : 2000; };
  const std::vector<double> rates =
      simulate_writer(3 * kPaidIops, 100'000, get_destage_iops, 12, /*is_backend_saturated=*/true);
  EXPECT_GE(std::ranges::min(rates), 0.95 * kPaidIops);
  EXPECT_NEAR(rates.back(), 2000, 100);
}

TEST(WritePacerTest, BudgetOfFiveSecondsDelaysNothingBelowHalfAndCoversAStall) {
  constexpr std::uint64_t kRecordCount = 5 * kPaidIops * 49 / 100;
  const DirtyUsage usage{.budget_bytes = 5 * kPaidIops * kWrite.cost_bytes,
                         .cost_bytes = kRecordCount * kWrite.cost_bytes,
                         .record_count = kRecordCount,
                         .is_backend_saturated = true};
  EXPECT_EQ(WritePacer().get_admission_time(usage, kPaidIops, kWrite, kStartTime), TimePoint());
  const auto get_destage_iops = [](int second) { return second == 5 || second == 6 ? 0 : 2000; };
  const std::vector<double> rates =
      simulate_writer(5 * kPaidIops, 100'000, get_destage_iops, 12, /*is_backend_saturated=*/true);
  EXPECT_GE(std::ranges::min(rates), 0.95 * kPaidIops);
}

TEST(WritePacerTest, FirstRecordIsAdmittedWithoutBudget) {
  EXPECT_EQ(WritePacer().get_admission_time({}, kPaidIops, kWrite, kStartTime), TimePoint());
}

TEST(WritePacerTest, RecordLimitStopsSmallWritesWithinTheBudget) {
  DirtyUsage usage{.budget_bytes = 64 * kGiB, .record_count = 1 << 20};
  usage.cost_bytes = usage.record_count * kWrite.cost_bytes;
  EXPECT_EQ(WritePacer().get_admission_time(usage, kPaidIops, kWrite, kStartTime), std::nullopt);
  usage.record_count /= 2;
  EXPECT_EQ(WritePacer().get_admission_time(usage, kPaidIops, kWrite, kStartTime), TimePoint());
}

TEST(RecordAllowanceTest, SmallerBudgetLowersRecordLimitOnlyAsRecordsAreFreed) {
  RecordAllowance allowance;
  const auto get_usage = [&](std::uint64_t budget_bytes, std::uint64_t record_count) {
    DirtyUsage usage{budget_bytes, record_count * kWrite.cost_bytes, record_count};
    usage.record_allowance = allowance.update_allowance(usage, kPaidIops);
    return usage;
  };
  EXPECT_EQ(get_usage(20 * kGiB, 200'000).get_record_limit(kPaidIops), 327'680);
  const DirtyUsage usage = get_usage(4 * kGiB, 200'000);
  EXPECT_EQ(usage.get_record_limit(kPaidIops), 250'000);
  EXPECT_LE(WritePacer()
                .get_admission_time(usage, kPaidIops, kWrite, kStartTime)
                .value_or(TimePoint::max()),
            TimePoint() + Duration(1s) / kPaidIops);
  EXPECT_EQ(get_usage(4 * kGiB, 240'000).get_record_limit(kPaidIops), 250'000);
  EXPECT_EQ(get_usage(4 * kGiB, 100'000).get_record_limit(kPaidIops), 125'000);
  EXPECT_EQ(get_usage(4 * kGiB, 1000).get_record_limit(kPaidIops), 65'536);
}

TEST(RecordAllowanceTest, MovedBacklogGetsHeadroomUpToMaximumLimit) {
  EXPECT_EQ(RecordAllowance().update_allowance({.record_count = 200'000}, kPaidIops), 250'000);
  EXPECT_EQ(RecordAllowance().update_allowance({.record_count = 1'500'000}, kPaidIops),
            compute_record_limit(UINT64_MAX, kPaidIops));
}

TEST(RateLimiterTest, SpacesRequestsByTheirPaidSize) {
  RateLimiter limiter;
  limiter.set_limit(1000, kStartTime);
  const std::uint64_t first = limiter.reserve_position(count_paid_ios(33 * kKiB), kStartTime);
  const std::uint64_t second = limiter.reserve_position(1, kStartTime);
  EXPECT_EQ(limiter.get_start_time(first), kStartTime);
  EXPECT_EQ(limiter.get_start_time(second), kStartTime + 3ms);
}

TEST(RateLimiterTest, ReleasedPositionIsReusedOnlyAfterAllLaterOnes) {
  RateLimiter limiter;
  limiter.set_limit(1000, kStartTime);
  limiter.reserve_position(5, kStartTime);
  const std::uint64_t first = limiter.reserve_position(100, kStartTime);
  const std::uint64_t second = limiter.reserve_position(10, kStartTime);
  limiter.release_position(first, 100, kStartTime);
  const std::uint64_t third = limiter.reserve_position(1, kStartTime);
  EXPECT_EQ(limiter.get_start_time(third), kStartTime + 115ms);
  limiter.release_position(third, 1, kStartTime);
  limiter.release_position(second, 10, kStartTime);
  EXPECT_EQ(limiter.get_start_time(limiter.reserve_position(1, kStartTime)), kStartTime + 5ms);
}

TEST(RateLimiterTest, NewLimitAppliesToWaitingRequests) {
  RateLimiter limiter;
  limiter.set_limit(10, kStartTime);
  limiter.reserve_position(1010, kStartTime);
  const std::uint64_t position = limiter.reserve_position(1, kStartTime);
  EXPECT_EQ(limiter.get_start_time(position), kStartTime + 101s);
  limiter.set_limit(1000, kStartTime + 1s);
  EXPECT_EQ(limiter.get_start_time(position), kStartTime + 2s);
  limiter.set_limit(0, kStartTime + 1s);
  EXPECT_LT(limiter.get_start_time(position), kStartTime);
}

}  // namespace
}  // namespace twinblk
