#include "io/device/emulated_drive.h"

#include <gtest/gtest.h>

#include "io/device/file_device.h"
#include "io/test_fixture.h"

namespace twinblk::file_device_internal {
namespace {

using namespace std::chrono_literals;

TEST(DriveModelTest, SmallOperationsTakeTheirLatency) {
  DriveModel model;
  const TimePoint start_time(1h);
  EXPECT_EQ(model.add_operation(OperationKind::kWrite, kBlockSize, start_time), start_time + 15us);
  EXPECT_EQ(model.add_operation(OperationKind::kRead, kBlockSize, start_time), start_time + 80us);
}

class EmulatedDriveTest : public LoopTest {
 protected:
  static constexpr std::uint64_t kShardBytes = 32 * kMiB;

  TemporaryDirectory device_directory{"/dev/shm"};
  DeviceFile file =
      *DeviceFile::open({.path = device_directory.get_path() / "device",
                         .size_bytes = 2 * kShardBytes,
                         .should_map_tmpfs = true,
                         .emulated_drive_cpus = {static_cast<std::uint32_t>(sched_getcpu())}});
};

TEST_F(EmulatedDriveTest, ShardsShareTheBandwidthAndKeepMoreWritesThanAQueueHolds) {
  const std::array devices{file.create_device(*loop, 0, kShardBytes),
                           file.create_device(*loop, kShardBytes, kShardBytes)};
  const std::array data{make_random_buffer(kShardBytes, 1), make_random_buffer(kShardBytes, 2)};
  constexpr std::uint64_t kWriteBytes = 16 * kKiB;
  const TimePoint start_time = read_boot_clock();
  std::vector<Future<Status>> writes;
  for (std::uint64_t offset = 0; offset < kShardBytes; offset += kWriteBytes) {
    for (std::size_t index = 0; index < devices.size(); ++index) {
      writes.push_back(devices[index]->write(offset, {data[index].get_slice(offset, kWriteBytes)},
                                             Durability::kSynced));
    }
  }
  for (Future<Status>& write : writes) {
    ASSERT_TRUE(wait_for(std::move(write)).is_ok());
  }
  // 48 MiB exceed the buffer, and drain at 2,700 MB/s.
  EXPECT_GT(read_boot_clock() - start_time, 18ms);
  for (std::size_t index = 0; index < devices.size(); ++index) {
    EXPECT_TRUE(wait_for(devices[index]->sync()).is_ok());
    EXPECT_TRUE(have_equal_bytes(*wait_for(devices[index]->read(0, kShardBytes)), data[index]));
  }
}

TEST_F(EmulatedDriveTest, ReadCompletesNoEarlierThanItsLatency) {
  const std::unique_ptr<Device> device = file.create_device(*loop, 0, kShardBytes);
  for (int read_count = 0; read_count < 10; ++read_count) {
    const TimePoint start_time = read_boot_clock();
    ASSERT_TRUE(wait_for(device->read(0, kBlockSize)).is_ok());
    EXPECT_GT(read_boot_clock() - start_time, 84us);
  }
}

}  // namespace
}  // namespace twinblk::file_device_internal
