#include "backend/chunk/placement/replica_planner.h"

#include <absl/container/inlined_vector.h>

#include <map>
#include <tuple>
#include <vector>

#include "backend/chunk/placement/group_holders.h"
#include "backend/chunk/placement/placement_map.h"
#include "backend/chunk/placement/shard_devices.h"
#include "base/probe.h"

namespace twinblk::placement {
namespace {

using proto::PlacementGroup;
using proto::Replica;
using RackSet = absl::InlinedVector<std::size_t, kMaxReplicaCount>;
using ShardIds = absl::InlinedVector<std::uint32_t, kReplicaCount>;

// Rebalancing starts no further move to a shard with this many joining replicas.
constexpr int kMaxJoiningCount = 16;
// The most that a move may fill its target. A shard starts to give groups away at 95%, so the gaps
// keep a group from moving back and forth.
constexpr double kMaxUniformFill = 0.95;  // While the group's other shards are as full.
constexpr double kMaxReliefFill = 0.9;
constexpr double kMaxRebalanceFill = 0.85;
// The planner runs again when a shard's fill crosses one of this many steps.
constexpr double kFillStepCount = 100;

bool contains_rack(const RackSet& racks, std::size_t rack) {
  return std::ranges::find(racks, rack) != racks.end();
}

class ReplicaPlanner {
 public:
  ReplicaPlanner(proto::PlacementMap& map, std::span<const ShardObservation> observations);

  bool create_groups();
  void update_group(PlacementGroup& group);
  void rebalance_group(PlacementGroup& group);

 private:
  struct ShardLoad {
    std::size_t rack = 0;
    int replica_count = 0;  // Active and not outgoing.
    int joining_count = 0;
    int outgoing_count = 0;
    DataSize incoming_size;  // What its joining replicas have yet to copy.
  };
  struct Rack {
    std::vector<std::uint32_t> candidates;        // The shards that may receive replicas.
    std::optional<std::uint32_t> best_candidate;  // Empty until it is needed.
  };

  const proto::PlacementShard& get_shard(std::uint32_t shard_id) const {
    return map_.shards(static_cast<int>(shard_id));
  }
  const ShardObservation& get_observation(const Replica& replica) const {
    return observations_[replica.shard_id()];
  }
  const proto::ReplicaStatus& get_status(const PlacementGroup& group,
                                         const Replica& replica) const {
    return get_observation(replica).get_replica_status(group.index());
  }
  std::size_t get_rack(const Replica& replica) const { return loads_[replica.shard_id()].rack; }
  bool is_suspended(const Replica& replica) const {
    return get_shard(replica.shard_id()).is_suspended();
  }
  bool is_usable(const Replica& replica) const {
    return get_observation(replica).status && !is_suspended(replica);
  }
  bool is_out_of_space(const Replica& replica) const {
    const ShardObservation& observation = get_observation(replica);
    return observation.status && observation.status->is_out_of_space();
  }
  // True for a replica that can be one of the final three.
  bool is_permanent(const PlacementGroup& group, const Replica& replica) const {
    return is_in_sync(replica) && is_usable(replica) && get_status(group, replica).is_caught_up() &&
           !has_absent_device(replica) && !get_observation(replica).is_leaving &&
           !replica.is_outgoing();
  }
  // Replicas per byte of capacity, after adding `extra_count`. Requires a status.
  double get_load(std::uint32_t shard_id, int extra_count) const {
    return (loads_[shard_id].replica_count + extra_count) /
           (static_cast<double>(observations_[shard_id].status->size_bytes()) + 1);
  }

  // Once its joining replicas have caught up and it has copied `extra_size` more.
  double get_projected_fill(std::uint32_t shard_id, DataSize extra_size) const {
    extra_size.add_size(loads_[shard_id].incoming_size, 1);
    return observations_[shard_id].get_fill_fraction(extra_size);
  }
  DataSize get_group_bytes(const PlacementGroup& group) const {
    return group_bytes_[group.index()];
  }

  template <typename Predicate>
  RackSet collect_racks(const PlacementGroup& group, Predicate predicate) const {
    RackSet racks;
    for (const Replica& replica : group.replicas()) {
      if (predicate(replica) && !contains_rack(racks, get_rack(replica))) {
        racks.push_back(get_rack(replica));
      }
    }
    return racks;
  }

  bool is_better_candidate(std::uint32_t left_id, std::uint32_t right_id) const;
  std::optional<std::uint32_t> choose_shard(const PlacementGroup& group,
                                            const RackSet& excluded_racks);
  void count_replica(const PlacementGroup& group, const Replica& replica, int sign);
  void set_replica(PlacementGroup& group, Replica& replica, proto::ReplicaState state,
                   bool is_outgoing = false);
  void add_replica(PlacementGroup& group, std::uint32_t shard_id, proto::ReplicaState state);
  void remove_replica(PlacementGroup& group, int position);

  bool may_evict_from(const PlacementGroup& group, const Replica& replica) const;
  bool is_only_full_replica(const PlacementGroup& group, const Replica& replica) const;
  bool is_useful_move(const PlacementGroup& group, const Replica& replica,
                      std::uint32_t target_id) const;
  void promote_replicas(PlacementGroup& group);
  void evict_replicas(PlacementGroup& group, const HolderEvidence& evidence);
  ShardIds choose_final_replicas(const PlacementGroup& group) const;
  bool must_await_absent_devices(const Replica& replica) const;
  void remove_surplus_replicas(PlacementGroup& group, const HolderEvidence& evidence);
  void release_retained_shards(PlacementGroup& group, const HolderEvidence& evidence);
  void readmit_replicas(PlacementGroup& group);
  void cancel_oversized_copies(PlacementGroup& group, const HolderEvidence& evidence);
  bool has_space_for_replacement(const PlacementGroup& group, std::uint32_t shard_id) const;
  bool make_room_for_replica(PlacementGroup& group);
  void add_replacements(PlacementGroup& group);

  proto::PlacementMap& map_;
  std::span<const ShardObservation> observations_;
  std::vector<ShardLoad> loads_;
  std::vector<Rack> racks_;
  std::vector<DataSize> group_bytes_;  // By group index: the size of its largest in-sync replica.
  DataSize mean_group_bytes_;
  bool has_absent_devices_ = false;
};

ReplicaPlanner::ReplicaPlanner(proto::PlacementMap& map,
                               std::span<const ShardObservation> observations)
    : map_(map),
      observations_(observations),
      loads_(observations.size()),
      group_bytes_(map.group_count()) {
  std::map<std::string, std::size_t> rack_indexes;
  for (const proto::PlacementShard& shard : map.shards()) {
    const std::size_t rack = rack_indexes.emplace(shard.rack(), rack_indexes.size()).first->second;
    racks_.resize(rack_indexes.size());
    loads_[shard.id()].rack = rack;
    has_absent_devices_ |= !shard.absent_devices().empty();
    const ShardObservation& observation = observations[shard.id()];
    if (observation.status && !shard.is_suspended() && !observation.is_leaving &&
        !observation.status->is_nearly_full()) {
      racks_[rack].candidates.push_back(shard.id());
    }
  }
  for (const PlacementGroup& group : map.groups()) {
    DataSize& size = group_bytes_[group.index()];
    for (const Replica& replica : group.replicas()) {
      if (is_in_sync(replica)) {
        size = std::max(size, DataSize::from_status(get_status(group, replica)));
      }
    }
    mean_group_bytes_.add_size(size, 1.0 / map.groups_size());
    for (const Replica& replica : group.replicas()) {
      count_replica(group, replica, 1);
    }
  }
}

// Ties are broken differently at each load, which spreads a shard's groups over many peers.
bool ReplicaPlanner::is_better_candidate(std::uint32_t left_id, std::uint32_t right_id) const {
  const auto get_rank = [&](std::uint32_t shard_id) {
    const auto replica_count = static_cast<std::uint64_t>(loads_[shard_id].replica_count);
    return std::tuple(std::max(get_projected_fill(shard_id, mean_group_bytes_), kMaxRebalanceFill),
                      get_load(shard_id, 1), combine_hash(shard_id, replica_count));
  };
  return get_rank(left_id) < get_rank(right_id);
}

std::optional<std::uint32_t> ReplicaPlanner::choose_shard(const PlacementGroup& group,
                                                          const RackSet& excluded_racks) {
  std::optional<std::uint32_t> best_id;
  for (std::size_t index = 0; index < racks_.size(); ++index) {
    Rack& rack = racks_[index];
    if (rack.candidates.empty() || contains_rack(excluded_racks, index)) {
      continue;
    }
    if (!rack.best_candidate) {
      rack.best_candidate = std::ranges::min(
          rack.candidates, std::bind_front(&ReplicaPlanner::is_better_candidate, this));
    }
    if (find_replica(group, *rack.best_candidate) == nullptr &&
        (!best_id || is_better_candidate(*rack.best_candidate, *best_id))) {
      best_id = rack.best_candidate;
    }
  }
  return best_id;
}

void ReplicaPlanner::count_replica(const PlacementGroup& group, const Replica& replica, int sign) {
  ShardLoad& load = loads_[replica.shard_id()];
  load.replica_count += is_active(replica) && !replica.is_outgoing() ? sign : 0;
  load.joining_count += is_joining(replica) ? sign : 0;
  load.outgoing_count += replica.is_outgoing() ? sign : 0;
  if (is_joining(replica)) {
    const DataSize copied_size = DataSize::from_status(get_status(group, replica));
    load.incoming_size.add_size(get_group_bytes(group).compute_excess(copied_size), sign);
  }
  racks_[load.rack].best_candidate.reset();
}

void ReplicaPlanner::set_replica(PlacementGroup& group, Replica& replica, proto::ReplicaState state,
                                 bool is_outgoing) {
  count_replica(group, replica, -1);
  replica.set_state(state);
  replica.set_is_outgoing(is_outgoing);
  if (!is_in_sync(replica)) {
    replica.clear_absent_device_number();
  }
  count_replica(group, replica, 1);
  group.set_version(map_.version());
}

void ReplicaPlanner::add_replica(PlacementGroup& group, std::uint32_t shard_id,
                                 proto::ReplicaState state) {
  Replica& replica = *group.add_replicas();
  replica.set_shard_id(shard_id);
  replica.set_state(proto::REPLICA_STATE_EVICTED);
  set_replica(group, replica, state);
}

void ReplicaPlanner::remove_replica(PlacementGroup& group, int position) {
  count_replica(group, group.replicas(position), -1);
  group.mutable_replicas()->DeleteSubrange(position, 1);
  group.set_version(map_.version());
}

bool ReplicaPlanner::create_groups() {
  for (std::uint32_t index = 0; index < map_.group_count(); ++index) {
    PlacementGroup& group = *map_.add_groups();
    group.set_index(index);
    RackSet racks;
    while (group.replicas_size() < kReplicaCount) {
      const std::optional<std::uint32_t> shard_id = choose_shard(group, racks);
      if (!shard_id) {
        return false;
      }
      add_replica(group, *shard_id, proto::REPLICA_STATE_IN_SYNC);
      racks.push_back(loads_[*shard_id].rack);
    }
  }
  return true;
}

// A replica that caught up at an earlier version may have been evicted since.
void ReplicaPlanner::promote_replicas(PlacementGroup& group) {
  const std::uint64_t version = group.version();
  for (Replica& replica : *group.mutable_replicas()) {
    const proto::ReplicaStatus& status = get_status(group, replica);
    if (!status.is_caught_up() || status.group_version() != version) {
      continue;
    }
    if (is_joining(replica)) {
      COUNT_PROBE("placement.replica_promoted");
      set_replica(group, replica, proto::REPLICA_STATE_IN_SYNC);
    } else if (has_absent_device(replica)) {
      COUNT_PROBE("placement.absent_device_superseded");
      replica.clear_absent_device_number();
      group.set_version(map_.version());
    }
  }
}

// I13: two complete in-sync replicas remain. The exception needs the operator's `node remove`, and
// lets the last replica serve without a peer to compare with. Writes still wait for a second one.
bool ReplicaPlanner::may_evict_from(const PlacementGroup& group, const Replica& replica) const {
  const RackSet remaining_racks = collect_racks(group, [&](const Replica& other) {
    return &other != &replica && is_in_sync(other) && is_usable(other) &&
           !has_absent_device(other) && get_status(group, other).is_complete();
  });
  const ShardObservation& observation = get_observation(replica);
  const bool is_abandoned = observation.is_removed && observation.is_overdue && !observation.status;
  return std::ssize(remaining_racks) >= (is_abandoned ? 1 : kMinInSyncCount);
}

// A full shard is then treated like a failed one. When the others are about to fill too, writes
// wait with three replicas instead.
bool ReplicaPlanner::is_only_full_replica(const PlacementGroup& group,
                                          const Replica& replica) const {
  const auto has_space = [&](const Replica& other) {
    return &other == &replica || !is_in_sync(other) ||
           (!is_out_of_space(other) && get_observation(other).get_fill_fraction() < kMaxReliefFill);
  };
  return is_out_of_space(replica) && std::ranges::all_of(group.replicas(), has_space);
}

// An incomplete replica is readmitted in the same step, so that writes continue while it catches
// up.
void ReplicaPlanner::evict_replicas(PlacementGroup& group, const HolderEvidence& evidence) {
  for (Replica& replica : *group.mutable_replicas()) {
    const bool is_evictable =
        is_in_sync(replica)
            ? (is_suspended(replica) || is_incomplete(replica, get_status(group, replica)) ||
               is_only_full_replica(group, replica)) &&
                  may_evict_from(group, replica)
            : is_suspended(replica) || is_out_of_space(replica);
    if (is_active(replica) && is_evictable) {
      COUNT_PROBE("placement.replica_evicted");
      // The remaining replicas may have restarted on devices that lack the latest writes.
      if (is_in_sync(replica) && !evidence.is_merged_by_any(replica.shard_id())) {
        retain_shard(group, replica.shard_id(), map_.version());
      }
      set_replica(group, replica, proto::REPLICA_STATE_EVICTED);
    }
  }
}

// Returns three shards in different racks, or none.
ShardIds ReplicaPlanner::choose_final_replicas(const PlacementGroup& group) const {
  absl::InlinedVector<const Replica*, kMaxReplicaCount> permanent_replicas;
  for (const Replica& replica : group.replicas()) {
    if (is_permanent(group, replica)) {
      permanent_replicas.push_back(&replica);
    }
  }
  std::ranges::sort(permanent_replicas, {}, [&](const Replica* replica) {
    return std::pair(get_load(replica->shard_id(), 0), replica->shard_id());
  });
  RackSet racks;
  ShardIds shard_ids;
  for (const Replica* replica : permanent_replicas) {
    if (std::ssize(racks) < kReplicaCount && !contains_rack(racks, get_rack(*replica))) {
      racks.push_back(get_rack(*replica));
      shard_ids.push_back(replica->shard_id());
    }
  }
  return std::ssize(shard_ids) == kReplicaCount ? shard_ids : ShardIds();
}

// An operator who returns the devices that `twinblk status` asks for removes the present ones,
// which must not have become the only ones of another group.
bool ReplicaPlanner::must_await_absent_devices(const Replica& replica) const {
  const ShardObservation& observation = get_observation(replica);
  return has_absent_devices_ && is_in_sync(replica) && !has_absent_device(replica) &&
         is_usable(replica) && !observation.is_leaving && !observation.status->is_nearly_full();
}

// Without evidence, a running replica stays and a stopped one is retained.
void ReplicaPlanner::remove_surplus_replicas(PlacementGroup& group,
                                             const HolderEvidence& evidence) {
  const ShardIds final_ids = choose_final_replicas(group);
  for (int position = group.replicas_size() - 1; position >= 0 && !final_ids.empty(); --position) {
    const Replica& replica = group.replicas(position);
    const bool is_dispensable = evidence.is_dispensable(replica.shard_id(), final_ids);
    if (std::ranges::count(final_ids, replica.shard_id()) > 0 ||
        must_await_absent_devices(replica) ||
        (!is_dispensable && (!is_suspended(replica) || get_observation(replica).status))) {
      continue;
    }
    if (!is_dispensable) {
      retain_shard(group, replica.shard_id(), map_.version());
    }
    COUNT_PROBE("placement.replica_removed");
    remove_replica(group, position);
  }
}

void ReplicaPlanner::release_retained_shards(PlacementGroup& group,
                                             const HolderEvidence& evidence) {
  const auto may_release = [&](std::uint32_t shard_id) {
    // Its replica keeps the data.
    if (find_replica(group, shard_id) != nullptr) {
      return evidence.is_merged_by_all(shard_id);
    }
    const ShardIds final_ids = choose_final_replicas(group);
    const ShardObservation& observation = observations_[shard_id];
    return evidence.is_dispensable(shard_id, final_ids) ||
           (observation.is_removed && !observation.status && !final_ids.empty() &&
            !evidence.has_bad_blocks());
  };
  auto& shard_ids = *group.mutable_retained_shard_ids();
  for (int position = shard_ids.size() - 1; position >= 0; --position) {
    if (may_release(shard_ids[position])) {
      shard_ids.erase(shard_ids.begin() + position);
      group.set_version(map_.version());
    }
  }
}

void ReplicaPlanner::readmit_replicas(PlacementGroup& group) {
  const RackSet racks = collect_racks(group, [&](const Replica& replica) {
    return is_in_sync(replica) && !is_suspended(replica) && !get_observation(replica).is_leaving;
  });
  for (Replica& replica : *group.mutable_replicas()) {
    if (!is_active(replica) && is_usable(replica) && !is_out_of_space(replica) &&
        std::ssize(racks) < kReplicaCount && !contains_rack(racks, get_rack(replica))) {
      COUNT_PROBE("placement.replica_readmitted");
      set_replica(group, replica, proto::REPLICA_STATE_JOINING);
    }
  }
}

// The groups have grown since their copies began, or the shard has a smaller device now. If it
// filled, it would be evicted from its complete groups too.
void ReplicaPlanner::cancel_oversized_copies(PlacementGroup& group,
                                             const HolderEvidence& evidence) {
  for (int position = group.replicas_size() - 1; position >= 0; --position) {
    const Replica& replica = group.replicas(position);
    if (is_joining(replica) && get_projected_fill(replica.shard_id(), {}) > 1 &&
        !get_status(group, replica).is_complete() && may_evict_from(group, replica)) {
      COUNT_PROBE("placement.oversized_copy_cancelled");
      if (evidence.has_bad_blocks()) {
        retain_shard(group, replica.shard_id(), map_.version());
      }
      remove_replica(group, position);
    }
  }
}

// The target keeps space for the growth of its groups, unless their other shards have none either.
bool ReplicaPlanner::has_space_for_replacement(const PlacementGroup& group,
                                               std::uint32_t shard_id) const {
  const bool has_full_peer = std::ranges::any_of(group.replicas(), [&](const Replica& replica) {
    return is_in_sync(replica) && get_observation(replica).get_fill_fraction() >= kMaxReliefFill;
  });
  return get_projected_fill(shard_id, get_group_bytes(group)) <=
         (has_full_peer ? kMaxUniformFill : kMaxReliefFill);
}

// Repeated failures can fill a group with evicted replicas, or with several in one rack.
bool ReplicaPlanner::make_room_for_replica(PlacementGroup& group) {
  const auto is_redundant = [&](const Replica& replica) {
    const RackSet other_racks = collect_racks(group, [&](const Replica& other) {
      return &other != &replica && is_permanent(group, other);
    });
    return (get_observation(replica).is_leaving || contains_rack(other_racks, get_rack(replica))) &&
           may_evict_from(group, replica);
  };
  for (const bool may_be_active : {false, true}) {
    for (int position = kMaxReplicaCount - 1;
         position >= 0 && group.replicas_size() == kMaxReplicaCount; --position) {
      const Replica& replica = group.replicas(position);
      if (may_be_active ? is_redundant(replica) : !is_active(replica)) {
        COUNT_PROBE("placement.full_group_trimmed");
        retain_shard(group, replica.shard_id(), map_.version());
        remove_replica(group, position);
      }
    }
  }
  return group.replicas_size() < kMaxReplicaCount;
}

void ReplicaPlanner::add_replacements(PlacementGroup& group) {
  // A suspended replica that could not be evicted blocks writes, so nothing is worth waiting for.
  // If it is only slow, a second copy from the same source would delay one that has begun.
  const bool is_copying = std::ranges::any_of(group.replicas(), is_joining);
  const bool is_blocked = std::ranges::any_of(group.replicas(), [&](const Replica& replica) {
    return is_in_sync(replica) && is_suspended(replica) &&
           !(is_copying && get_observation(replica).status);
  });
  RackSet racks = collect_racks(group, [&](const Replica& replica) {
    const ShardObservation& observation = get_observation(replica);
    if (is_suspended(replica)) {
      return !observation.is_leaving && !observation.is_overdue && !is_blocked;
    }
    return !observation.is_leaving && is_active(replica);
  });
  while (std::ssize(racks) < kReplicaCount) {
    const std::optional<std::uint32_t> shard_id = choose_shard(group, racks);
    if (!shard_id || !has_space_for_replacement(group, *shard_id) ||
        !make_room_for_replica(group)) {
      return;
    }
    COUNT_PROBE("placement.replacement_added");
    add_replica(group, *shard_id, proto::REPLICA_STATE_JOINING);
    racks.push_back(loads_[*shard_id].rack);
  }
}

bool ReplicaPlanner::is_useful_move(const PlacementGroup& group, const Replica& replica,
                                    std::uint32_t target_id) const {
  if (get_observation(replica).status->is_nearly_full() &&
      loads_[replica.shard_id()].outgoing_count == 0 &&
      get_projected_fill(target_id, get_group_bytes(group)) <= kMaxReliefFill) {
    return true;
  }
  return get_load(target_id, 1) <= get_load(replica.shard_id(), -1) &&
         get_projected_fill(target_id, get_group_bytes(group)) <= kMaxRebalanceFill;
}

void ReplicaPlanner::rebalance_group(PlacementGroup& group) {
  const auto& replicas = group.replicas();
  if (group.version() == map_.version() || std::ranges::any_of(replicas, is_joining)) {
    return;
  }
  // Without three others, a replica that is still outgoing belongs to a move that has failed.
  for (Replica& replica : *group.mutable_replicas()) {
    if (replica.is_outgoing() && choose_final_replicas(group).empty()) {
      set_replica(group, replica, replica.state());
      return;
    }
  }
  if (replicas.size() != kReplicaCount ||
      !std::ranges::all_of(replicas,
                           [&](const Replica& replica) { return is_permanent(group, replica); })) {
    return;
  }
  for (Replica& replica : *group.mutable_replicas()) {
    const std::optional<std::uint32_t> target_id = choose_shard(
        group, collect_racks(group, [&](const Replica& other) { return &other != &replica; }));
    if (target_id && is_useful_move(group, replica, *target_id) &&
        loads_[*target_id].joining_count < kMaxJoiningCount &&
        get_shard(*target_id).suspension_count() <= 1) {
      COUNT_PROBE("placement.replica_rebalanced");
      set_replica(group, replica, replica.state(), true);
      add_replica(group, *target_id, proto::REPLICA_STATE_JOINING);
      return;
    }
  }
}

void ReplicaPlanner::update_group(PlacementGroup& group) {
  const HolderEvidence evidence(group, observations_);
  promote_replicas(group);
  release_retained_shards(group, evidence);
  evict_replicas(group, evidence);
  if (group.replicas_size() > kReplicaCount) {
    remove_surplus_replicas(group, evidence);
  }
  readmit_replicas(group);
  cancel_oversized_copies(group, evidence);
  add_replacements(group);
}

}  // namespace

bool create_groups(proto::PlacementMap& map, std::span<const ShardObservation> observations) {
  return ReplicaPlanner(map, observations).create_groups();
}

void update_groups(proto::PlacementMap& map, std::span<const ShardObservation> observations) {
  apply_inventories(map, observations);
  ReplicaPlanner planner(map, observations);
  for (PlacementGroup& group : *map.mutable_groups()) {
    planner.update_group(group);
  }
  // A shard that has returned seems empty until all of its replicas are readmitted.
  for (PlacementGroup& group : *map.mutable_groups()) {
    planner.rebalance_group(group);
  }
}

std::uint64_t compute_input_digest(const proto::PlacementMap& map,
                                   std::span<const ShardObservation> observations) {
  std::uint64_t digest = map.version();
  const auto add_values = [&](auto... values) { ((digest = combine_hash(digest, values)), ...); };
  for (const ShardObservation& shard : observations) {
    add_values(shard.is_leaving, shard.is_removed, shard.is_overdue, shard.follows_restore,
               shard.status.has_value());
    if (shard.status) {
      add_values(shard.status->size_bytes(), shard.status->is_nearly_full(),
                 shard.status->is_out_of_space(), shard.status->has_inventory(),
                 static_cast<std::uint64_t>(kFillStepCount * shard.get_fill_fraction()));
      for (const proto::ReplicaStatus& replica : shard.status->replicas()) {
        add_values(replica.group_index(), replica.group_version(), replica.is_caught_up(),
                   replica.is_complete(), replica.has_bad_blocks(), replica.needs_verification(),
                   replica.has_started_empty(),
                   static_cast<std::uint64_t>(replica.unmerged_shard_ids_size()));
        std::ranges::for_each(replica.unmerged_shard_ids(), add_values);
        std::ranges::for_each(replica.exhausted_shard_ids(), add_values);
      }
    }
  }
  return digest;
}

}  // namespace twinblk::placement
