#pragma once

// The evidence on which a holder of a group (placement_map.h) may erase its data. It performs no
// I/O, and `observations` has one element for each shard.

#include <cstdint>
#include <span>

#include "backend/chunk/placement/shard_observation.h"

namespace twinblk::placement {

// What one poll shows about a group. Construct it before the group's version changes.
class HolderEvidence {
 public:
  HolderEvidence(const proto::PlacementGroup& group, std::span<const ShardObservation> observations)
      : group_(group), group_version_(group.version()), observations_(observations) {}

  // True if `replica_id` reports that the holder may have newer blocks than its own.
  bool awaits_merge(std::uint32_t replica_id, std::uint32_t holder_id) const;
  // These concern the in-sync replicas other than the holder.
  bool is_merged_by_any(std::uint32_t holder_id) const;
  bool is_merged_by_all(std::uint32_t holder_id) const;
  // True if the holder has no block that is newer than on the replicas with `final_ids`, or intact
  // while it is bad on all of them.
  bool is_dispensable(std::uint32_t holder_id, std::span<const std::uint32_t> final_ids) const;
  bool has_bad_blocks() const;
  // True if an in-sync replica has a bad block that no reachable holder can repair.
  bool has_unreadable_blocks() const;

 private:
  const proto::ReplicaStatus& get_status(std::uint32_t shard_id) const {
    return observations_[shard_id].get_replica_status(group_.index());
  }
  // A status of an earlier version may refer to a holder's previous session.
  bool has_current_status(std::uint32_t shard_id) const;
  bool is_exhausted(std::uint32_t replica_id, std::uint32_t holder_id) const;

  const proto::PlacementGroup& group_;
  std::uint64_t group_version_;
  std::span<const ShardObservation> observations_;
};

// Makes the shard keep its data of the group, from `map_version` on.
void retain_shard(proto::PlacementGroup& group, std::uint32_t shard_id, std::uint64_t map_version);

// Makes each shard with needs_inventory a holder of the groups that it reports. In a group with
// is_unproven, the complete holders become in-sync replicas.
void apply_inventories(proto::PlacementMap& map, std::span<const ShardObservation> observations);

}  // namespace twinblk::placement
