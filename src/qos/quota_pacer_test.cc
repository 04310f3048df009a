#include "qos/quota_pacer.h"

#include <gtest/gtest.h>

#include <random>

#include "qos/signals.h"

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPeriod = 100ms;
constexpr Duration kLatency = 100us;

// Runs one operation at a time, as fast as the pacer allows.
class QuotaPacerTest : public ::testing::Test {
 protected:
  void run_operation(Duration latency, bool is_sync_pending = false) {
    const TimePoint start_time = std::max(now_, pacer_.get_start_time());
    now_ = start_time + latency;
    pacer_.record_start(1, false, start_time);
    pacer_.record_completion(1, start_time, is_sync_pending, now_);
  }

  // Returns the achieved IOPS.
  double run_with_quota(int quota_count, Duration duration) {
    int operation_count = 0;
    max_latency_ = {};
    for (const TimePoint end = now_ + duration; now_ < end; ++operation_count) {
      now_ = std::max(now_, pacer_.get_start_time());
      if (now_ >= period_end_ || used_count_ >= quota_count) {
        period_end_ = std::max(period_end_, now_) + kPeriod;
        used_count_ = 0;
      }
      ++used_count_;
      const Duration latency = kLatency + std::max<Duration>(period_end_ - kPeriod - now_, 0s);
      max_latency_ = std::max(max_latency_, latency);
      run_operation(latency);
    }
    return operation_count / to_seconds(duration);
  }

  QuotaPacer pacer_;
  TimePoint now_{1h};
  TimePoint period_end_;
  int used_count_ = 0;
  Duration max_latency_{};
};

TEST_F(QuotaPacerTest, UsesQuotaWithoutLongStalls) {
  run_with_quota(200, 600ms);
  EXPECT_GT(max_latency_, 70ms);
  EXPECT_GE(run_with_quota(200, 120s), 0.95 * 2000);
  EXPECT_LT(max_latency_, 10ms);
}

TEST_F(QuotaPacerTest, FollowsLowerAndHigherQuota) {
  run_with_quota(400, 1s);
  run_with_quota(200, 400ms);
  EXPECT_NEAR(pacer_.get_limit_iops(), 2000, 100);
  run_with_quota(300, 10s);
  EXPECT_NEAR(pacer_.get_limit_iops(), 3000, 200);
  run_with_quota(100'000, 60s);
  EXPECT_EQ(pacer_.get_limit_iops(), 0);
}

TEST_F(QuotaPacerTest, IgnoresPeriodicStallsBehindSyncs) {
  for (int index = 1; index < 10'000; ++index) {
    run_operation(index % 200 == 0 ? 30ms : kLatency, /*is_sync_pending=*/index % 200 == 0);
    ASSERT_EQ(pacer_.get_limit_iops(), 0);
  }
}

TEST_F(QuotaPacerTest, StopsPacingIfPeriodicStallsContinue) {
  int operation_count = 0;
  for (const TimePoint end = now_ + 60s; now_ < end; ++operation_count) {
    const Duration phase = std::max(now_, pacer_.get_start_time()).time_since_epoch() % kPeriod;
    run_operation(kLatency + (phase >= 70ms ? kPeriod - phase : 0s));
  }
  EXPECT_GE(operation_count, 0.93 * 0.7 * (60s / kLatency));
}

TEST_F(QuotaPacerTest, IgnoresSlowDeviceWithoutQuota) {
  for (int index = 0; index < 1000; ++index) {
    run_operation(25ms);
    ASSERT_EQ(pacer_.get_limit_iops(), 0);
  }
}

TEST_F(QuotaPacerTest, RandomStallsCostLittleThroughput) {
  std::mt19937 random(1);  // NOLINT(*-msc51-cpp,*-msc32-c)
  Duration total_latency{};
  const TimePoint start_time = now_;
  for (int index = 0; index < 2'000'000; ++index) {
    const Duration latency =
        random() % 1000 == 0 ? 1ms * static_cast<int>(random() % 30) : kLatency;
    total_latency += latency;
    run_operation(latency);
  }
  EXPECT_GE(to_seconds(total_latency) / to_seconds(now_ - start_time), 0.97);
}

}  // namespace
}  // namespace twinblk::qos
