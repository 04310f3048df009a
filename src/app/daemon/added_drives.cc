#include "app/daemon/added_drives.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <csignal>

#include "app/daemon/storage_drives.h"

namespace twinblk {
namespace {

sigset_t make_reload_signal_set() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGHUP);
  return signals;
}

// Zeroes for a missing file.
std::pair<dev_t, ino_t> identify_file(const std::filesystem::path& path) {
  struct stat attributes{};
  ::stat(path.c_str(), &attributes);
  return {attributes.st_dev, attributes.st_ino};
}

}  // namespace

void AddedDrives::block_reload_signal() {
  const sigset_t signals = make_reload_signal_set();
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

AddedDrives::AddedDrives(StorageConfig config, std::uint32_t shard_count,
                         const std::vector<NodeDevice>& devices)
    : config_(std::move(config)), shard_count_(shard_count) {
  for (std::size_t index = 0; index < config_.node.drives.size(); ++index) {
    if (devices[index].get_failure().is_ok()) {
      open_files_.insert(identify_file(config_.node.drives[index].path));
    }
  }
}

void AddedDrives::reload_on_signals() {
  const sigset_t signals = make_reload_signal_set();
  for (int signal_number = 0; ::sigwait(&signals, &signal_number) == 0;) {
    if (const Status status = reload_drives(); !status.is_ok()) {
      spdlog::error("cannot reload the drives: {}", status);
    }
  }
}

Status AddedDrives::reload_drives() {
  const Result<StorageConfig> latest = load_storage_config(config_.path);
  RETURN_IF_ERROR(latest);
  std::set<std::string> paths;
  for (const DeviceFileOptions& drive : latest->node.drives) {
    paths.insert(drive.path);
  }
  for (std::uint32_t shard_index = 0; shard_index < shard_count_; ++shard_index) {
    const std::scoped_lock lock(mutex_);
    paths_by_shard_[shard_index] = paths;
  }
  for (std::uint32_t index = 0; index < latest->node.drives.size(); ++index) {
    ShardedNodeConfig config = config_.node;
    config.drives = latest->node.drives;
    std::swap(config.drives.front(), config.drives[index]);
    if (const Status status = open_drive(config, index % shard_count_); !status.is_ok()) {
      spdlog::error("cannot add drive {}: {}", config.drives.front().path.native(), status);
    }
  }
  spdlog::info("reloaded the drives; other keys take effect at the next start");
  return {};
}

Status AddedDrives::open_drive(ShardedNodeConfig config, std::uint32_t shard_index) {
  const DeviceFileOptions options = config.drives.front();
  if (const std::scoped_lock lock(mutex_); open_files_.contains(identify_file(options.path))) {
    return check_file_size(options);
  }
  ShardedNodeConfig drive_config = config;
  drive_config.drives = {options};
  Result<std::vector<NodeDevice>> devices = open_storage_drives(drive_config);
  RETURN_IF_ERROR(devices);
  if (devices->front().get_cluster_id() != 0 || devices->front().get_shard_count() != 1) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "it has been used; only an empty drive is added without a restart");
  }
  devices->front().join_cluster_version();
  RETURN_IF_ERROR(devices->front().store_cluster_version());
  const std::scoped_lock lock(mutex_);
  open_files_.insert(identify_file(options.path));
  drives_by_shard_[shard_index].push_back({std::move(config), *std::move(devices)});
  return {};
}

std::optional<std::set<std::string>> AddedDrives::take_configured_paths(std::uint32_t shard_index) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  return lock ? std::exchange(paths_by_shard_[shard_index], std::nullopt) : std::nullopt;
}

std::optional<AddedDrives::Drive> AddedDrives::take_drive(std::uint32_t shard_index) {
  // The other thread may wait for a hung file system while it holds the lock.
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || drives_by_shard_[shard_index].empty()) {
    return std::nullopt;
  }
  Drive drive = std::move(drives_by_shard_[shard_index].front());
  drives_by_shard_[shard_index].pop_front();
  return drive;
}

}  // namespace twinblk
