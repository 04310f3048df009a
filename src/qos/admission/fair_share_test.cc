#include "qos/admission/fair_share.h"

#include <gtest/gtest.h>

#include <cmath>

#include "support/simulator/random_source.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kPaidIops = 1000;
constexpr std::uint64_t kWindowBytes = 64 * kKiB;

class FairShareTest : public testing::Test {
 protected:
  FairShareTest() { share.set_paid_iops(kPaidIops); }

  void exceed_paid_rate(bool is_write = true) { share.record_request(32 * kMiB, is_write, now); }

  FairShare share;
  TimePoint now{1h};
};

TEST_F(FairShareTest, RandomArrivalsAtPaidRateAreNotExcess) {
  RandomSource random(1);
  for (int index = 0; index < 100'000; ++index) {
    const double uniform = static_cast<double>(random.generate_between(1, 1 << 30)) / (1 << 30);
    now += std::chrono::duration_cast<Duration>(-std::log(uniform) * 1ms);
    share.record_request(kBlockSize, true, now);
    ASSERT_EQ(share.get_activity(true, now), proto::ACTIVITY_PAID);
  }
  EXPECT_EQ(share.get_activity(true, now + 1s), proto::ACTIVITY_IDLE);
}

TEST_F(FairShareTest, ExcessEndsAfterRateFalls) {
  exceed_paid_rate();
  EXPECT_EQ(share.get_activity(false, now), proto::ACTIVITY_EXCESS);
  now += 3s;
  share.record_request(kBlockSize, true, now);
  EXPECT_EQ(share.get_activity(false, now), proto::ACTIVITY_PAID);
  share.record_backlog(now);
  EXPECT_EQ(share.get_activity(false, now), proto::ACTIVITY_EXCESS);
}

TEST_F(FairShareTest, WindowAppliesOnlyToExcessAndOnlyIfGranted) {
  share.set_window(false, kWindowBytes);
  share.record_admission(128 * kKiB, now);
  EXPECT_FALSE(share.find_delay(32 * kKiB, true, kMiB, now));
  exceed_paid_rate();
  EXPECT_FALSE(share.find_delay(32 * kKiB, true, 32 * kKiB, now));
  EXPECT_TRUE(share.find_delay(32 * kKiB, true, kWindowBytes, now));
  share.set_window(false, 0);
  EXPECT_FALSE(share.find_delay(32 * kKiB, true, kMiB, now));
}

TEST_F(FairShareTest, FullWindowStillAdmitsPaidRateAndStaysInExcess) {
  share.set_window(true, 1);
  share.record_backlog(now);
  std::uint64_t admitted_count = 0;
  for (int index = 0; index < 200; ++index) {
    share.record_request(kBlockSize, true, now);
  }
  for (const TimePoint end_time = now + 10s; now < end_time; ++admitted_count) {
    share.record_request(kBlockSize, true, now);
    now = share.find_delay(kBlockSize, true, kMiB, now).value_or(now);
    share.record_admission(kBlockSize, now);
    ASSERT_EQ(share.get_activity(true, now), proto::ACTIVITY_EXCESS);
  }
  EXPECT_GE(admitted_count, 10 * kPaidIops);
  EXPECT_LE(admitted_count, 11 * kPaidIops);
}

TEST_F(FairShareTest, ReadsFollowOnlyLocalWindowAndShareTheReservationWithWrites) {
  exceed_paid_rate(/*is_write=*/false);
  EXPECT_EQ(share.get_activity(false, now), proto::ACTIVITY_IDLE);
  share.set_window(false, kWindowBytes);
  share.record_admission(kMiB, now);
  EXPECT_FALSE(share.find_delay(kBlockSize, false, kMiB, now));
  share.set_window(true, kWindowBytes);
  const TimePoint reservation_time = share.find_delay(kBlockSize, false, kMiB, now).value();
  EXPECT_EQ(share.find_delay(kBlockSize, true, kMiB, now), reservation_time);
  EXPECT_LE(reservation_time - now, 64ms);
  EXPECT_FALSE(share.find_delay(kBlockSize, false, kMiB, reservation_time));
}

}  // namespace
}  // namespace twinblk
