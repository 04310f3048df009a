#include "io/device/file_device.h"

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <vector>

#include "io/device/file_device_transfer.h"
#include "io/test_fixture.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kFileSize = 16 * kMiB;

// The parameter is the parent directory of the file.
class FileDeviceTest : public LoopTest, public ::testing::WithParamInterface<std::string> {
 protected:
  std::unique_ptr<Device> open_device() {
    return DeviceFile::open(options)->create_device(*loop, 0, kFileSize);
  }

  bool has_contents(Device& device, std::uint64_t offset, const Buffer& expected) {
    return have_equal_bytes(*wait_for(device.read(offset, expected.get_size())), expected);
  }

  std::uint64_t get_allocated_bytes() const {
    struct stat file_status{};
    CHECK(stat(options.path.c_str(), &file_status) == 0);
    return static_cast<std::uint64_t>(file_status.st_blocks) * 512;
  }

  TemporaryDirectory device_directory{GetParam()};
  DeviceFileOptions options{
      .path = device_directory.get_path() / "device", .size_bytes = kFileSize, .lock_timeout = {}};
};

INSTANTIATE_TEST_SUITE_P(Media, FileDeviceTest, ::testing::Values(::testing::TempDir(), "/dev/shm"),
                         [](const auto& test) { return test.index == 0 ? "Disk" : "Tmpfs"; });

TEST_P(FileDeviceTest, NewFileIsAllocatedAndZeroedDespiteAnInterruptedCreation) {
  std::ofstream(options.path.string() + ".twinblk.tmp") << "partial";
  EXPECT_TRUE(has_contents(*open_device(), 0, Buffer::allocate_zeroed(kFileSize)));
  EXPECT_GE(get_allocated_bytes(), kFileSize);
  EXPECT_FALSE(std::filesystem::exists(options.path.string() + ".twinblk.tmp"));
}

TEST(TransferTest, RepeatedRefusalsDelayTheNextSubmission) {
  using namespace std::chrono_literals;
  file_device_internal::Transfer transfer(file_device_internal::OperationKind::kRead, 0,
                                          {Buffer::allocate(2 * kBlockSize)}, 0, SIZE_MAX);
  ASSERT_FALSE(transfer.advance(-EAGAIN));
  EXPECT_EQ(transfer.get_retry_delay(), Duration());
  for (int count = 0; count < 100; ++count) {
    ASSERT_FALSE(transfer.advance(-ECANCELED));
    ASSERT_GE(transfer.get_retry_delay(), 100us);
    ASSERT_LT(transfer.get_retry_delay(), 20ms);
  }
  ASSERT_FALSE(transfer.advance(kBlockSize));
  EXPECT_EQ(transfer.get_retry_delay(), Duration());
}

TEST_P(FileDeviceTest, SparseFileIsNotAllocated) {
  options.allocation = FileAllocation::kSparse;
  EXPECT_TRUE(has_contents(*open_device(), 0, Buffer::allocate_zeroed(kFileSize)));
  EXPECT_LT(get_allocated_bytes(), kMiB);
}

TEST_P(FileDeviceTest, MappedAndUnmappedDevicesSeeEachOthersWrites) {
  const Buffer first = make_random_buffer(kMiB, 1);
  const Buffer second = make_random_buffer(kMiB, 2);
  ASSERT_TRUE(wait_for(open_device()->write(0, {first}, Durability::kSynced)).is_ok());
  options.should_map_tmpfs = true;
  EXPECT_TRUE(has_contents(*open_device(), 0, first));
  const BufferList parts{second.get_slice(0, 512), second.get_slice(512, kMiB - 512)};
  ASSERT_TRUE(wait_for(open_device()->write(kMiB, parts, Durability::kSynced)).is_ok());
  options.should_map_tmpfs = false;
  EXPECT_TRUE(has_contents(*open_device(), kMiB, second));
}

TEST_P(FileDeviceTest, MappedFileOfAnySizeIsAllocatedAndKeepsVolatileWrites) {
  options.should_map_tmpfs = true;
  options.size_bytes = kFileSize + kBlockSize;
  const Buffer data = make_random_buffer(2 * kBlockSize, 1);
  const std::uint64_t offset = options.size_bytes - data.get_size();
  for (const bool is_new : {true, false}) {
    const std::unique_ptr<Device> device =
        DeviceFile::open(options)->create_device(*loop, 0, options.size_bytes);
    EXPECT_GE(get_allocated_bytes(), options.size_bytes);
    EXPECT_TRUE(has_contents(*device, 0, Buffer::allocate_zeroed(offset)));
    if (is_new) {
      ASSERT_TRUE(wait_for(device->write(offset, {data}, Durability::kVolatile)).is_ok());
    }
    EXPECT_TRUE(has_contents(*device, offset, data));
  }
}

TEST_P(FileDeviceTest, ReadOfTruncatedMappedFileFailsWithoutSignal) {
  options.should_map_tmpfs = true;
  const std::unique_ptr<Device> device = open_device();
  std::filesystem::resize_file(options.path, 0);
  EXPECT_EQ(wait_for(device->read(0, kBlockSize)).get_status().get_code(), ErrorCode::kIoError);
}

TEST_F(LoopTest, SyncedWriteToTruncatedMappingFailsTheDevice) {
  const TemporaryDirectory parent("/dev/shm");
  const DeviceFileOptions options{
      .path = parent.get_path() / "device", .size_bytes = kFileSize, .should_map_tmpfs = true};
  const std::unique_ptr<Device> device =
      DeviceFile::open(options)->create_device(*loop, 0, kFileSize);
  std::filesystem::resize_file(options.path, kMiB);
  const Buffer block = make_random_buffer(kBlockSize, 1);
  for (const std::uint64_t offset : {kMiB, std::uint64_t{0}}) {
    EXPECT_EQ(wait_for(device->write(offset, {block}, Durability::kSynced)).get_code(),
              ErrorCode::kIoError);
  }
}

// A store does not fault below the new end, or in a huge page that the kernel could not split.
TEST_F(LoopTest, TruncationFailsDurableWritesWhoseStoresDoNotFault) {
  const TemporaryDirectory parent("/dev/shm");
  for (const std::uint64_t size_bytes : {std::uint64_t{0}, kBlockSize, 512 * kKiB}) {
    const DeviceFileOptions options{.path = parent.get_path() / std::to_string(size_bytes),
                                    .size_bytes = kFileSize,
                                    .should_map_tmpfs = true};
    const std::unique_ptr<Device> device =
        DeviceFile::open(options)->create_device(*loop, 0, kFileSize);
    std::filesystem::resize_file(options.path, kMiB);
    const Status status =
        wait_for(size_bytes == 0
                     ? device->sync()
                     : device->write(0, {make_random_buffer(size_bytes, 1)}, Durability::kSynced));
    EXPECT_EQ(status.get_code(), ErrorCode::kIoError) << "size_bytes=" << size_bytes;
  }
}

// A file system may block the thread that starts an operation.
TEST_P(FileDeviceTest, LoopThreadStartsNoDiskOperation) {
  const std::unique_ptr<Device> device = open_device();
  const auto count_thread_sectors = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_inblock + usage.ru_oublock;
  };
  const Buffer data = make_random_buffer(64 * kKiB, 1);
  const auto old_sector_count = count_thread_sectors();
  for (std::uint64_t offset = 0; offset < kFileSize; offset += data.get_size()) {
    ASSERT_TRUE(wait_for(device->write(offset, {data}, Durability::kVolatile)).is_ok());
    ASSERT_TRUE(has_contents(*device, offset, data));
  }
  // Page faults of the program also count.
  EXPECT_LT((count_thread_sectors() - old_sector_count) * 512, kFileSize);
}

TEST_P(FileDeviceTest, ExistingFileKeepsItsSizeAndContents) {
  const Buffer data = make_random_buffer(kMiB, 1);
  ASSERT_TRUE(wait_for(open_device()->write(kMiB, {data}, Durability::kSynced)).is_ok());
  options.size_bytes = 2 * kFileSize;
  EXPECT_EQ(DeviceFile::open(options)->get_size_bytes(), kFileSize);
  EXPECT_TRUE(has_contents(*open_device(), kMiB, data));
}

TEST_P(FileDeviceTest, SecondOpenFailsUntilTheDeviceIsDestroyed) {
  std::unique_ptr<Device> device = open_device();
  const Status status = DeviceFile::open(options).get_status();
  EXPECT_EQ(status.get_code(), ErrorCode::kFailedPrecondition);
  EXPECT_THAT(status.get_message(), ::testing::HasSubstr("is in use"));
  device.reset();
  EXPECT_TRUE(DeviceFile::open(options).is_ok());
}

TEST_P(FileDeviceTest, InvalidOptionsAreRejectedWithoutLeavingAFile) {
  options.size_bytes = 0;
  EXPECT_EQ(DeviceFile::open(options).get_status().get_code(), ErrorCode::kNotFound);
  options.size_bytes = 1000;
  EXPECT_EQ(DeviceFile::open(options).get_status().get_code(), ErrorCode::kInvalidArgument);
  options.size_bytes = std::uint64_t{1} << 63;
  EXPECT_FALSE(DeviceFile::open(options).is_ok());
  EXPECT_TRUE(std::filesystem::is_empty(device_directory.get_path()));
}

TEST_P(FileDeviceTest, RangesAreOffsetAndBounded) {
  const DeviceFile file = *DeviceFile::open(options);
  const std::unique_ptr<Device> range = file.create_device(*loop, kMiB, kMiB);
  const Buffer block = make_random_buffer(kBlockSize, 2);
  ASSERT_TRUE(wait_for(range->write(0, {block}, Durability::kVolatile)).is_ok());
  EXPECT_TRUE(has_contents(*file.create_device(*loop, 0, kFileSize), kMiB, block));
  EXPECT_FALSE(wait_for(range->write(kMiB, {block}, Durability::kVolatile)).is_ok());
  EXPECT_FALSE(wait_for(range->read(512, kBlockSize)).is_ok());
  EXPECT_TRUE(wait_for(range->read(kMiB, 0))->is_empty());
  EXPECT_TRUE(wait_for(range->write(kMiB, {}, Durability::kSynced)).is_ok());
  EXPECT_TRUE(wait_for(range->sync()).is_ok());
}

TEST_P(FileDeviceTest, UnalignedAndLongBufferListsAreWritten) {
  const std::unique_ptr<Device> device = open_device();
  const Buffer data = make_random_buffer(3000 * kBlockSize, 3);
  BufferList blocks;
  for (std::size_t offset = 0; offset < data.get_size(); offset += kBlockSize) {
    blocks.push_back(data.get_slice(offset, kBlockSize));
  }
  for (const BufferList& list :
       {BufferList{data.get_slice(1, kBlockSize)},
        BufferList{data.get_slice(0, 100), Buffer(), data.get_slice(7, kBlockSize - 100)},
        blocks}) {
    ASSERT_TRUE(wait_for(device->write(kBlockSize, list, Durability::kSynced)).is_ok());
    EXPECT_TRUE(has_contents(*device, kBlockSize, concatenate_buffers(list)));
  }
}

TEST_P(FileDeviceTest, MoreOperationsThanRingEntriesComplete) {
  const std::unique_ptr<Device> device = open_device();
  const Buffer data = make_random_buffer(kFileSize, 4);
  std::vector<Future<Status>> writes;
  for (std::size_t offset = 0; offset < kFileSize; offset += kBlockSize) {
    writes.push_back(
        device->write(offset, {data.get_slice(offset, kBlockSize)}, Durability::kVolatile));
  }
  for (Future<Status>& write : writes) {
    ASSERT_TRUE(wait_for(std::move(write)).is_ok());
  }
  EXPECT_TRUE(has_contents(*device, 0, data));
}

TEST_P(FileDeviceTest, OperationsFinishWhenTheirFutureLoopAndDeviceAreDestroyed) {
  std::unique_ptr<Device> device = open_device();
  static_cast<void>(device->write(0, {make_random_buffer(kMiB, 5)}, Durability::kSynced));
  static_cast<void>(device->read(kMiB, kMiB));
  wait_for(loop->yield());
  const Future<Status> outstanding = device->sync();
  loop.reset();
  device.reset();
  loop = *UringEventLoop::create();
  EXPECT_TRUE(has_contents(*open_device(), 0, make_random_buffer(kMiB, 5)));
}

TEST_P(FileDeviceTest, FailedWriteFailsLaterWritesAndSyncsOfEveryRange) {
  const DeviceFile file = *DeviceFile::open(options);
  const std::unique_ptr<Device> low = file.create_device(*loop, 0, kMiB);
  const std::unique_ptr<Device> high = file.create_device(*loop, 8 * kMiB, kMiB);
  const Buffer block = make_random_buffer(kBlockSize, 6);

  // The kernel rejects a write beyond RLIMIT_FSIZE.
  rlimit original{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original), 0);
  const rlimit reduced{.rlim_cur = 8 * kMiB, .rlim_max = original.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &reduced), 0);
  const Status status = wait_for(high->write(0, {block}, Durability::kSynced));
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &original), 0);

  EXPECT_EQ(status.get_code(), ErrorCode::kIoError);
  EXPECT_EQ(wait_for(low->write(0, {block}, Durability::kSynced)).get_code(), ErrorCode::kIoError);
  EXPECT_EQ(wait_for(low->sync()).get_code(), ErrorCode::kIoError);
  EXPECT_TRUE(has_contents(*low, 0, Buffer::allocate_zeroed(kBlockSize)));
}

TEST_P(FileDeviceTest, ReadOfATruncatedFileFails) {
  const std::unique_ptr<Device> device = open_device();
  std::filesystem::resize_file(options.path, kBlockSize);
  EXPECT_EQ(wait_for(device->read(0, kMiB)).get_status().get_code(), ErrorCode::kIoError);
}

}  // namespace
}  // namespace twinblk
