#include "manager/store/shared_barrier.h"

#include <gtest/gtest.h>

#include "support/simulator/simulated_metadata_store.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

class SharedBarrierTest : public testing::Test {
 protected:
  static constexpr Duration kBarrierDuration = 40ms;

  SharedBarrierTest() { std::ignore = simulator.run_until_ready(barrier.request_barrier()); }

  Future<> check_barrier() {
    const Revision min_revision = server.get_revision();
    const TimePoint start_time = loop.get_time();
    const Result<Revision> revision = co_await barrier.request_barrier();
    EXPECT_GE(*revision, min_revision);
    max_duration = std::max(max_duration, loop.get_time() - start_time);
  }

  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  // A barrier takes its revision at once, so every earlier one lacks the latest commit.
  SimulatedMetadataServer server{
      simulator, {.min_latency = 0ms, .max_latency = 0ms, .commit_latency = kBarrierDuration}};
  SimulatedMetadataStore store{server, loop};
  SharedBarrier barrier{loop, store};
  Duration max_duration{};
  TaskSet checks;
};

TEST_F(SharedBarrierTest, EachCallerGetsALaterBarrierAndFewOverlap) {
  constexpr int kCallCount = 1000;
  for (int index = 0; index < kCallCount; ++index) {
    ASSERT_TRUE(server.commit({.mutations = {{"key", "value"}}}).is_ok());
    checks.add_task(check_barrier());
    simulator.run_for(1ms);
  }
  ASSERT_TRUE(simulator.run_until([this] { return checks.is_empty(); }));
  EXPECT_LT(max_duration, kBarrierDuration * 1.3);
  EXPECT_LE(server.get_counters().barrier_count,
            SharedBarrier::kMaxRunningCount * (kCallCount * 1ms / kBarrierDuration + 2));
}

TEST_F(SharedBarrierTest, OutageFailsEveryCaller) {
  server.set_available(false);
  std::vector<Future<Result<Revision>>> barriers;
  for (int index = 0; index < 2 * SharedBarrier::kMaxRunningCount; ++index) {
    barriers.push_back(barrier.request_barrier());
    simulator.run_for(kBarrierDuration);
  }
  for (Future<Result<Revision>>& revision : barriers) {
    EXPECT_EQ(simulator.run_until_ready(revision).get_status().get_code(), ErrorCode::kTimeout);
  }
}

}  // namespace
}  // namespace twinblk
