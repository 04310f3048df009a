#include "support/simulator/simulator.h"

#include <gtest/gtest.h>

#include <optional>

namespace twinblk {
namespace {

using namespace std::chrono_literals;

TEST(SimulatorTest, RunUntilReturnsFalseAtTimeout) {
  Simulator simulator;
  EXPECT_FALSE(simulator.run_until([] { return false; }, 3s));
  EXPECT_EQ(simulator.get_elapsed_time(), 3s);
}

TEST(SimulatorTest, TimerFollowsDriftingClockAndNeverFiresEarly) {
  for (const std::int64_t drift_ppm : {-10'000, -1, 0, 777, 10'000}) {
    Simulator simulator;
    SimulatedEventLoop loop(simulator, "process", {.offset = 5h, .drift_ppm = drift_ppm});
    for (int index = 0; index < 1000; ++index) {
      const TimePoint deadline =
          loop.get_time() + simulator.get_random().generate_duration(1ns, 1s);
      simulator.run_until_ready(loop.sleep_until(deadline));
      ASSERT_GE(loop.get_time(), deadline);
      ASSERT_LE(loop.get_time(), deadline + 1ns);
    }
    const double rate = static_cast<double>((loop.get_time().time_since_epoch() - 5h).count()) /
                        static_cast<double>(simulator.get_elapsed_time().count());
    EXPECT_NEAR(rate, 1 + static_cast<double>(drift_ppm) / 1e6, 1e-9);
  }
}

TEST(SimulatorTest, PauseHoldsTimersWhileClockAdvances) {
  Simulator simulator;
  SimulatedEventLoop loop(simulator);
  const TimePoint start_time = loop.get_time();
  Future<> timer = loop.sleep_for(1ms);
  loop.pause();
  simulator.run_for(2s);
  EXPECT_FALSE(timer.is_ready());
  loop.resume();
  simulator.run_until_ready(timer);
  EXPECT_EQ(loop.get_time() - start_time, 2s);
}

TEST(SimulatorTest, DestroyedLoopFiresNoTimer) {
  Simulator simulator;
  std::optional<SimulatedEventLoop> loop(std::in_place, simulator);
  Future<> timer = loop->sleep_for(1ms);
  loop.reset();
  simulator.run_for(1s);
  EXPECT_FALSE(timer.is_ready());
}

TEST(SimulatorTest, TimerAtMaximumTimePointDoesNotOverflow) {
  Simulator simulator;
  SimulatedEventLoop loop(simulator);
  Future<> timer = loop.sleep_until(TimePoint::max());
  simulator.run_for(24h);
  EXPECT_FALSE(timer.is_ready());
}

}  // namespace
}  // namespace twinblk
