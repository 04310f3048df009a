#include "qos/link/link_scheduler.h"

#include <gtest/gtest.h>

#include <vector>

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

constexpr LinkDirection kEgress = LinkDirection::kEgress;
constexpr LinkDirection kIngress = LinkDirection::kIngress;
constexpr Duration kSampleInterval = 5ms;
constexpr std::uint64_t kBytesPerSample = 500'000;  // 100 MB/s.
constexpr std::uint64_t kHeldBytes = 20 * kMiB;

class LinkSchedulerTest : public testing::Test {
 protected:
  // Reports these delays of four peers, and a backlog of paced requests.
  void report_for(Duration duration, const std::vector<Duration>& delays,
                  LinkScheduler::Backlog backlog) {
    static constexpr std::string_view kPeerNames[] = {"a", "b", "c", "d"};
    LinkScheduler::Measurement measurement{.backlog = backlog};
    for (const LinkDirection direction : kLinkDirections) {
      LinkScheduler::DirectionMeasurement& part = measurement.get_part(direction);
      for (const Duration delay : delays) {
        part.delays.push_back({kPeerNames[part.delays.size()], delay});
      }
      part.delivered_bytes = direction == busy_direction ? sample_bytes : sample_bytes / 4;
      part.traffic.add_request(10, {.neutral_price = 1, .is_paced = true});
    }
    for (const TimePoint end_time = now + duration; now < end_time; now += kSampleInterval) {
      grant = scheduler.record_measurement(measurement, recorded_backlog, now);
    }
  }

  // The link delivers what the grants release, at its rate and in order.
  void overload_link(Duration duration = 5s) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      const Duration delay = kSampleInterval * pending_bytes / kBytesPerSample;
      report_for(kSampleInterval, {delay, delay, delay, 0ms},
                 {pending_bytes, scheduler.has_window() ? kHeldBytes : 0});
      pending_bytes += scheduler.has_window() ? grant.bulk_bytes : kBytesPerSample;
      pending_bytes -= std::min(pending_bytes, kBytesPerSample);
    }
  }

  std::uint64_t sample_bytes = kBytesPerSample;
  std::uint64_t pending_bytes = 4'000'000;
  LinkDirection busy_direction = kEgress;
  LinkScheduler scheduler;
  LinkScheduler::Backlog recorded_backlog;
  LinkScheduler::Grant grant;
  TimePoint now{1h};
};

TEST_F(LinkSchedulerTest, DelayOfHalfOfThePeersSetsNoPrice) {
  report_for(2s, {0ms, 1ms, 500ms, 500ms}, {20 * kMiB, 0});
  EXPECT_EQ(scheduler.get_congestion(kEgress, now).price, 0);
  EXPECT_FALSE(scheduler.is_measuring(now));
}

TEST_F(LinkSchedulerTest, DelayOfTheOnlyPeerSetsNoPrice) {
  report_for(2s, {500ms}, {20 * kMiB, 0});
  EXPECT_EQ(scheduler.get_congestion(kEgress, now).price, 0);
}

TEST_F(LinkSchedulerTest, ShortBurstSetsNoPrice) {
  report_for(1s, {0ms, 0ms}, {});
  report_for(60ms, {20ms, 20ms}, {2 * kMiB, 0});
  report_for(100ms, {0ms, 0ms}, {});
  EXPECT_EQ(scheduler.get_congestion(kEgress, now).price, 0);
}

TEST_F(LinkSchedulerTest, LastingBacklogRemovesSpareSharesBeforeReservations) {
  overload_link(800ms);
  EXPECT_GE(scheduler.get_congestion(kEgress, now).price, 50);
  EXPECT_EQ(scheduler.get_congestion(kEgress, now).reservation_divisor, 1);

  overload_link();
  const LinkStatus status = scheduler.get_statuses(now)[to_integer(kEgress)];
  EXPECT_TRUE(status.is_saturated);
  EXPECT_GT(status.reservation_divisor, 2);
  EXPECT_NEAR(status.bytes_per_second, 100e6, 2e6);
}

TEST_F(LinkSchedulerTest, OnlyTheBusierDirectionGetsAPrice) {
  overload_link();
  EXPECT_EQ(scheduler.get_congestion(kIngress, now).price, 0);

  report_for(20s, {0ms, 0ms}, {});
  busy_direction = kIngress;
  report_for(1s, {0ms, 0ms}, {});
  report_for(3s, {80ms, 80ms}, {});
  EXPECT_GT(scheduler.get_congestion(kIngress, now).reservation_divisor, 2);
  EXPECT_EQ(scheduler.get_congestion(kEgress, now).price, 0);
}

TEST_F(LinkSchedulerTest, GrantsKeepTheQueueNearItsTarget) {
  overload_link();
  EXPECT_NEAR(static_cast<double>(pending_bytes), 1.5e6, 0.3e6);
  report_for(kSampleInterval, {15ms, 15ms}, {2 * pending_bytes, kHeldBytes});
  EXPECT_EQ(grant.bulk_bytes, 0);
}

TEST_F(LinkSchedulerTest, RemirroringKeepsItsShareOfAnOversubscribedLink) {
  EXPECT_EQ(scheduler.reserve_repair(kGiB, now), now);
  overload_link();
  const TimePoint first_time = scheduler.reserve_repair(800'000, now);
  EXPECT_NEAR(to_seconds(scheduler.reserve_repair(800'000, now) - first_time), 0.1, 0.005);
}

TEST_F(LinkSchedulerTest, LimitsEndAfterTheBacklog) {
  overload_link();
  report_for(3s, {0ms, 0ms}, {});
  EXPECT_EQ(scheduler.get_congestion(kEgress, now).reservation_divisor, 1);
  EXPECT_FALSE(scheduler.get_statuses(now)[to_integer(kEgress)].is_saturated);
  report_for(13s, {0ms, 0ms}, {});
  EXPECT_EQ(scheduler.get_congestion(kEgress, now).price, 0);
  EXPECT_FALSE(scheduler.has_window());
}

TEST_F(LinkSchedulerTest, PriceExpiresWithoutMeasurements) {
  overload_link();
  EXPECT_EQ(scheduler.get_congestion(kEgress, now + 6s).price, 0);
}

TEST_F(LinkSchedulerTest, DelayThatOutlastsTheHostsOwnDataIsNoQueue) {
  report_for(300ms, {40ms, 40ms}, {4 * kMiB, 0});
  EXPECT_EQ(scheduler.get_statuses(now)[to_integer(kEgress)].queue_delay, 40ms);
  report_for(500ms, {40ms, 40ms}, {kMiB, 0});
  EXPECT_EQ(scheduler.get_statuses(now)[to_integer(kEgress)].queue_delay, 40ms);
  sample_bytes /= 4;
  report_for(500ms, {40ms, 40ms}, {kMiB, 0});
  EXPECT_LT(scheduler.get_statuses(now)[to_integer(kEgress)].queue_delay, 1ms);
}

}  // namespace
}  // namespace twinblk::qos
