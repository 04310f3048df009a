#include "backend/chunk/placement/placement_map.h"

#include <bit>
#include <map>
#include <utility>
#include <vector>

namespace twinblk::placement {
namespace {

proto::PlacementMap copy_header(const proto::PlacementMap& map) {
  proto::PlacementMap header;
  header.set_format_version(map.format_version());
  header.set_map_id(map.map_id());
  header.set_version(map.version());
  header.set_chunk_size_bytes(map.chunk_size_bytes());
  header.set_group_count(map.group_count());
  *header.mutable_lost_node_names() = map.lost_node_names();
  return header;
}

Status validate_header(const proto::PlacementMap& map, const proto::PlacementMap& delta) {
  if (delta.format_version() != kMapFormatVersion) {
    return make_error(ErrorCode::kUnsupported, "placement map has format_version={}, expected {}",
                      delta.format_version(), kMapFormatVersion);
  }
  RETURN_IF_ERROR(validate_geometry(delta.chunk_size_bytes(), delta.group_count()));
  if (map.version() != 0 &&
      (delta.map_id() != map.map_id() || get_geometry(delta) != get_geometry(map))) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "placement map_id={:x} is not the known map_id={:x}", delta.map_id(),
                      map.map_id());
  }
  return {};
}

Status validate_entries(const proto::PlacementMap& map, const proto::PlacementMap& delta) {
  auto shard_count = static_cast<std::uint32_t>(map.shards_size());
  for (const proto::PlacementShard& shard : delta.shards()) {
    if (shard.id() > shard_count) {
      return make_error(ErrorCode::kCorruption, "placement map lacks shard_id={}", shard_count);
    }
    // make_delta() would omit an entry with version zero even from a complete map.
    if (shard.version() == 0) {
      return make_error(ErrorCode::kCorruption, "placement shard_id={} has version=0", shard.id());
    }
    shard_count = std::max(shard_count, shard.id() + 1);
  }
  auto group_count = static_cast<std::uint32_t>(map.groups_size());
  for (const proto::PlacementGroup& group : delta.groups()) {
    const bool has_invalid_replica =
        std::ranges::any_of(group.replicas(), [&](const proto::Replica& replica) {
          return replica.shard_id() >= shard_count ||
                 replica.state() == proto::REPLICA_STATE_UNSPECIFIED ||
                 !proto::ReplicaState_IsValid(replica.state());
        });
    if (group.index() > group_count || group.replicas_size() > kMaxReplicaCount ||
        group.version() == 0 || has_invalid_replica ||
        std::ranges::any_of(group.retained_shard_ids(),
                            [&](std::uint32_t id) { return id >= shard_count; })) {
      return make_error(ErrorCode::kCorruption, "placement group_index={} is invalid",
                        group.index());
    }
    group_count = std::max(group_count, group.index() + 1);
  }
  if (group_count != delta.group_count()) {
    return make_error(ErrorCode::kCorruption, "placement map has {} groups, expected {}",
                      group_count, delta.group_count());
  }
  return {};
}

// Requires valid entries. A group that the delta omits must also fit the delta's shards.
Status validate_device_numbers(const proto::PlacementMap& map, const proto::PlacementMap& delta) {
  std::vector<int> device_counts(static_cast<std::size_t>(map.shards_size() + delta.shards_size()));
  bool has_removed_device = false;
  for (const proto::PlacementMap* source : {&map, &delta}) {
    for (const proto::PlacementShard& shard : source->shards()) {
      has_removed_device |= shard.absent_devices_size() < device_counts[shard.id()];
      device_counts[shard.id()] = shard.absent_devices_size();
    }
  }
  std::map<std::uint32_t, const proto::PlacementGroup*> groups;
  for (int index = 0; has_removed_device && index < map.groups_size(); ++index) {
    groups[map.groups(index).index()] = &map.groups(index);
  }
  for (const proto::PlacementGroup& group : delta.groups()) {
    groups[group.index()] = &group;
  }
  for (const auto& [index, group] : groups) {
    for (const proto::Replica& replica : group->replicas()) {
      if (std::cmp_greater(replica.absent_device_number(), device_counts[replica.shard_id()])) {
        return make_error(ErrorCode::kCorruption,
                          "placement group_index={} has an unlisted absent_device_number={}", index,
                          replica.absent_device_number());
      }
    }
  }
  return {};
}

template <typename Entry>
void store_entry(google::protobuf::RepeatedPtrField<Entry>& entries, std::uint32_t index,
                 const Entry& entry) {
  const auto position = static_cast<int>(index);
  *(position == entries.size() ? entries.Add() : entries.Mutable(position)) = entry;
}

}  // namespace

Status validate_geometry(std::uint64_t chunk_size_bytes, std::uint32_t group_count) {
  if (!std::has_single_bit(chunk_size_bytes) || chunk_size_bytes < kMinChunkSizeBytes ||
      chunk_size_bytes > kMaxChunkSizeBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "chunk_size_bytes={} is not a power of two from {} to {}", chunk_size_bytes,
                      kMinChunkSizeBytes, kMaxChunkSizeBytes);
  }
  if (group_count == 0 || group_count > kMaxGroupCount) {
    return make_error(ErrorCode::kInvalidArgument, "group_count={} is not from 1 to {}",
                      group_count, kMaxGroupCount);
  }
  return {};
}

Geometry get_geometry(const proto::PlacementMap& map) {
  return {static_cast<std::uint32_t>(map.chunk_size_bytes() / kBlockSize), map.group_count()};
}

const proto::Replica* find_replica(const proto::PlacementGroup& group, std::uint32_t shard_id) {
  const auto replica = std::ranges::find(group.replicas(), shard_id, &proto::Replica::shard_id);
  return replica == group.replicas().end() ? nullptr : &*replica;
}

std::vector<std::uint32_t> list_holder_ids(const proto::PlacementGroup& group) {
  std::vector<std::uint32_t> shard_ids;
  std::ranges::transform(group.replicas(), std::back_inserter(shard_ids),
                         &proto::Replica::shard_id);
  std::ranges::copy_if(group.retained_shard_ids(), std::back_inserter(shard_ids),
                       [&](std::uint32_t id) { return find_replica(group, id) == nullptr; });
  return shard_ids;
}

void mark_map_unproven(proto::PlacementMap& map) {
  for (proto::PlacementShard& shard : *map.mutable_shards()) {
    shard.set_needs_inventory(true);
  }
  for (proto::PlacementGroup& group : *map.mutable_groups()) {
    group.set_is_unproven(true);
  }
}

bool has_unproven_group(const proto::PlacementMap& map) {
  return std::ranges::any_of(map.groups(), &proto::PlacementGroup::is_unproven);
}

void record_lost_node(proto::PlacementMap& map, const std::string& node_name) {
  if (has_unproven_group(map) && std::ranges::count(map.lost_node_names(), node_name) == 0) {
    map.add_lost_node_names(node_name);
  }
}

bool has_suspended_in_sync_replica(const proto::PlacementMap& map,
                                   const proto::PlacementGroup& group) {
  return std::ranges::any_of(group.replicas(), [&](const proto::Replica& replica) {
    return is_in_sync(replica) && map.shards(static_cast<int>(replica.shard_id())).is_suspended();
  });
}

proto::PlacementMap make_delta(const proto::PlacementMap& map, std::uint64_t known_version) {
  proto::PlacementMap delta = copy_header(map);
  if (known_version >= map.version()) {
    return delta;
  }
  for (const proto::PlacementShard& shard : map.shards()) {
    if (shard.version() > known_version) {
      *delta.add_shards() = shard;
    }
  }
  for (const proto::PlacementGroup& group : map.groups()) {
    if (group.version() > known_version) {
      *delta.add_groups() = group;
    }
  }
  return delta;
}

Status apply_delta(proto::PlacementMap& map, const proto::PlacementMap& delta) {
  RETURN_IF_ERROR(validate_header(map, delta));
  if (delta.version() <= map.version()) {
    return {};
  }
  RETURN_IF_ERROR(validate_entries(map, delta));
  RETURN_IF_ERROR(validate_device_numbers(map, delta));
  if (map.version() == 0) {
    map = copy_header(delta);
  }
  map.set_version(delta.version());
  for (const proto::PlacementShard& shard : delta.shards()) {
    store_entry(*map.mutable_shards(), shard.id(), shard);
  }
  for (const proto::PlacementGroup& group : delta.groups()) {
    store_entry(*map.mutable_groups(), group.index(), group);
  }
  return {};
}

}  // namespace twinblk::placement
