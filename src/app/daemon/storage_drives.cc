#include "app/daemon/storage_drives.h"

#include <sys/stat.h>

#include <algorithm>
#include <set>

namespace twinblk {
namespace {

class SpaceSharingDevice final : public Device {
 public:
  SpaceSharingDevice(std::unique_ptr<Device> device, std::uint64_t sharing_count)
      : device_(std::move(device)), sharing_count_(sharing_count) {}

  std::uint64_t get_size_bytes() const override { return device_->get_size_bytes(); }
  Future<Result<Buffer>> read(std::uint64_t offset, std::uint64_t size_bytes) override {
    return device_->read(offset, size_bytes);
  }
  Future<Status> write(std::uint64_t offset, BufferList data, Durability durability) override {
    return device_->write(offset, std::move(data), durability);
  }
  Future<Status> sync() override { return device_->sync(); }
  Future<Status> discard(std::uint64_t offset, std::uint64_t size_bytes) override {
    return device_->discard(offset, size_bytes);
  }
  std::optional<BackingSpace> get_backing_space() const override {
    std::optional<BackingSpace> space = device_->get_backing_space();
    if (space) {
      space->available_bytes /= sharing_count_;
    }
    return space;
  }

 private:
  std::unique_ptr<Device> device_;
  std::uint64_t sharing_count_;
};

// Zero for a missing file.
dev_t get_file_system_id(const DeviceFileOptions& drive) {
  struct stat attributes{};
  return ::stat(drive.path.c_str(), &attributes) == 0 ? attributes.st_dev : 0;
}

class CombinedBinding final : public ClusterBinding {
 public:
  explicit CombinedBinding(std::vector<std::unique_ptr<ClusterBinding>> bindings)
      : bindings_(std::move(bindings)) {}

  // The labelled drives agree, and the others are new.
  std::uint64_t get_cluster_id() const override {
    std::uint64_t cluster_id = 0;
    for (const std::unique_ptr<ClusterBinding>& binding : bindings_) {
      cluster_id = std::max(cluster_id, binding->get_cluster_id());
    }
    return cluster_id;
  }

  void confirm_cluster(std::uint64_t cluster_id) override {
    for (const std::unique_ptr<ClusterBinding>& binding : bindings_) {
      binding->confirm_cluster(cluster_id);
    }
  }

 private:
  std::vector<std::unique_ptr<ClusterBinding>> bindings_;
};

}  // namespace

Result<std::vector<NodeDevice>> open_storage_drives(const ShardedNodeConfig& config) {
  std::vector<NodeDevice> drives;
  std::set<std::uint64_t> cluster_ids;
  for (const DeviceFileOptions& options : config.drives) {
    ShardedNodeConfig drive_config = config;
    drive_config.device = options;
    drive_config.shard_count = 1;
    Result<NodeDevice> drive = NodeDevice::open(drive_config, DeviceRole::kStorage);
    RETURN_IF_ERROR(drive);
    if (drive->get_shard_count() != 1) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "device {} has the replicated backend's shard_count={}, which backend = "
                        "\"stripes\" cannot read; remove that setting, or use an empty device",
                        options.path.native(), drive->get_shard_count());
    }
    if (drive->get_cluster_id() != 0) {
      cluster_ids.insert(drive->get_cluster_id());
    }
    drives.push_back(*std::move(drive));
  }
  if (std::ranges::none_of(drives, &Status::is_ok, &NodeDevice::get_failure)) {
    return make_error(ErrorCode::kFailedPrecondition, "no drive works: {}",
                      drives.at(0).get_failure());
  }
  if (cluster_ids.size() > 1) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the drives belong to different clusters, with cluster_ids={:x}",
                      fmt::join(cluster_ids, ","));
  }
  return drives;
}

std::unique_ptr<Device> create_drive_device(UringEventLoop& loop, const ShardedNodeConfig& config,
                                            const std::vector<NodeDevice>& drives,
                                            std::size_t drive_index) {
  const auto sharing_count = std::ranges::count(
      config.drives, get_file_system_id(config.drives[drive_index]), get_file_system_id);
  return std::make_unique<SpaceSharingDevice>(drives[drive_index].create_shard_device(loop, 0),
                                              std::max<std::ptrdiff_t>(sharing_count, 1));
}

std::unique_ptr<ClusterBinding> combine_cluster_bindings(
    std::vector<std::unique_ptr<ClusterBinding>> bindings) {
  std::erase(bindings, nullptr);
  return std::make_unique<CombinedBinding>(std::move(bindings));
}

}  // namespace twinblk
