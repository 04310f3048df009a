#include "daemon/hardware_check.h"

namespace twinblk {

Status check_hardware(const ShardedNodeConfig& config) {
  using enum std::filesystem::file_type;
  std::error_code error;
  const auto type = std::filesystem::status(config.device.path, error).type();
  const bool may_create = config.device.size_bytes != 0 && error != std::errc::not_a_directory;
  // The type is `none` if this user may not search the directory.
  if (type == not_found ? !may_create : type != regular && type != block && type != none) {
    return make_error(ErrorCode::kInvalidArgument,
                      "device.path: this machine has no block device or file {}",
                      config.device.path.native());
  }
  for (const std::uint32_t cpu : config.threads.cpus) {
    RETURN_IF_ERROR(set_thread_cpus({&cpu, 1}));
  }
  return validate_cpu_count(config.threads.cpus, config.shard_count);
}

}  // namespace twinblk
