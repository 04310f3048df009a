#include "device_pool.h"

#include "backend/chunk/node/disk_format.h"
#include "backend/chunk/placement/shard_devices.h"

namespace twinblk::testing {
namespace {

// Returns zero for a device without a superblock.
std::uint64_t get_format_id(const SimulatedDevice::Snapshot& contents) {
  if (!contents.contains(0) || !contents.contains(1)) {
    return 0;
  }
  const Result<storage::Superblock> superblock =
      storage::decode_superblocks(concatenate_buffers({contents.at(0), contents.at(1)}));
  return superblock.is_ok() ? superblock->format_id : 0;
}

}  // namespace

void DevicePool::install_device(SimulatedDevice::Snapshot contents) {
  absent_devices_.push_back(device_.take_snapshot());
  device_.restore_snapshot(std::move(contents));
}

void DevicePool::install_device_at(std::size_t index) {
  SimulatedDevice::Snapshot contents = std::move(absent_devices_[index]);
  absent_devices_.erase(absent_devices_.begin() + static_cast<std::ptrdiff_t>(index));
  install_device(std::move(contents));
}

void DevicePool::install_absent_device(RandomSource& random) {
  if (absent_devices_.empty()) {
    install_empty_device();
  } else {
    install_device_at(random.generate_below(absent_devices_.size()));
  }
}

bool DevicePool::install_device_with_format(std::uint64_t format_id) {
  const auto device = std::ranges::find(absent_devices_, format_id, get_format_id);
  if (device == absent_devices_.end()) {
    return false;
  }
  install_device_at(static_cast<std::size_t>(device - absent_devices_.begin()));
  return true;
}

std::vector<RequiredDevice> list_required_devices(const proto::PlacementMap& map) {
  for (const proto::PlacementGroup& group : map.groups()) {
    std::vector<RequiredDevice> devices;
    for (const proto::Replica& replica : group.replicas()) {
      if (placement::has_absent_device(replica)) {
        const proto::PlacementShard& shard = map.shards(static_cast<int>(replica.shard_id()));
        const int index = static_cast<int>(replica.absent_device_number()) - 1;
        devices.push_back(
            {shard.node_name(), shard.shard_index(), shard.absent_devices(index).format_id()});
      }
    }
    if (std::ssize(devices) == std::ranges::count_if(group.replicas(), placement::is_in_sync)) {
      return devices;
    }
  }
  return {};
}

}  // namespace twinblk::testing
