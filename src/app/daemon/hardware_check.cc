#include "app/daemon/hardware_check.h"

#include "app/daemon/storage_drives.h"

namespace twinblk {
namespace {

Status check_device_path(std::string_view key, const DeviceFileOptions& device) {
  using enum std::filesystem::file_type;
  std::error_code error;
  const auto type = std::filesystem::status(device.path, error).type();
  const bool may_create = device.size_bytes != 0 && !is_device_node_path(device.path) &&
                          error != std::errc::not_a_directory;
  // The type is `none` if this user may not search the directory.
  if (type == not_found ? !may_create : type != regular && type != block && type != none) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}: this machine has no block device or file {}", key, device.path.native());
  }
  return check_file_size(device);
}

}  // namespace

Status check_hardware(const ShardedNodeConfig& config) {
  if (config.drives.empty()) {
    RETURN_IF_ERROR(check_device_path("device.path", config.device));
  }
  for (const DeviceFileOptions& drive : config.drives) {
    RETURN_IF_ERROR(check_device_path("drives.path", drive));
  }
  RETURN_IF_ERROR(check_conversion(config));
  for (const std::uint32_t cpu : config.threads.cpus) {
    RETURN_IF_ERROR(set_thread_cpus({&cpu, 1}));
  }
  return validate_cpu_count(config.threads.cpus, config.shard_count);
}

}  // namespace twinblk
