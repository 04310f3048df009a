#include "app/daemon/storage_drives.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <set>

#include "app/daemon/serial_number.h"
#include "backend/node/conversion/device_freeze.h"

namespace twinblk {
namespace {

class SpaceSharingDevice final : public Device {
 public:
  SpaceSharingDevice(std::unique_ptr<Device> device, std::uint64_t file_count,
                     std::uint64_t region_count)
      : device_(std::move(device)), file_count_(file_count), region_count_(region_count) {}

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
      space->available_bytes /= file_count_ * region_count_;
      space->used_bytes /= region_count_;
    }
    return space;
  }

 private:
  std::unique_ptr<Device> device_;
  std::uint64_t file_count_;
  std::uint64_t region_count_;
};

// Zero for a missing file.
dev_t get_file_system_id(const DeviceFileOptions& drive) {
  struct stat attributes{};
  return ::stat(drive.path.c_str(), &attributes) == 0 ? attributes.st_dev : 0;
}

std::unique_ptr<Device> share_space(const ShardedNodeConfig& config, const DeviceFileOptions& drive,
                                    std::uint64_t region_count, std::unique_ptr<Device> region) {
  const auto file_count =
      std::ranges::count(config.drives, get_file_system_id(drive), get_file_system_id);
  return std::make_unique<SpaceSharingDevice>(
      std::move(region), std::max<std::ptrdiff_t>(file_count, 1), region_count);
}

// Returns the whole of a device without a label, and nothing for one that cannot be used.
std::vector<ShardExtent> read_regions(UringEventLoop& loop, const DeviceFile& file,
                                      const std::string& node_name) {
  const std::unique_ptr<Device> device = file.create_device(loop, 0, file.get_size_bytes());
  const Result<DeviceLayout> layout = loop.run_until_ready(open_device_layout(
      *device, {.role = DeviceRole::kStorage, .node_name = node_name, .is_read_only = true}));
  if (layout.get_status().get_code() == ErrorCode::kNotFound) {
    return {{0, file.get_size_bytes()}};
  }
  return layout.is_ok() ? layout->shards : std::vector<ShardExtent>();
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

std::string find_mount_point(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::path ancestor = std::filesystem::canonical(path, error);
  struct statx attributes{};
  while (ancestor.has_relative_path() &&
         ::statx(AT_FDCWD, ancestor.c_str(), AT_STATX_DONT_SYNC, 0, &attributes) == 0 &&
         (attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0) {
    ancestor = ancestor.parent_path();
  }
  return ancestor;
}

}  // namespace

Status check_conversion(const ShardedNodeConfig& config) {
  if (config.drives.empty()) {
    return {};
  }
  const auto loop = UringEventLoop::create();
  RETURN_IF_ERROR(loop);
  std::vector<std::unique_ptr<Device>> owned_regions;
  std::vector<Device*> regions;
  std::uint64_t uncreated_bytes = 0;
  for (DeviceFileOptions options : config.drives) {
    options.is_read_only = true;
    const Result<DeviceFile> file = DeviceFile::open(options);
    if (file.get_status().get_code() == ErrorCode::kNotFound) {
      uncreated_bytes += options.size_bytes;
    }
    if (!file.is_ok() || file->get_size_bytes() == 0) {
      continue;
    }
    const std::vector<ShardExtent> extents = read_regions(**loop, *file, config.name);
    for (const ShardExtent& extent : extents) {
      owned_regions.push_back(
          share_space(config, options, extents.size(),
                      file->create_device(**loop, extent.offset, extent.size_bytes)));
      regions.push_back(owned_regions.back().get());
    }
  }
  return (*loop)->run_until_ready(conversion::check_conversion_space(regions, uncreated_bytes));
}

Result<std::vector<NodeDevice>> open_storage_drives(const ShardedNodeConfig& config) {
  ShardedNodeConfig working_config = config;
  working_config.drives.clear();
  std::vector<NodeDevice> drives;
  std::set<std::uint64_t> cluster_ids;
  for (const DeviceFileOptions& options : config.drives) {
    ShardedNodeConfig drive_config = config;
    drive_config.device = options;
    drive_config.shard_count = 1;
    Result<NodeDevice> drive = NodeDevice::open(drive_config, DeviceRole::kStorage);
    RETURN_IF_ERROR(drive);
    if (drive->get_failure().is_ok()) {
      working_config.drives.push_back(options);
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
  // The exit code of a configuration error keeps the service manager from repeating the start.
  if (const Status status = check_conversion(working_config); !status.is_ok()) {
    return make_error(ErrorCode::kInvalidArgument, "{}", status);
  }
  return drives;
}

std::vector<DriveRegion> list_drive_regions(const std::vector<NodeDevice>& drives) {
  std::vector<DriveRegion> regions;
  for (std::size_t device_index = 0; device_index < drives.size(); ++device_index) {
    for (std::uint32_t index = 0; index < drives[device_index].get_shard_count(); ++index) {
      regions.push_back({device_index, index});
    }
  }
  return regions;
}

std::unique_ptr<Device> create_drive_device(UringEventLoop& loop, const ShardedNodeConfig& config,
                                            const std::vector<NodeDevice>& drives,
                                            DriveRegion region) {
  const NodeDevice& drive = drives[region.device_index];
  return share_space(config, config.drives[region.device_index], drive.get_shard_count(),
                     drive.create_shard_device(loop, region.region_index));
}

stripe::DriveLocation locate_drive(const std::filesystem::path& path) {
  stripe::DriveLocation location{.mount_point = find_mount_point(path), .path = path};
  if (struct stat attributes{}; ::stat(path.c_str(), &attributes) == 0) {
    const dev_t device = S_ISBLK(attributes.st_mode) ? attributes.st_rdev : attributes.st_dev;
    location.serial_number =
        read_serial_number(fmt::format("/sys/dev/block/{}:{}", major(device), minor(device)));
  }
  return location;
}

std::unique_ptr<ClusterBinding> combine_cluster_bindings(
    std::vector<std::unique_ptr<ClusterBinding>> bindings) {
  std::erase(bindings, nullptr);
  return std::make_unique<CombinedBinding>(std::move(bindings));
}

}  // namespace twinblk
