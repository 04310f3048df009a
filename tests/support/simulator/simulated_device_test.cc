#include "support/simulator/simulated_device.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace twinblk {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class SimulatedDeviceTest : public testing::Test {
 protected:
  Future<Status> start_write(int value, Durability durability) {
    Buffer block = Buffer::allocate(kBlockSize);
    std::ranges::fill(block.get_mutable_bytes(), static_cast<std::byte>(value));
    return device.write(0, {block}, durability);
  }

  Status write_block(int value, Durability durability) {
    return simulator.run_until_ready(start_write(value, durability));
  }

  // Returns the distinct byte values of a range.
  std::set<int> get_values(std::uint64_t offset = 0, std::uint64_t size_bytes = kBlockSize) {
    std::set<int> values;
    const Buffer contents = device.get_contents(offset, size_bytes);
    for (const std::byte value : contents.get_bytes()) {
      values.insert(static_cast<int>(value));
    }
    return values;
  }

  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  SimulatedDevice device{loop, kTiB};
};

TEST_F(SimulatedDeviceTest, PowerLossKeepsDropsAndTearsUnsyncedBlockAtSectorBoundaries) {
  std::set<std::set<int>> outcomes;
  for (int trial = 0; trial < 100; ++trial) {
    ASSERT_TRUE(write_block(1, Durability::kSynced).is_ok());
    ASSERT_TRUE(write_block(2, Durability::kVolatile).is_ok());
    device.crash(CrashMode::kPowerLoss);
    outcomes.insert(get_values());
    for (std::uint64_t offset = 0; offset < kBlockSize; offset += kSectorSize) {
      ASSERT_EQ(get_values(offset, kSectorSize).size(), 1);
    }
  }
  EXPECT_EQ(outcomes, (std::set<std::set<int>>{{1}, {2}, {1, 2}}));
}

TEST_F(SimulatedDeviceTest, SyncCoversOnlyWritesCompletedBeforeIt) {
  ASSERT_TRUE(write_block(1, Durability::kVolatile).is_ok());
  device.get_options() = {.min_latency = 1s, .max_latency = 1s};
  Future<Status> sync = device.sync();
  device.get_options() = {};
  ASSERT_TRUE(write_block(2, Durability::kVolatile).is_ok());
  ASSERT_TRUE(simulator.run_until_ready(sync).is_ok());
  device.crash(CrashMode::kDiscardUnsyncedWrites);
  EXPECT_THAT(get_values(), ElementsAre(1));
}

TEST_F(SimulatedDeviceTest, ProcessKillMayLandWriteWithoutMakingItDurable) {
  std::set<std::set<int>> outcomes;
  for (int trial = 0; trial < 100; ++trial) {
    Future<Status> write = start_write(1, Durability::kSynced);
    device.crash(CrashMode::kProcessKill);
    simulator.run_for(1s);
    ASSERT_FALSE(write.is_ready());
    outcomes.insert(get_values());
    device.crash(CrashMode::kDiscardUnsyncedWrites);
    ASSERT_THAT(get_values(), ElementsAre(0));
  }
  EXPECT_EQ(outcomes.size(), 3);
}

TEST_F(SimulatedDeviceTest, FailedWriteFailsLaterWritesAndSyncsUntilRestart) {
  device.get_options().write_error_probability = 1;
  EXPECT_EQ(write_block(1, Durability::kSynced).get_code(), ErrorCode::kIoError);
  device.get_options() = {};
  EXPECT_EQ(write_block(1, Durability::kSynced).get_code(), ErrorCode::kIoError);
  EXPECT_EQ(simulator.run_until_ready(device.sync()).get_code(), ErrorCode::kIoError);
  device.crash(CrashMode::kProcessKill);
  EXPECT_TRUE(write_block(1, Durability::kSynced).is_ok());
}

TEST_F(SimulatedDeviceTest, CorruptionChangesOnlyItsRangeAndNoSnapshot) {
  ASSERT_TRUE(write_block(1, Durability::kSynced).is_ok());
  const SimulatedDevice::Snapshot snapshot = device.take_snapshot();
  device.corrupt_bytes(100, 2);
  EXPECT_FALSE(get_values(100, 2).contains(1));
  EXPECT_THAT(get_values(102, kBlockSize - 102), ElementsAre(1));
  device.restore_snapshot(snapshot);
  EXPECT_THAT(get_values(), ElementsAre(1));
  device.wipe_contents();
  EXPECT_THAT(get_values(), ElementsAre(0));
}

TEST_F(SimulatedDeviceTest, WriteLandsDuringPauseButCompletesAfterIt) {
  Future<Status> write = start_write(1, Durability::kSynced);
  loop.pause();
  simulator.run_for(1s);
  EXPECT_FALSE(write.is_ready());
  EXPECT_THAT(get_values(), ElementsAre(1));
  loop.resume();
  EXPECT_TRUE(simulator.run_until_ready(write).is_ok());
}

}  // namespace
}  // namespace twinblk
