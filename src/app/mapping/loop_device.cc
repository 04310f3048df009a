#include "app/mapping/loop_device.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <fstream>
#include <sstream>
#include <thread>

#include "app/local_cluster/files.h"

namespace twinblk {
namespace {

// udev opens a device briefly after each change.
constexpr Duration kCloseTimeout = std::chrono::seconds(2);

Status make_busy_error(const std::string& device_path) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} is in use; unmount or close it, and repeat the command", device_path);
}

// Such a mount does not hold the device open, and would reach its next backing file.
bool has_bind_mount(const std::filesystem::path& device_path) {
  struct stat node{};
  ::stat(device_path.c_str(), &node);
  const std::string node_file_system = fmt::format("{}:{}", major(node.st_dev), minor(node.st_dev));
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    std::string id;
    std::string file_system;
    std::string root;
    std::string target;
    std::istringstream(line) >> id >> id >> file_system >> root >> target;
    if (file_system == node_file_system && target != device_path &&
        std::filesystem::path(root).filename() == device_path.filename()) {
      return true;
    }
  }
  return false;
}

// Returns false if the device has had a request in flight at every check for kCloseTimeout.
bool wait_for_requests(const std::filesystem::path& device_path) {
  const TimePoint deadline = get_current_time() + kCloseTimeout;
  while (get_current_time() < deadline) {
    std::uint64_t read_count = 0;
    std::uint64_t write_count = 0;
    std::ifstream("/sys/block" / device_path.filename() / "inflight") >> read_count >> write_count;
    if (read_count + write_count == 0) {
      return true;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return false;
}

// Undoes a LOOP_CLR_FD that waits for the last close.
Status cancel_removal(const FileDescriptor& device, const std::filesystem::path& device_path) {
  bool has_autoclear = false;
  std::ifstream("/sys/block" / device_path.filename() / "loop/autoclear") >> has_autoclear;
  const loop_info64 without_autoclear{};
  if (has_autoclear && (!wait_for_requests(device_path) ||
                        ::ioctl(device.get(), LOOP_SET_STATUS64, &without_autoclear) != 0)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} is in use, and is removed at its last close; then repeat the command",
                      device_path.string());
  }
  return {};
}

}  // namespace

std::optional<std::string> find_loop_device(const std::filesystem::path& backing_path) {
  for (const auto& entry : std::filesystem::directory_iterator("/sys/block")) {
    std::string line;
    std::getline(std::ifstream(entry.path() / "loop/backing_file"), line);
    if (line == backing_path.native()) {
      return "/dev" / entry.path().filename();
    }
  }
  return std::nullopt;
}

Result<std::string> create_loop_device(const std::filesystem::path& backing_path) {
  const Result<FileDescriptor> control = open_file("/dev/loop-control", O_RDWR);
  RETURN_IF_ERROR(control);
  const Result<FileDescriptor> backing_file = open_file(backing_path, O_RDWR | O_DIRECT);
  RETURN_IF_ERROR(backing_file);
  const loop_config config{.fd = static_cast<std::uint32_t>(backing_file->get()),
                           .block_size = 512,
                           .info = {.lo_flags = LO_FLAGS_DIRECT_IO}};
  while (true) {
    const int index = ::ioctl(control->get(), LOOP_CTL_GET_FREE);
    if (index < 0) {
      return make_file_error("allocate", "a loop device");
    }
    std::string device_path = fmt::format("/dev/loop{}", index);
    const Result<FileDescriptor> device = open_file(device_path, O_RDWR);
    RETURN_IF_ERROR(device);
    if (::ioctl(device->get(), LOOP_CONFIGURE, &config) == 0) {
      return device_path;
    }
    if (errno != EBUSY) {  // Another process took the device first.
      return make_file_error("configure", device_path);
    }
  }
}

Status resize_loop_device(const std::string& device_path,
                          const std::filesystem::path& backing_path) {
  const Result<FileDescriptor> device = open_file(device_path, O_RDONLY);
  RETURN_IF_ERROR(device);
  RETURN_IF_ERROR(cancel_removal(*device, device_path));
  if (::lseek(device->get(), 0, SEEK_END) ==
      static_cast<off_t>(std::filesystem::file_size(backing_path))) {
    return {};
  }
  // FUSE discards the size in a reply to stat() if a write completed meanwhile, but never that in a
  // reply to a change of attributes. This change is empty.
  if (::chown(backing_path.c_str(), static_cast<uid_t>(-1), static_cast<gid_t>(-1)) != 0) {
    return make_file_error("resize", backing_path.string());
  }
  return ::ioctl(device->get(), LOOP_SET_CAPACITY) == 0 ? Status()
                                                        : make_file_error("resize", device_path);
}

Status remove_loop_device(const std::filesystem::path& backing_path) {
  const std::optional<std::string> device_path = find_loop_device(backing_path);
  if (!device_path) {
    return {};
  }
  // LOOP_SET_STATUS64 waits for every request, and no signal interrupts it.
  if (has_bind_mount(*device_path) || !wait_for_requests(*device_path)) {
    return make_busy_error(*device_path);
  }
  if (const FileDescriptor device(::open(device_path->c_str(), O_RDONLY | O_EXCL | O_CLOEXEC));
      !device.is_valid() || ::ioctl(device.get(), LOOP_CLR_FD) != 0) {
    return errno == EBUSY ? make_busy_error(*device_path) : make_file_error("remove", *device_path);
  }
  // LOOP_CLR_FD only sets LO_FLAGS_AUTOCLEAR, which takes effect at the last close.
  const TimePoint deadline = get_current_time() + kCloseTimeout;
  while (find_loop_device(backing_path) && get_current_time() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
  }
  const Result<FileDescriptor> device = open_file(*device_path, O_RDONLY);
  if (!find_loop_device(backing_path)) {
    return {};
  }
  RETURN_IF_ERROR(device);
  RETURN_IF_ERROR(cancel_removal(*device, *device_path));
  return make_busy_error(*device_path);
}

}  // namespace twinblk
