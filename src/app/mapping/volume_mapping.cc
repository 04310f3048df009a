#include "app/mapping/volume_mapping.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <thread>

#include "app/local_cluster/files.h"
#include "app/local_cluster/node_process.h"
#include "app/mapping/export_client.h"
#include "app/mapping/loop_device.h"

namespace twinblk {
namespace {

// systemd would stop the server with its caller's session or service, and at the start of a
// shutdown. In this scope it runs until twinblk-mappings.service has unmounted the device.
std::vector<std::string> make_server_launcher() {
  if (!std::filesystem::exists("/run/systemd/system")) {
    return {};
  }
  return {"/usr/bin/systemd-run",
          "--scope",
          "--quiet",
          "--collect",
          "--description=twinblk mapping server",
          "--property=DefaultDependencies=no"};
}

}  // namespace

Result<VolumeMapping> VolumeMapping::acquire_lock(const std::filesystem::path& state_directory,
                                                  const std::string& volume_name,
                                                  TimePoint deadline) {
  if (volume_name.starts_with('.') || volume_name.find('/') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a volume name", volume_name);
  }
  std::filesystem::create_directories(state_directory);
  std::filesystem::path directory = std::filesystem::canonical(state_directory) / volume_name;
  while (true) {
    std::filesystem::create_directory(directory);
    Result<FileDescriptor> lock = lock_directory(directory, deadline);
    RETURN_IF_ERROR(lock);
    // The previous holder may have deleted the directory.
    struct stat attributes{};
    if (::fstat(lock->get(), &attributes) != 0 || attributes.st_nlink != 0) {
      return VolumeMapping(std::move(directory), *std::move(lock), deadline);
    }
  }
}

Result<std::string> VolumeMapping::map_export(
    const std::string& nbd_uri, const std::vector<std::string>& server_arguments) const {
  RETURN_IF_ERROR(connect_to_export(nbd_uri, deadline_));
  const std::filesystem::path uri_path = directory_ / "nbd_uri";
  if (!find_process(get_server_lock_path()) || read_file(uri_path) != nbd_uri) {
    if (const Status status = remove_device_and_server(); !status.is_ok()) {
      return make_error(status.get_code(), "the volume's previous mapping no longer works, but {}",
                        status);
    }
    std::filesystem::remove(uri_path);
    RETURN_IF_ERROR(start_server(server_arguments));
    RETURN_IF_ERROR(replace_file(uri_path, nbd_uri));
  }
  // The server learns the current size from the open, and the kernel from the stat.
  RETURN_IF_ERROR(open_file(get_file_path(), O_RDONLY));
  if (std::filesystem::file_size(get_file_path()) == 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} is not mounted; run `twinblk volume unmap`", get_file_path().string());
  }
  const std::optional<std::string> device_path = find_loop_device(get_file_path());
  if (!device_path) {
    return create_loop_device(get_file_path());
  }
  RETURN_IF_ERROR(resize_loop_device(*device_path, get_file_path()));
  return *device_path;
}

Result<bool> VolumeMapping::unmap_export() const {
  const bool was_mapped = find_loop_device(get_file_path()).has_value();
  RETURN_IF_ERROR(remove_device_and_server());
  for (const char* name : {"disk", "nbd_uri", "server.lock", "server.log"}) {
    std::filesystem::remove(directory_ / name);
  }
  std::filesystem::remove(directory_);
  return was_mapped;
}

Status VolumeMapping::start_server(const std::vector<std::string>& arguments) const {
  RETURN_IF_ERROR(open_file(get_file_path(), O_WRONLY | O_CREAT));
  const std::filesystem::path log_path = directory_ / "server.log";
  const Result<pid_t> pid =
      spawn_process(arguments, get_server_lock_path(), log_path, make_server_launcher());
  RETURN_IF_ERROR(pid);
  while (std::filesystem::file_size(get_file_path()) == 0) {
    if (const std::optional<std::string> outcome = poll_child_exit(*pid)) {
      return make_error(ErrorCode::kUnavailable, "the mapping's server {}: {}", *outcome,
                        read_file(log_path));
    }
    if (get_current_time() > deadline_) {
      return make_error(ErrorCode::kTimeout, "the mapping's server has not started; see {}",
                        log_path.string());
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return {};
}

Status VolumeMapping::remove_device_and_server() const {
  RETURN_IF_ERROR(remove_loop_device(get_file_path()));
  if (::umount2(get_file_path().c_str(), MNT_DETACH) != 0 && errno != EINVAL && errno != ENOENT) {
    return make_file_error("unmount", get_file_path().string());
  }
  return stop_processes({get_server_lock_path()}, deadline_);
}

}  // namespace twinblk
