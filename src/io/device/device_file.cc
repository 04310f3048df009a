// Creates, opens and locks a DeviceFile. Its I/O is in file_device.cc.

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <sstream>
#include <thread>

#include "io/atomic_file.h"
#include "io/device/device_file_state.h"
#include "io/device/mapped_copy.h"
#include "io/huge_pages.h"
#include "io/loop/reactor.h"

namespace twinblk {
namespace {

// Returns true if the file is on tmpfs, which has no O_DIRECT before Linux 6.6. Otherwise enables
// O_DIRECT. A block device's node is on devtmpfs, which reports itself as tmpfs.
Result<bool> configure_direct_io(int descriptor, const std::string& path) {
  struct stat file_status{};
  struct statfs file_system{};
  if (fstat(descriptor, &file_status) != 0 || fstatfs(descriptor, &file_system) != 0) {
    return make_file_error("inspect", path);
  }
  if (!S_ISREG(file_status.st_mode) && !S_ISBLK(file_status.st_mode)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is neither a regular file nor a block device", path);
  }
  if (S_ISREG(file_status.st_mode) && file_system.f_type == TMPFS_MAGIC) {
    return true;
  }
  if (fcntl(descriptor, F_SETFL, O_DIRECT) != 0) {
    return make_system_error(ErrorCode::kUnsupported, "enable O_DIRECT on", path);
  }
  return false;
}

std::uint64_t get_available_bytes(int descriptor) {
  struct statfs file_system{};
  return fstatfs(descriptor, &file_system) == 0
             ? file_system.f_bavail * static_cast<std::uint64_t>(file_system.f_frsize)
             : 0;
}

// Allocates a prefix of a new file on tmpfs. Converting its pages later would copy them.
void allocate_huge_pages(int descriptor, std::uint64_t size_bytes) {
  const std::shared_ptr<std::byte> mapping = map_aligned(size_bytes, MAP_SHARED, descriptor);
  if (mapping == nullptr || ftruncate(descriptor, static_cast<off_t>(size_bytes)) != 0) {
    return;
  }
  for (std::uint64_t offset = 0; offset + kHugePageBytes <= size_bytes; offset += kHugePageBytes) {
    if (pwrite(descriptor, "", 1, static_cast<off_t>(offset)) != 1 ||
        !collapse_huge_page(mapping.get() + offset)) {
      return;
    }
  }
}

Status allocate_blocks(int descriptor, const DeviceFileOptions& options) {
  const std::string& path = options.path.native();
  const auto size_bytes = static_cast<off_t>(options.size_bytes);
  if (options.allocation == FileAllocation::kSparse) {
    return ftruncate(descriptor, size_bytes) == 0 ? Status() : make_file_error("resize", path);
  }
  const Result<bool> is_memory_backed = configure_direct_io(descriptor, path);
  RETURN_IF_ERROR(is_memory_backed);
  if (*is_memory_backed && options.should_map_tmpfs &&
      options.size_bytes <= get_available_bytes(descriptor)) {
    allocate_huge_pages(descriptor, options.size_bytes);
  }
  int error_number = EINTR;
  while (error_number == EINTR) {
    error_number = posix_fallocate(descriptor, 0, size_bytes);
  }
  if (error_number != 0) {
    return make_file_error(fmt::format("allocate size_bytes={} for", size_bytes), path,
                           error_number);
  }
  const Buffer zeroes = Buffer::allocate_zeroed(std::min(options.size_bytes, 8 * kMiB));
  for (off_t offset = 0; offset < size_bytes;) {
    const ssize_t written_bytes =
        pwrite(descriptor, zeroes.get_bytes().data(),
               std::min(zeroes.get_size(), static_cast<std::size_t>(size_bytes - offset)), offset);
    if (written_bytes < 0 && errno != EINTR) {
      return make_file_error("write", path);
    }
    offset += std::max<ssize_t>(written_bytes, 0);
  }
  return {};
}

Status create_if_missing(const DeviceFileOptions& options) {
  if (options.size_bytes == 0) {
    return {};
  }
  if (access(options.path.c_str(), F_OK) == 0) {
    // The process that created the file may have been killed before it synced the directory.
    return sync_parent_directory(options.path);
  }
  if (options.size_bytes % kBlockSize != 0) {
    return make_error(ErrorCode::kInvalidArgument, "size_bytes={} of {} is not a multiple of {}",
                      options.size_bytes, options.path.native(), kBlockSize);
  }
  return create_file_atomically(options.path, 0600, ExistingFile::kKeep, [&](int descriptor) {
    return allocate_blocks(descriptor, options);
  });
}

// True if the file has a lock that no running process took.
bool has_lock_of_ended_process(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat file_status{};
  if (fstat(file.get(), &file_status) != 0 || flock(file.get(), LOCK_EX | LOCK_NB) == 0) {
    return false;
  }
  // A line is "1: FLOCK ADVISORY WRITE PID MAJOR:MINOR:INODE 0 EOF".
  const std::string inode = fmt::format(":{}", file_status.st_ino);
  const std::string device =
      fmt::format("{:02x}:{:02x}", major(file_status.st_dev), minor(file_status.st_dev));
  bool has_running_candidate = false;
  std::ifstream locks("/proc/locks");
  for (std::string line; std::getline(locks, line);) {
    std::string field;
    std::string pid;
    std::istringstream(line) >> field >> field >> field >> field >> pid >> field;
    if (!field.ends_with(inode)) {
      continue;
    }
    // A zombie has no executable.
    const bool is_running =
        access(fmt::format("/proc/{}/exe", pid).c_str(), F_OK) == 0 || errno != ENOENT;
    // A running process, such as udev's worker, can share that lock.
    if (field == device + inode && !is_running) {
      return true;
    }
    has_running_candidate |= is_running;
  }
  // On Btrfs and overlayfs, the line's device can differ from st_dev.
  return !has_running_candidate;
}

Result<FileDescriptor> open_for_reading(const std::filesystem::path& path) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid()) {
    return make_file_error("open", path.native());
  }
  return file;
}

Result<FileDescriptor> open_exclusively(const DeviceFileOptions& options) {
  RETURN_IF_ERROR(create_if_missing(options));
  const TimePoint deadline = read_boot_clock() + options.lock_timeout;
  // O_EXCL refuses a block device that is mounted or has another daemon. Its lock is shared,
  // because udev delays the events of a device that has an exclusive one.
  std::error_code ignored_error;
  const bool is_block_device = std::filesystem::is_block_file(options.path, ignored_error);
  const int flags = is_block_device ? O_EXCL : 0;
  const int lock_type = is_block_device ? LOCK_SH : LOCK_EX;
  while (true) {
    FileDescriptor file(open(options.path.c_str(), O_RDWR | O_CLOEXEC | flags));
    if (file.is_valid() && flock(file.get(), lock_type | LOCK_NB) == 0) {
      return file;
    }
    if (errno != EWOULDBLOCK && errno != EBUSY) {
      return make_file_error("open", options.path.native());
    }
    if (read_boot_clock() >= deadline) {
      if (has_lock_of_ended_process(options.path)) {
        return make_error(ErrorCode::kTimeout,
                          "{} is in use by unfinished operations of a process that has ended",
                          options.path.native());
      }
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} is in use: another process has locked or mounted it",
                        options.path.native());
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
}

// Fills the page tables, so that requests do not wait for page faults. It must not run in the
// background: a truncation cannot split a huge page that is in use, which then accepts writes.
void prefault_mapping(std::byte* start, std::uint64_t size_bytes) {
  bool has_huge_pages = true;
  for (std::uint64_t offset = 0; offset < size_bytes; offset += kHugePageBytes) {
    const std::uint64_t step_bytes = std::min(kHugePageBytes, size_bytes - offset);
    has_huge_pages =
        has_huge_pages && step_bytes == kHugePageBytes && collapse_huge_page(start + offset);
    madvise(start + offset, step_bytes, MADV_POPULATE_READ);
  }
}

Status map_file(DeviceFile::State& state) {
  install_mapped_copy_handler();
  state.mapping = map_aligned(state.size_bytes, MAP_SHARED, state.descriptor.get());
  if (state.mapping == nullptr) {
    return make_file_error("map", state.path);
  }
  // Reading a hole would allocate it.
  if (lseek(state.descriptor.get(), 0, SEEK_HOLE) >= static_cast<off_t>(state.size_bytes)) {
    prefault_mapping(state.mapping.get(), state.size_bytes);
  }
  return {};
}

// For benchmarks only: it runs the code path of an NVMe cache device on tmpfs, where it is slower
// than the mapping (docs/guide/benchmark.md, journal/decisions/device-submission.md).
bool is_uring_forced() {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the process does not modify its environment.
  return std::getenv("TWINBLK_TMPFS_IO_URING") != nullptr;
}

}  // namespace

Result<DeviceFile> DeviceFile::open(const DeviceFileOptions& options) {
  Result<FileDescriptor> file =
      options.is_read_only ? open_for_reading(options.path) : open_exclusively(options);
  RETURN_IF_ERROR(file);
  auto state = std::make_shared<State>();
  state->path = options.path.string();
  const Result<bool> is_memory_backed = configure_direct_io(file->get(), state->path);
  RETURN_IF_ERROR(is_memory_backed);
  const off_t size_bytes = lseek(file->get(), 0, SEEK_END);
  if (size_bytes < 0) {
    return make_file_error("determine the size of", state->path);
  }
  state->descriptor = *std::move(file);
  state->size_bytes = static_cast<std::uint64_t>(size_bytes) / kBlockSize * kBlockSize;
  state->is_memory_backed = *is_memory_backed;
  std::error_code ignored_error;
  const bool is_regular_file = std::filesystem::is_regular_file(options.path, ignored_error);
  state->is_block_device = std::filesystem::is_block_file(options.path, ignored_error);
  state->is_sparse = is_regular_file && options.allocation == FileAllocation::kSparse;
  state->has_blocking_file_system = is_regular_file && !state->is_memory_backed;
  state->is_inline = state->is_memory_backed && !(options.should_map_tmpfs && is_uring_forced());
  if (state->is_inline && options.should_map_tmpfs && state->size_bytes > 0) {
    RETURN_IF_ERROR(map_file(*state));
    if (!options.emulated_drive_cpus.empty()) {
      state->is_inline = false;
      state->emulated_drive = std::make_unique<file_device_internal::EmulatedDrive>(
          std::move(state->mapping), options.emulated_drive_cpus);
    }
  }
  return DeviceFile(std::move(state));
}

std::uint64_t DeviceFile::get_size_bytes() const { return state_->size_bytes; }

bool DeviceFile::is_memory_backed() const { return state_->is_memory_backed; }

}  // namespace twinblk
