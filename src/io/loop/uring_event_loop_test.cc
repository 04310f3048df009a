#include "io/loop/uring_event_loop.h"

#include <gmock/gmock.h>

#include <thread>
#include <vector>

#include "io/loop/polling_policy.h"
#include "io/loop/reactor.h"
#include "io/loop/saturation_detector.h"
#include "io/test_fixture.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;
using UringEventLoopTest = LoopTest;

Future<> append_after(Future<> event, std::vector<int>& output, int value) {
  co_await event;
  output.push_back(value);
}

Future<> yield_forever(EventLoop& loop) {
  while (true) {
    co_await loop.yield();
  }
}

TEST_F(UringEventLoopTest, TimersExpireInDeadlineOrderAndNotEarly) {
  std::vector<int> order;
  const TimePoint start = loop->get_time();
  Future<> last = append_after(loop->sleep_until(start + 3ms), order, 4);
  Future<> first = append_after(loop->sleep_until(start - 1s), order, 1);
  Future<> second = append_after(loop->sleep_until(start + 1ms), order, 2);
  Future<> third = append_after(loop->sleep_until(start + 1ms), order, 3);
  Future<> cancelled = append_after(loop->sleep_until(start + 2ms), order, 0);
  Future<> infinite = append_after(loop->sleep_until(TimePoint::max()), order, 0);
  cancelled = {};
  wait_for(std::move(last));
  EXPECT_THAT(order, ::testing::ElementsAre(1, 2, 3, 4));
  EXPECT_GE(loop->get_time(), start + 3ms);
}

TEST_F(UringEventLoopTest, YieldResumesAfterReadyCoroutines) {
  std::vector<int> order;
  Promise<void> promise;
  Future<> yielded = append_after(loop->yield(), order, 2);
  Future<> ready = append_after(promise.get_future(), order, 1);
  promise.set_value();
  wait_for(std::move(yielded));
  EXPECT_THAT(order, ::testing::ElementsAre(1, 2));
}

TEST_F(UringEventLoopTest, YieldingCoroutineDoesNotStarveTimersOrStop) {
  const Future<> busy = yield_forever(*loop);
  wait_for(loop->sleep_for(1ms));
  loop->stop();
  loop->run();
}

TEST_F(UringEventLoopTest, BatchStartsAfterReadyCoroutinesAndBeforeYieldedAndBackgroundOnes) {
  std::vector<int> order;
  Promise<void> promise;
  Future<> background = append_after(loop->yield_to_requests(), order, 3);
  Future<> yielded = append_after(loop->yield(), order, 3);
  const Future<> batch = append_after(loop->wait_for_batch(), order, 2);
  const Future<> ready = append_after(promise.get_future(), order, 1);
  promise.set_value();
  wait_for(std::move(background));
  wait_for(std::move(yielded));
  EXPECT_THAT(order, ::testing::ElementsAre(1, 2, 3, 3));
}

Future<> write_forever(EventLoop& loop) {
  while (true) {
    loop.record_small_write();
    co_await loop.yield();
  }
}

// Reports work in each poll.
struct RecordingPoller final : Poller {
  explicit RecordingPoller(std::vector<int>& output) : order(output) {}
  bool poll_memory() override {
    order.push_back(0);
    return true;
  }
  bool enable_notifications() override { return false; }

  std::vector<int>& order;
};

TEST_F(UringEventLoopTest, ReadyWorkAndItsBatchPrecedeThePollers) {
  std::vector<int> order;
  RecordingPoller poller(order);
  loop->get_reactor()->get_pollers().add_poller(poller);
  Promise<void> promise;
  const Future<> ready = append_after(promise.get_future(), order, 1);
  promise.set_value();
  wait_for(append_after(loop->wait_for_batch(), order, 2));
  EXPECT_THAT(order, ::testing::ElementsAre(1, 2, 0));
}

TEST_F(UringEventLoopTest, ReadWaitsOnlyWhileSmallWritesAreServed) {
  EXPECT_TRUE(loop->yield_to_small_writes().is_ready());
  std::vector<int> order;
  loop->record_small_write();
  Future<> read = append_after(loop->yield_to_small_writes(), order, 2);
  const Future<> batch = append_after(loop->wait_for_batch(), order, 1);
  wait_for(std::move(read));
  EXPECT_THAT(order, ::testing::ElementsAre(1, 2));
  wait_for(loop->sleep_for(1ms));
  wait_for(loop->yield());
  EXPECT_TRUE(loop->yield_to_small_writes().is_ready());
}

TEST_F(UringEventLoopTest, ContinuousSmallWritesStarveNeitherReadsNorPollers) {
  std::vector<int> order;
  RecordingPoller poller(order);
  loop->get_reactor()->get_pollers().add_poller(poller);
  const Future<> writes = write_forever(*loop);
  Future<> read = loop->yield_to_small_writes();
  ASSERT_FALSE(read.is_ready());
  wait_for(std::move(read));
  EXPECT_FALSE(order.empty());
}

TEST_F(UringEventLoopTest, LoopThatIsNeverIdleRunsBackgroundSlicesInOrder) {
  std::vector<int> order;
  const Future<> busy = yield_forever(*loop);
  const Future<> first = append_after(loop->yield_to_requests(), order, 1);
  wait_for(append_after(loop->yield_to_requests(), order, 2));
  EXPECT_THAT(order, ::testing::ElementsAre(1, 2));
}

TEST_F(UringEventLoopTest, PostedFunctionsRunInOrderOnTheLoopThread) {
  int next_index = 0;
  const std::thread::id loop_thread = std::this_thread::get_id();
  const std::jthread poster([&] {
    for (int index = 0; index < 10000; ++index) {
      loop->post([&, index] {
        EXPECT_EQ(index, next_index++);
        EXPECT_EQ(std::this_thread::get_id(), loop_thread);
      });
    }
    loop->post([&] { loop->stop(); });
  });
  loop->run();
  EXPECT_EQ(next_index, 10000);
}

TEST_F(UringEventLoopTest, LoopCanBeDestroyedAsSoonAsAnotherThreadStopsIt) {
  const std::jthread stopper([pointer = loop.get()] { pointer->stop(); });
  loop->run();
  loop.reset();
}

TEST_F(UringEventLoopTest, FuturesMayOutliveTheLoop) {
  const Future<> timer = loop->sleep_for(1h);
  const Future<> yielded = loop->yield();
  loop->post([] { FAIL(); });
  loop.reset();
  EXPECT_FALSE(timer.is_ready());
}

PollingPolicy make_busy_policy(Duration max_poll_duration) {
  PollingPolicy policy(max_poll_duration);
  for (int index = 0; index < 100; ++index) {
    policy.record_idle_period(20us);
  }
  return policy;
}

constexpr TimePoint kStart{1h};

TEST(SaturationDetectorTest, RequiresABusyWindowWithMuchTimeInRequests) {
  SaturationDetector detector;
  TimePoint now;
  Duration total_busy_duration{};
  const auto run_window = [&](Duration request_duration, Duration background_duration) {
    detector.record_background_work(background_duration);
    total_busy_duration += request_duration + background_duration;
    detector.record_time(now += SaturationDetector::kWindow, total_busy_duration);
    return detector.is_saturated();
  };
  EXPECT_FALSE(run_window(50ms, 40ms));
  EXPECT_TRUE(run_window(50ms, 48ms));
  detector.record_time(now + 1ms, total_busy_duration);
  EXPECT_TRUE(detector.is_saturated());
  EXPECT_FALSE(run_window(10ms, 90ms));
  EXPECT_TRUE(run_window(30ms, 70ms));
  EXPECT_FALSE(run_window(0ms, 0ms));
}

TEST(PollingPolicyTest, BusyLoopPollsForABoundedTime) {
  EXPECT_TRUE(make_busy_policy(200us).should_poll(kStart, kStart + 199us));
  EXPECT_FALSE(make_busy_policy(200us).should_poll(kStart, kStart + 200us));
  EXPECT_FALSE(make_busy_policy(0us).should_poll(kStart, kStart));
}

TEST(PollingPolicyTest, HeartbeatsDoNotCausePolling) {
  PollingPolicy policy(200us);
  for (int index = 0; index < 100; ++index) {
    policy.record_idle_period(index % 2 == 0 ? 100ms : 50us);
    EXPECT_FALSE(policy.should_poll(kStart, kStart));
  }
}

// Each busy period has one iteration with `request_count` small requests.
void record_busy_periods(PollingPolicy& policy, int period_count, std::uint32_t request_count) {
  for (int index = 0; index < period_count; ++index) {
    policy.record_batch(request_count);
    policy.record_batch(0);
    policy.record_idle_period(20us);
  }
}

TEST(PollingPolicyTest, SustainedBatchesEndPollingUntilRequestsArriveSingly) {
  for (const std::uint32_t later_request_count : {0U, 1U, 2U}) {
    PollingPolicy policy = make_busy_policy(200us);
    record_busy_periods(policy, 100, 8);
    EXPECT_FALSE(policy.should_poll(kStart, kStart));
    record_busy_periods(policy, 100, later_request_count);
    EXPECT_TRUE(policy.should_poll(kStart, kStart)) << later_request_count;
  }
}

TEST(PollingPolicyTest, BatchesAfterAStallDoNotEndPolling) {
  PollingPolicy policy = make_busy_policy(200us);
  record_busy_periods(policy, 100, 1);
  record_busy_periods(policy, 3, 1000);
  EXPECT_TRUE(policy.should_poll(kStart, kStart));
}

TEST(PollingPolicyTest, RecurringLongYieldsSuspendPollingTemporarily) {
  PollingPolicy policy = make_busy_policy(200us);
  policy.record_yield(kStart, kStart + 3ms);
  EXPECT_TRUE(policy.should_poll(kStart + 3ms, kStart + 3ms));
  policy.record_yield(kStart + 4ms, kStart + 7ms);
  EXPECT_FALSE(policy.should_poll(kStart + 9ms, kStart + 9ms));
  policy.record_yield(kStart + 10ms, kStart + 13ms);
  EXPECT_FALSE(policy.should_poll(kStart + 30ms, kStart + 30ms));
  EXPECT_TRUE(policy.should_poll(kStart + 2s, kStart + 2s));
}

}  // namespace
}  // namespace twinblk
