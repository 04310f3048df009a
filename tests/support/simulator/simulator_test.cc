#include "support/simulator/simulator.h"

#include <gtest/gtest.h>

#include <optional>
#include <set>
#include <vector>

#include "support/simulator/simulated_device.h"
#include "support/simulator/simulated_network.h"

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

TEST(SimulatorTest, RandomStreamsDifferBySeedNameAndRepetition) {
  std::set<std::uint64_t> values;
  for (const std::uint64_t seed : {1U, 2U}) {
    Simulator simulator(seed);
    values.insert(simulator.create_random_stream({"a", "b"}).generate());
    values.insert(simulator.create_random_stream({"a", "b"}).generate());
    values.insert(simulator.create_random_stream({"b", "a"}).generate());
    values.insert(simulator.create_random_stream({"ab"}).generate());
  }
  EXPECT_EQ(values.size(), 8);
}

// Returns the latencies of one client's device and connection, beside another client's operations.
std::vector<Duration> measure_latencies(int other_operation_count) {
  Simulator simulator;
  SimulatedFabric fabric(simulator, {.rechunk_probability = 0});
  SimulatedEventLoop loop(simulator);
  SimulatedNetwork server(fabric, loop, {.name = "server"});
  SimulatedNetwork client(fabric, loop, {.name = "client"});
  SimulatedDevice device(loop, kMiB);
  SimulatedDevice other_device(loop, kMiB);
  const std::unique_ptr<Listener> listener = *server.listen("server:1");
  const auto sender = *simulator.run_until_ready(client.connect({"server", "server:1"}));
  const auto receiver = simulator.run_until_ready(listener->accept());
  const auto other_sender = *simulator.run_until_ready(client.connect({"server", "server:1"}));
  std::vector<Duration> latencies;
  for (int index = 0; index < 10; ++index) {
    for (int count = 0; count < other_operation_count; ++count) {
      other_sender->send(Buffer::allocate_zeroed(1));
      EXPECT_TRUE(simulator.run_until_ready(other_device.sync()).is_ok());
      loop.generate_random();
    }
    const Duration start_time = simulator.get_elapsed_time();
    EXPECT_TRUE(simulator.run_until_ready(device.sync()).is_ok());
    sender->send(Buffer::allocate_zeroed(1));
    EXPECT_TRUE(simulator.run_until_ready(receiver->receive()).is_ok());
    latencies.push_back(simulator.get_elapsed_time() - start_time);
  }
  return latencies;
}

TEST(SimulatorTest, OperationsOfOtherDevicesAndConnectionsChangeNoLatency) {
  const std::vector<Duration> latencies = measure_latencies(/*other_operation_count=*/0);
  EXPECT_NE(latencies[0], latencies[1]);
  EXPECT_EQ(measure_latencies(/*other_operation_count=*/3), latencies);
}

}  // namespace
}  // namespace twinblk
