#include "backend/conversion/freeze_record.h"

#include <algorithm>
#include <utility>

#include "backend/conversion/chunk_format.h"

namespace twinblk::conversion {
namespace {

using Inventory = proto::FrozenInventory;
using Map = proto::ChunkPlacement;
using Record = proto::FreezeRecord;

constexpr int kHistoryNumberShift = 48;
// Incomplete variants are omitted beyond this count, which keeps the record within etcd's 1.5 MiB.
constexpr int kMaxVariantCount = 3;

Map::Device get_bound_device(const Map::Shard& shard, const Map::Replica& replica) {
  if (replica.absent_device_number() != 0) {
    return shard.absent_devices(static_cast<int>(replica.absent_device_number()) - 1);
  }
  Map::Device device;
  device.set_format_id(shard.format_id() != 0 ? shard.format_id() : shard.initial_format_id());
  device.set_high_water_mark(shard.high_water_mark());
  return device;
}

// The node's name and the device's format_id of each in-sync replica.
std::set<std::pair<std::string, std::uint64_t>> list_in_sync_devices(const Map& map,
                                                                     const Map::Group& group) {
  std::set<std::pair<std::string, std::uint64_t>> devices;
  for (const Map::Replica& replica : group.replicas()) {
    const Map::Shard& shard = map.shards(static_cast<int>(replica.shard_id()));
    const std::uint64_t format_id = get_bound_device(shard, replica).format_id();
    if (replica.state() == Map::Replica::IN_SYNC && format_id != 0) {
      devices.emplace(shard.node_name(), format_id);
    }
  }
  return devices;
}

// True if the map binds a replica with every completed write to the store, at most at its sequence.
bool is_bound_to_store(const Map& map, const Map::Group& group, const std::string& node_name,
                       const Inventory::Store& store) {
  // Just after an accepted loss, a group has only joining replicas, which have nothing to copy.
  const bool is_reset =
      group.loss_version() != 0 &&
      std::ranges::count(group.replicas(), Map::Replica::IN_SYNC, &Map::Replica::state) == 0;
  return std::ranges::any_of(group.replicas(), [&](const Map::Replica& replica) {
    const Map::Shard& shard = map.shards(static_cast<int>(replica.shard_id()));
    const Map::Device device = get_bound_device(shard, replica);
    return replica.state() == (is_reset ? Map::Replica::JOINING : Map::Replica::IN_SYNC) &&
           shard.node_name() == node_name && device.format_id() == store.format_id() &&
           store.sequence() >= device.high_water_mark() &&
           (store.sequence() ^ device.high_water_mark()) >> kHistoryNumberShift == 0;
  });
}

void add_replica(Record::Group& group, int source_index, std::uint64_t digest, bool is_complete) {
  auto& variants = *group.mutable_variants();
  const auto known = std::ranges::find(variants, digest, &Record::Variant::digest);
  if (known == variants.end() && !is_complete && variants.size() >= kMaxVariantCount) {
    return;
  }
  Record::Variant& variant = known != variants.end() ? *known : *variants.Add();
  variant.set_digest(digest);
  variant.set_is_complete(variant.is_complete() || is_complete);
  const auto index = static_cast<std::uint32_t>(source_index);
  if (std::ranges::count(variant.source_indexes(), index) == 0) {
    variant.add_source_indexes(index);
  }
}

}  // namespace

Result<Map> parse_chunk_placement(const std::string& value) {
  Map map;
  bool is_valid = map.ParseFromString(value) && map.format_version() != 0;
  if (is_valid && map.format_version() > kFrozenPlacementVersion) {
    return make_error(ErrorCode::kUnsupported,
                      "etcd key={} has format_version={}, expected 1 to {}", kChunkPlacementKey,
                      map.format_version(), kFrozenPlacementVersion);
  }
  for (const Map::Group& group : map.groups()) {
    for (const Map::Replica& replica : group.replicas()) {
      is_valid &= std::cmp_less(replica.shard_id(), map.shards_size()) &&
                  std::cmp_less_equal(
                      replica.absent_device_number(),
                      map.shards(static_cast<int>(replica.shard_id())).absent_devices_size());
    }
  }
  const Geometry geometry{static_cast<std::uint32_t>(map.chunk_size_bytes() / kBlockSize),
                          map.group_count()};
  if (!is_valid || std::cmp_not_equal(map.group_count(), map.groups_size()) ||
      geometry.chunk_block_count * kBlockSize != map.chunk_size_bytes() ||
      !geometry.validate_limits().is_ok()) {
    return make_error(ErrorCode::kCorruption, "etcd key={} is not a valid placement map",
                      kChunkPlacementKey);
  }
  return map;
}

Record create_freeze_record(const Map& map, bool is_restored) {
  Record record;
  record.set_map_id(map.map_id());
  record.set_chunk_block_count(static_cast<std::uint32_t>(map.chunk_size_bytes() / kBlockSize));
  for (const Map::Group& group : map.groups()) {
    Record::Group& added = *record.add_groups();
    added.set_is_unverified(is_restored || group.is_unverified());
    added.set_awaits_listed_device(added.is_unverified());
    added.set_first_intact_volume_id(group.first_intact_volume_id());
  }
  return record;
}

std::set<std::string> list_in_sync_nodes(const Map& map) {
  std::set<std::string> names;
  for (const Map::Group& group : map.groups()) {
    for (const Map::Replica& replica : group.replicas()) {
      if (replica.state() == Map::Replica::IN_SYNC) {
        names.insert(map.shards(static_cast<int>(replica.shard_id())).node_name());
      }
    }
  }
  return names;
}

bool give_up_listed_devices(const Map& map, const std::set<std::string>& removed_nodes,
                            Record& record) {
  const auto is_removed = [&](const auto& device) { return removed_nodes.contains(device.first); };
  bool has_changed = false;
  for (int index = 0; index < std::min(map.groups_size(), record.groups_size()); ++index) {
    if (record.groups(index).awaits_listed_device() &&
        std::ranges::all_of(list_in_sync_devices(map, map.groups(index)), is_removed)) {
      record.mutable_groups(index)->clear_awaits_listed_device();
      has_changed = true;
    }
  }
  return has_changed;
}

Record make_reader_record(Record record) {
  for (Record::Group& group : *record.mutable_groups()) {
    for (Record::Variant& variant : *group.mutable_variants()) {
      variant.set_is_complete(variant.is_complete() && !group.awaits_listed_device());
    }
  }
  return record;
}

void add_inventory(const Map& map, int source_index, const Inventory& inventory, Record& record) {
  record.mutable_sources(source_index)->set_inventory_digest(inventory.digest());
  const std::string& node_name = record.sources(source_index).node_name();
  const int group_count = std::min(map.groups_size(), record.groups_size());
  for (const Inventory::Store& store : inventory.stores()) {
    for (const Inventory::Group& replica : store.groups()) {
      if (store.map_id() != record.map_id() ||
          std::cmp_greater_equal(replica.index(), group_count)) {
        continue;
      }
      const Map::Group& placement = map.groups(static_cast<int>(replica.index()));
      Record::Group& group = *record.mutable_groups(static_cast<int>(replica.index()));
      if (replica.loss_version() != placement.loss_version()) {
        continue;
      }
      // Once a group has been readable, a late replica must not change what it returns.
      const bool is_decided = record.is_frozen() && !group.awaits_listed_device() &&
                              std::ranges::any_of(group.variants(), &Record::Variant::is_complete);
      add_replica(
          group, source_index, replica.digest(),
          !is_decided && replica.has_marker() &&
              (group.is_unverified() || is_bound_to_store(map, placement, node_name, store)));
    }
  }
  for (const Inventory::Store& store : inventory.stores()) {
    for (int index = 0; index < group_count; ++index) {
      if (record.groups(index).awaits_listed_device() &&
          list_in_sync_devices(map, map.groups(index)).contains({node_name, store.format_id()})) {
        record.mutable_groups(index)->clear_awaits_listed_device();
      }
    }
  }
}

}  // namespace twinblk::conversion
