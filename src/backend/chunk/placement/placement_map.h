#pragma once

// Functions on proto::PlacementMap that hosts, storage shards and managers share.

#include <cstdint>
#include <vector>

#include "base/status.h"
#include "base/types.h"
#include "proto/placement.pb.h"

namespace twinblk::placement {

inline constexpr std::uint32_t kMapFormatVersion = 1;
inline constexpr int kReplicaCount = 3;
inline constexpr int kMinInSyncCount = 2;
// These limits keep the encoded map below etcd's 1.5 MiB.
inline constexpr int kMaxReplicaCount = 6;
inline constexpr std::uint32_t kMaxGroupCount = 16384;
inline constexpr int kMaxShardCount = 3072;
inline constexpr std::uint64_t kMinChunkSizeBytes = 16 * kKiB;
inline constexpr std::uint64_t kMaxChunkSizeBytes = 16 * kMiB;
// A suspended shard whose device is slower than this stays suspended, and measures it again.
inline constexpr Duration kMaxReadmissionOperationTime = std::chrono::milliseconds(50);
// Receivers limit PollSummary.age_ms to this.
inline constexpr std::uint64_t kMaxPollAgeMs = 86'400'000;
// The most data blocks in one message to or from a storage shard.
inline constexpr std::uint32_t kMaxMessageBlockCount = 256;

// The SplitMix64 finalizer. Placement and digests depend on it, so it is part of the formats.
constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

constexpr std::uint64_t combine_hash(std::uint64_t hash, std::uint64_t value) {
  return mix_bits(mix_bits(hash + 0x9e3779b97f4a7c15) + value);
}

// How volumes are divided into chunks and chunks into groups. It never changes.
struct Geometry {
  std::uint32_t chunk_block_count = 0;
  std::uint32_t group_count = 0;

  std::uint64_t get_chunk_size_bytes() const { return chunk_block_count * kBlockSize; }
  std::uint32_t get_chunk_index(std::uint64_t block_index) const {
    return static_cast<std::uint32_t>(block_index / chunk_block_count);
  }
  BlockRange get_chunk_range(std::uint32_t chunk_index) const {
    return {std::uint64_t{chunk_index} * chunk_block_count, chunk_block_count};
  }
  std::uint32_t get_group_index(VolumeId volume_id, std::uint32_t chunk_index) const {
    return static_cast<std::uint32_t>(combine_hash(to_integer(volume_id), chunk_index) %
                                      group_count);
  }
  // Returns the start of `range`, up to the end of its first chunk and at most `max_block_count`.
  BlockRange clip_to_chunk(BlockRange range, std::uint64_t max_block_count) const {
    const std::uint64_t remaining_count = chunk_block_count - range.first % chunk_block_count;
    return {range.first, std::min({range.count, remaining_count, max_block_count})};
  }
  bool operator==(const Geometry&) const = default;
};

Status validate_geometry(std::uint64_t chunk_size_bytes, std::uint32_t group_count);
Geometry get_geometry(const proto::PlacementMap& map);

// True if writes go to the replica and wait for it.
inline bool is_active(const proto::Replica& replica) {
  return replica.state() != proto::REPLICA_STATE_EVICTED;
}
inline bool is_joining(const proto::Replica& replica) {
  return replica.state() == proto::REPLICA_STATE_JOINING;
}
inline bool is_in_sync(const proto::Replica& replica) {
  return replica.state() == proto::REPLICA_STATE_IN_SYNC;
}

// Returns null if the shard has no replica in the group.
const proto::Replica* find_replica(const proto::PlacementGroup& group, std::uint32_t shard_id);

inline bool is_retained(const proto::PlacementGroup& group, std::uint32_t shard_id) {
  return std::ranges::count(group.retained_shard_ids(), shard_id) > 0;
}
// A group's holders are the shards that keep its data: those with a replica, and the retained ones.
inline bool is_holder(const proto::PlacementGroup& group, std::uint32_t shard_id) {
  return find_replica(group, shard_id) != nullptr || is_retained(group, shard_id);
}
std::vector<std::uint32_t> list_holder_ids(const proto::PlacementGroup& group);
// True for the holders that the in-sync replicas merge once in each of their sessions.
inline bool may_have_newer_blocks(const proto::PlacementGroup& group, std::uint32_t shard_id) {
  const proto::Replica* replica = find_replica(group, shard_id);
  return (replica != nullptr && is_in_sync(*replica)) || is_retained(group, shard_id);
}

// For a restored map that may be older than the storage devices. No shard then erases a group
// before the managers have learned which groups it holds.
void mark_map_unproven(proto::PlacementMap& map);
bool has_unproven_group(const proto::PlacementMap& map);
// Adds `node_name` to lost_node_names if a group is unproven.
void record_lost_node(proto::PlacementMap& map, const std::string& node_name);

// Managers evict such a replica at once, unless fewer than two complete ones would remain (I13).
bool has_suspended_in_sync_replica(const proto::PlacementMap& map,
                                   const proto::PlacementGroup& group);

// Returns the shards and groups that changed after `known_version`.
proto::PlacementMap make_delta(const proto::PlacementMap& map, std::uint64_t known_version);

// Advances `map`, which may be empty, by a delta from its version or an earlier one. A delta that
// is not newer, or is invalid, leaves `map` unchanged.
Status apply_delta(proto::PlacementMap& map, const proto::PlacementMap& delta);

}  // namespace twinblk::placement
