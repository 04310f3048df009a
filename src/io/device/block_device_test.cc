// A FileDevice on a block device. It needs root.

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <fstream>

#include "io/device/file_device.h"
#include "io/file_descriptor.h"
#include "io/test_fixture.h"

namespace twinblk {
namespace {

// A loop device on tmpfs, which the kernel removes with its last descriptor.
class BlockDeviceTest : public LoopTest {
 protected:
  static constexpr std::uint64_t kSizeBytes = 4 * kMiB;

  void SetUp() override {
    const FileDescriptor control(open("/dev/loop-control", O_RDWR | O_CLOEXEC));
    if (!control.is_valid()) {
      GTEST_SKIP() << "cannot open /dev/loop-control";
    }
    ASSERT_EQ(ftruncate(backing_file.get(), kSizeBytes), 0);
    loop_config config{};
    config.fd = static_cast<std::uint32_t>(backing_file.get());
    config.info.lo_flags = LO_FLAGS_AUTOCLEAR;
    // Another process can take the free device first.
    int result = -1;
    for (int count = 0; count < 100 && result != 0; ++count) {
      name = fmt::format("loop{}", ioctl(control.get(), LOOP_CTL_GET_FREE));
      block_device = FileDescriptor(open(("/dev/" + name).c_str(), O_RDWR | O_CLOEXEC));
      result = ioctl(block_device.get(), LOOP_CONFIGURE, &config);
    }
    if (result != 0) {
      GTEST_SKIP() << "cannot configure " << name;
    }
  }

  // The kernel counts Write Zeroes as a write.
  std::uint64_t get_discarded_bytes() const {
    constexpr int kDiscardSectorsField = 14;
    std::ifstream statistics("/sys/block/" + name + "/stat");
    std::uint64_t sector_count = 0;
    for (int field = 0; field < kDiscardSectorsField; ++field) {
      statistics >> sector_count;
    }
    return sector_count * 512;
  }

  std::uint64_t get_allocated_bytes() const {
    struct stat file_status{};
    CHECK(fstat(backing_file.get(), &file_status) == 0);
    return static_cast<std::uint64_t>(file_status.st_blocks) * S_BLKSIZE;
  }

  FileDescriptor backing_file{open("/dev/shm", O_TMPFILE | O_RDWR | O_CLOEXEC, 0600)};
  FileDescriptor block_device;
  std::string name;
};

TEST_F(BlockDeviceTest, DiscardSendsTheDiscardCommandForExactlyTheRange) {
  const std::unique_ptr<Device> device =
      DeviceFile::open({.path = "/dev/" + name})->create_device(*loop, kMiB, 3 * kMiB);
  const Buffer data = make_random_buffer(kMiB, 1);
  ASSERT_TRUE(wait_for(device->write(0, {data, data, data}, Durability::kSynced)).is_ok());
  const std::uint64_t old_bytes = get_allocated_bytes();
  const std::uint64_t old_discarded_bytes = get_discarded_bytes();
  const Status status = wait_for(device->discard(kMiB, kMiB));
  ASSERT_TRUE(status.is_ok()) << status.get_message();
  EXPECT_TRUE(have_equal_bytes(*wait_for(device->read(0, kMiB)), data));
  EXPECT_TRUE(have_equal_bytes(*wait_for(device->read(2 * kMiB, kMiB)), data));
  EXPECT_EQ(get_allocated_bytes(), old_bytes - kMiB);
  EXPECT_EQ(get_discarded_bytes(), old_discarded_bytes + kMiB);
}

}  // namespace
}  // namespace twinblk
