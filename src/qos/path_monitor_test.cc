#include "qos/path_monitor.h"

#include <gtest/gtest.h>

#include "support/simulator/simulator.h"

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

class PathMonitorTest : public testing::Test {
 protected:
  // A pause of the loop is like a long iteration.
  void record_responses(Duration delay, Duration loop_delay) {
    for (int count = 0; count < 100; ++count) {
      loop.pause();
      monitor.record_delay(delay, loop.get_time());
      simulator.run_for(loop_delay);
      loop.resume();
      simulator.run_for(20ms);
    }
  }

  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  PathMonitor monitor{loop};
};

TEST_F(PathMonitorTest, DelayBesideAnIdleThreadIsAQueueOnThePathUntilItEnds) {
  record_responses(10ms, /*loop_delay=*/0ms);
  EXPECT_TRUE(monitor.is_queued(loop.get_time()));
  EXPECT_TRUE(monitor.is_delayed(loop.get_time()));
  record_responses(0ms, /*loop_delay=*/0ms);
  record_responses(0ms, /*loop_delay=*/0ms);
  EXPECT_FALSE(monitor.is_queued(loop.get_time()));
  EXPECT_FALSE(monitor.is_delayed(loop.get_time()));
}

TEST_F(PathMonitorTest, DelayThatTheLoopExplainsIsAQueueInTheThread) {
  record_responses(10ms, /*loop_delay=*/4ms);
  EXPECT_FALSE(monitor.is_queued(loop.get_time()));
  EXPECT_TRUE(monitor.is_delayed(loop.get_time()));
}

}  // namespace
}  // namespace twinblk::qos
