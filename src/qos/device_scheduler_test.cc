#include "qos/device_scheduler.h"

#include <gtest/gtest.h>

#include "support/simulator/simulated_device.h"

namespace twinblk::qos {
namespace {

using namespace std::chrono_literals;

class DeviceSchedulerTest : public ::testing::Test {
 protected:
  // The thread is busy for 30 ms after each 200 reads, as it is after a commit round.
  Future<> read_with_thread_stalls(int read_count) {
    for (int index = 0; index < read_count; ++index) {
      Future<Result<Buffer>> read = scheduler_.read(0, kBlockSize);
      loop_.get_process().charge_cpu_time(index % 200 == 0 ? 30ms : 0ms);
      co_await wait_for_any(read);
    }
  }

  Simulator simulator_;
  SimulatedEventLoop loop_{simulator_};
  SimulatedDevice device_{loop_, kMiB, {.min_latency = 100us, .max_latency = 100us}};
  DeviceScheduler scheduler_{loop_, device_};
};

TEST_F(DeviceSchedulerTest, PeriodicStallsOfTheThreadAreNoQuota) {
  loop_.get_process().set_cpu_model({});
  simulator_.run_until_ready(read_with_thread_stalls(20 * 200));
  EXPECT_LT(simulator_.get_elapsed_time(), 20 * 52ms);
}

}  // namespace
}  // namespace twinblk::qos
