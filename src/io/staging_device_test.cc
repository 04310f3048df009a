#include "io/staging_device.h"

#include <vector>

#include "io/file_device.h"
#include "io/test_fixture.h"

namespace twinblk {
namespace {

using StagingDeviceTest = LoopTest;

TEST_F(StagingDeviceTest, ConcurrentWritesKeepTheirDataWhileStagingMemoryIsFullOrReused) {
  constexpr std::uint64_t kWriteCount = 48;
  constexpr std::uint64_t kSizeBytes = kWriteCount * kMiB;
  const TemporaryDirectory tmpfs("/dev/shm");
  const DeviceFile file =
      *DeviceFile::open({.path = tmpfs.get_path() / "device", .size_bytes = kSizeBytes});
  StagingDevice device(*loop, file.create_device(*loop, 0, kSizeBytes));
  std::vector<Buffer> buffers;
  std::vector<Future<Status>> writes;
  for (std::uint32_t index = 0; index < kWriteCount; ++index) {
    const Buffer& data =
        buffers.emplace_back(make_random_buffer((1 + index * 83 % 256) * kBlockSize, index));
    const BufferList parts{data.get_slice(0, 100), data.get_slice(100, data.get_size() - 100)};
    writes.push_back(device.write(index * kMiB, parts, Durability::kSynced));
    if (index > kWriteCount / 2) {
      wait_for(loop->yield());
    }
  }
  for (std::uint32_t index = 0; index < kWriteCount; ++index) {
    ASSERT_TRUE(wait_for(std::move(writes[index])).is_ok());
    const Result<Buffer> contents = wait_for(device.read(index * kMiB, buffers[index].get_size()));
    EXPECT_TRUE(have_equal_bytes(*contents, buffers[index])) << "index=" << index;
  }
}

}  // namespace
}  // namespace twinblk
