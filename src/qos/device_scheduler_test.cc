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

  Future<> read_at_floor() {
    while (true) {
      const TimePoint deadline = scheduler_.admit_request(1, {.neutral_price = 1});
      Future<Result<Buffer>> read = scheduler_.read_by(deadline, 0, kBlockSize);
      co_await wait_for_any(read);
    }
  }

  Simulator simulator_;
  SimulatedEventLoop loop_{simulator_};
  SimulatedDevice device_{loop_, kMiB, {.min_latency = 100us, .max_latency = 100us}};
  DeviceScheduler scheduler_{loop_, device_};
};

TEST_F(DeviceSchedulerTest, CheckpointTakesOnlyItsShareOfASlowDeviceWithoutSpareCapacity) {
  device_.get_options().service_time = 1ms;
  TaskSet readers;
  for (int index = 0; index < 64; ++index) {
    readers.add_task(read_at_floor());
  }
  simulator_.run_for(1s);
  const Buffer page = Buffer::allocate_zeroed(kBlockSize);
  std::vector<Future<Status>> writes(500);
  std::ranges::generate(writes, [&] { return scheduler_.write(0, {page}, Durability::kVolatile); });
  simulator_.run_for(2s);
  EXPECT_NEAR(static_cast<double>(std::ranges::count_if(writes, &Future<Status>::is_ready)), 100,
              15);
}

TEST_F(DeviceSchedulerTest, FullUrgencyStartsThePacedCheckpointWrites) {
  device_.get_options().service_time = 1ms;
  const Buffer page = Buffer::allocate_zeroed(kBlockSize);
  std::vector<Future<Status>> writes(64);
  {
    TaskSet readers;
    for (int index = 0; index < 64; ++index) {
      readers.add_task(read_at_floor());
    }
    simulator_.run_for(1s);
    std::ranges::generate(writes,
                          [&] { return scheduler_.write(0, {page}, Durability::kVolatile); });
  }
  scheduler_.set_metadata_urgency(1);
  simulator_.run_for(200ms);
  EXPECT_EQ(std::ranges::count_if(writes, &Future<Status>::is_ready), 64);
}

TEST_F(DeviceSchedulerTest, PeriodicStallsOfTheThreadAreNoQuota) {
  loop_.get_process().set_cpu_model({});
  simulator_.run_until_ready(read_with_thread_stalls(20 * 200));
  EXPECT_LT(simulator_.get_elapsed_time(), 20 * 52ms);
}

}  // namespace
}  // namespace twinblk::qos
