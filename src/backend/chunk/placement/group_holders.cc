#include "backend/chunk/placement/group_holders.h"

#include <set>
#include <string_view>
#include <vector>

#include "backend/chunk/placement/placement_map.h"
#include "backend/chunk/placement/shard_devices.h"
#include "base/probe.h"
#include "metadata/generation.h"

namespace twinblk::placement {
namespace {

using proto::Replica;

// A replica that gives way is retained, so nothing is erased.
void adopt_complete_holders(proto::PlacementGroup& group, std::uint64_t map_version,
                            std::span<const ShardObservation> observations) {
  const auto is_complete = [&](std::uint32_t shard_id) {
    return observations[shard_id].get_replica_status(group.index()).is_complete();
  };
  auto& replicas = *group.mutable_replicas();
  for (const std::uint32_t shard_id : list_holder_ids(group)) {
    auto replica = std::ranges::find(replicas, shard_id, &Replica::shard_id);
    if (!is_complete(shard_id) ||
        (replica != replicas.end() && is_in_sync(*replica) && !has_absent_device(*replica))) {
      continue;
    }
    if (replica == replicas.end() && replicas.size() == kMaxReplicaCount) {
      replica = std::ranges::find_if_not(replicas, is_complete, &Replica::shard_id);
      if (replica == replicas.end()) {
        continue;
      }
      retain_shard(group, replica->shard_id(), map_version);
    }
    COUNT_PROBE("placement.unlisted_replica_adopted");
    Replica& adopted = replica == replicas.end() ? *replicas.Add() : *replica;
    adopted.Clear();
    adopted.set_shard_id(shard_id);
    adopted.set_state(proto::REPLICA_STATE_IN_SYNC);
    group.set_version(map_version);
  }
}

// The shards that may have blocks which a replica that could serve reads lacks.
std::vector<std::uint32_t> list_unmerged_holders(const proto::PlacementGroup& group,
                                                 std::span<const ShardObservation> observations) {
  const HolderEvidence evidence(group, observations);
  std::vector<std::uint32_t> holder_ids = list_holder_ids(group);
  std::erase_if(holder_ids, [&](std::uint32_t holder_id) {
    return std::ranges::none_of(group.replicas(), [&](const Replica& replica) {
      const auto& status = observations[replica.shard_id()].get_replica_status(group.index());
      return is_in_sync(replica) && status.is_caught_up() &&
             may_have_newer_blocks(group, holder_id) &&
             (status.group_version() != group.version() ||
              evidence.awaits_merge(replica.shard_id(), holder_id));
    });
  });
  return holder_ids;
}

// Each write is on two nodes, so one unreachable node hides none unless another is lost.
bool must_wait_for_shards(const proto::PlacementMap& map, const proto::PlacementGroup& group,
                          std::span<const std::uint32_t> shard_ids) {
  const std::uint64_t restored_version = get_generation_base(get_map_generation(map.version()));
  std::set<std::string_view> node_names(map.lost_node_names().begin(), map.lost_node_names().end());
  bool may_any_return = false;
  for (const std::uint32_t shard_id : shard_ids) {
    const proto::PlacementShard& shard = map.shards(static_cast<int>(shard_id));
    if (!shard.is_suspended()) {
      return true;
    }
    may_any_return |= !shard.is_removed();
    if (!shard.is_removed() || shard.version() > restored_version) {
      node_names.insert(shard.node_name());
    }
  }
  return group.needs_every_write() && may_any_return && node_names.size() > 1;
}

}  // namespace

bool HolderEvidence::has_current_status(std::uint32_t shard_id) const {
  return get_status(shard_id).is_caught_up() &&
         get_status(shard_id).group_version() == group_version_;
}

bool HolderEvidence::is_exhausted(std::uint32_t replica_id, std::uint32_t holder_id) const {
  return has_current_status(replica_id) &&
         std::ranges::count(get_status(replica_id).exhausted_shard_ids(), holder_id) > 0;
}

// A retained holder that started empty may have acknowledged writes which the others lost.
bool HolderEvidence::awaits_merge(std::uint32_t replica_id, std::uint32_t holder_id) const {
  return std::ranges::count(get_status(replica_id).unmerged_shard_ids(), holder_id) > 0 &&
         (!get_status(holder_id).has_started_empty() || is_retained(group_, holder_id));
}

bool HolderEvidence::is_merged_by_any(std::uint32_t holder_id) const {
  return std::ranges::any_of(group_.replicas(), [&](const Replica& replica) {
    return is_in_sync(replica) && replica.shard_id() != holder_id &&
           has_current_status(replica.shard_id()) && !awaits_merge(replica.shard_id(), holder_id);
  });
}

bool HolderEvidence::is_merged_by_all(std::uint32_t holder_id) const {
  return std::ranges::all_of(group_.replicas(), [&](const Replica& replica) {
    return !is_in_sync(replica) || replica.shard_id() == holder_id ||
           (has_current_status(replica.shard_id()) && !awaits_merge(replica.shard_id(), holder_id));
  });
}

bool HolderEvidence::is_dispensable(std::uint32_t holder_id,
                                    std::span<const std::uint32_t> final_ids) const {
  const Replica* replica =
      is_retained(group_, holder_id) ? nullptr : find_replica(group_, holder_id);
  // Each block of an unfinished copy was intact on its source a moment ago.
  if (replica != nullptr && is_joining(*replica) && get_status(holder_id).has_started_empty() &&
      !get_status(holder_id).needs_verification() && !has_bad_blocks()) {
    return true;
  }
  const bool has_intact_copy = std::ranges::any_of(final_ids, [&](std::uint32_t shard_id) {
    const proto::ReplicaStatus& status = get_status(shard_id);
    return !status.needs_verification() &&
           (!status.has_bad_blocks() || is_exhausted(shard_id, holder_id));
  });
  // An eviction retains the shard unless it was merged.
  return has_intact_copy &&
         ((replica != nullptr && !is_active(*replica)) || is_merged_by_all(holder_id));
}

bool HolderEvidence::has_bad_blocks() const {
  return std::ranges::any_of(group_.replicas(), [&](const Replica& replica) {
    return is_in_sync(replica) && get_status(replica.shard_id()).has_bad_blocks();
  });
}

bool HolderEvidence::has_unreadable_blocks() const {
  return std::ranges::any_of(group_.replicas(), [&](const Replica& replica) {
    return is_in_sync(replica) && get_status(replica.shard_id()).has_bad_blocks() &&
           std::ranges::all_of(list_holder_ids(group_), [&](std::uint32_t holder_id) {
             return !observations_[holder_id].status || is_exhausted(replica.shard_id(), holder_id);
           });
  });
}

void retain_shard(proto::PlacementGroup& group, std::uint32_t shard_id, std::uint64_t map_version) {
  if (!is_retained(group, shard_id)) {
    COUNT_PROBE("placement.shard_retained");
    group.add_retained_shard_ids(shard_id);
    group.set_version(map_version);
  }
}

void apply_inventories(proto::PlacementMap& map, std::span<const ShardObservation> observations) {
  for (proto::PlacementShard& shard : *map.mutable_shards()) {
    const std::optional<proto::ShardStatus>& status = observations[shard.id()].status;
    if (!shard.needs_inventory() || !status || !status->has_inventory()) {
      continue;
    }
    for (const proto::ReplicaStatus& entry : status->replicas()) {
      if (entry.group_version() == 0 && entry.group_index() < map.group_count()) {
        retain_shard(*map.mutable_groups(static_cast<int>(entry.group_index())), shard.id(),
                     map.version());
      }
    }
    shard.set_needs_inventory(false);
    shard.set_version(map.version());
  }
  const bool follows_restore =
      std::ranges::any_of(observations, &ShardObservation::follows_restore);
  std::vector<std::uint32_t> unreported_ids;
  for (const proto::PlacementShard& shard : map.shards()) {
    if (shard.needs_inventory() && !observations[shard.id()].status) {
      unreported_ids.push_back(shard.id());
    }
  }
  for (proto::PlacementGroup& group : *map.mutable_groups()) {
    if (!group.is_unproven()) {
      continue;
    }
    const bool is_served = std::ranges::any_of(group.replicas(), [&](const Replica& replica) {
      const auto& status = observations[replica.shard_id()].get_replica_status(group.index());
      return status.is_caught_up() && status.group_version() == group.version();
    });
    if (!is_served) {
      adopt_complete_holders(group, map.version(), observations);
      continue;
    }
    std::vector<std::uint32_t> shard_ids = list_unmerged_holders(group, observations);
    shard_ids.insert(shard_ids.end(), unreported_ids.begin(), unreported_ids.end());
    // A replica that missed the poll may be caught up without having merged the holders.
    for (const Replica& replica : group.replicas()) {
      if (is_in_sync(replica) && !observations[replica.shard_id()].status) {
        shard_ids.push_back(replica.shard_id());
      }
    }
    if (!follows_restore && !must_wait_for_shards(map, group, shard_ids)) {
      group.set_is_unproven(false);
      group.set_version(map.version());
    }
  }
  if (!has_unproven_group(map)) {
    map.clear_lost_node_names();
  }
}

}  // namespace twinblk::placement
