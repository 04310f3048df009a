#include "backend/chunk/placement/shard_devices.h"

#include <spdlog/spdlog.h>

#include <vector>

#include "backend/chunk/placement/placement_map.h"
#include "base/probe.h"

namespace twinblk::placement {
namespace {

constexpr std::uint64_t kMaxHistoryNumber = ~std::uint64_t{0} >> kHistoryNumberShift;

DeviceId get_device_id(const proto::StorageDevice& device) {
  return DeviceId::make(device.format_id(), device.high_water_mark());
}

// Element zero is the recorded device, so that a Replica.absent_device_number is an index.
std::vector<proto::StorageDevice> list_devices(const proto::PlacementShard& shard) {
  std::vector<proto::StorageDevice> devices(1);
  devices[0].set_format_id(get_recorded_device(shard).format_id);
  devices[0].set_high_water_mark(shard.high_water_mark());
  devices.insert(devices.end(), shard.absent_devices().begin(), shard.absent_devices().end());
  return devices;
}

// Returns the device's number, after adding it if necessary.
std::uint32_t add_absent_device(proto::PlacementShard& shard, const proto::StorageDevice& device) {
  const auto& devices = shard.absent_devices();
  const auto index =
      std::ranges::find(devices, get_device_id(device), get_device_id) - devices.begin();
  if (index == devices.size()) {
    *shard.add_absent_devices() = device;
  }
  return static_cast<std::uint32_t>(index + 1);
}

// Each in-sync replica stays bound to its device. The others have to catch up in any case.
void change_device(proto::PlacementMap& map, proto::PlacementShard& shard,
                   const proto::ShardStatus& status) {
  const DeviceId new_id = DeviceId::make(status.format_id(), status.high_water_mark());
  const std::vector<proto::StorageDevice> devices = list_devices(shard);
  if (devices[0].format_id() != 0) {
    spdlog::warn("storage node={} shard={} changed its device from format_id={:x} to {:x}",
                 shard.node_name(), shard.shard_index(), devices[0].format_id(), new_id.format_id);
    record_lost_node(map, shard.node_name());
  }
  shard.clear_absent_devices();
  shard.set_format_id(status.format_id());
  shard.set_high_water_mark(status.high_water_mark());
  shard.set_max_history_number(
      std::max(shard.max_history_number(), static_cast<std::uint32_t>(new_id.history_number)));
  shard.set_version(map.version());
  for (proto::PlacementGroup& group : *map.mutable_groups()) {
    for (proto::Replica& replica : *group.mutable_replicas()) {
      if (replica.shard_id() != shard.id()) {
        continue;
      }
      group.set_version(map.version());
      if (!is_in_sync(replica)) {
        continue;
      }
      const proto::StorageDevice& device = devices.at(replica.absent_device_number());
      if (get_device_id(device) == new_id) {
        COUNT_PROBE("placement.absent_device_returned");
        replica.clear_absent_device_number();
      } else {
        replica.set_absent_device_number(add_absent_device(shard, device));
      }
    }
  }
}

void drop_unused_devices(proto::PlacementMap& map) {
  const auto lists_devices = [](const auto& shard) { return !shard.absent_devices().empty(); };
  if (std::ranges::none_of(map.shards(), lists_devices)) {
    return;
  }
  std::vector<bool> needs_devices(static_cast<std::size_t>(map.shards_size()));
  for (const proto::PlacementGroup& group : map.groups()) {
    for (const proto::Replica& replica : group.replicas()) {
      if (has_absent_device(replica)) {
        needs_devices[replica.shard_id()] = true;
      }
    }
  }
  for (proto::PlacementShard& shard : *map.mutable_shards()) {
    if (lists_devices(shard) && !needs_devices[shard.id()]) {
      shard.clear_absent_devices();
      shard.set_version(map.version());
    }
  }
}

}  // namespace

DeviceId get_recorded_device(const proto::PlacementShard& shard) {
  return DeviceId::make(shard.format_id() != 0 ? shard.format_id() : shard.initial_format_id(),
                        shard.high_water_mark());
}

bool is_outdated_device(const proto::PlacementShard& shard, std::uint64_t format_id,
                        std::uint64_t sequence, bool is_newly_formatted) {
  bool is_listed_format = false;
  for (const proto::StorageDevice& device : list_devices(shard)) {
    if (get_device_id(device) == DeviceId::make(format_id, sequence)) {
      return sequence < device.high_water_mark();
    }
    is_listed_format |= device.format_id() == format_id;
  }
  // A restored map may be older than the device. Its replicas stay bound to their devices.
  if (shard.needs_inventory() &&
      (!is_listed_format || sequence >> kHistoryNumberShift > shard.max_history_number())) {
    return false;
  }
  return is_listed_format || (!is_newly_formatted && get_recorded_device(shard).format_id != 0);
}

Result<std::uint64_t> compute_new_history_start(const proto::PlacementShard& shard,
                                                std::uint64_t sequence) {
  const std::uint64_t number =
      std::max<std::uint64_t>(shard.max_history_number(), sequence >> kHistoryNumberShift) + 1;
  if (number > kMaxHistoryNumber) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the device is outdated and history_number={} exceeds {}; empty the device",
                      number, kMaxHistoryNumber);
  }
  return number << kHistoryNumberShift;
}

void update_devices(proto::PlacementMap& map, std::span<const ShardObservation> observations) {
  for (proto::PlacementShard& shard : *map.mutable_shards()) {
    const std::optional<proto::ShardStatus>& status = observations[shard.id()].status;
    if (status && status->high_water_mark() != 0 &&
        DeviceId::make(status->format_id(), status->high_water_mark()) !=
            get_recorded_device(shard)) {
      change_device(map, shard, *status);
    }
  }
  drop_unused_devices(map);
}

}  // namespace twinblk::placement
