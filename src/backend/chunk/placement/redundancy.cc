#include "backend/chunk/placement/redundancy.h"

#include <map>
#include <set>

#include "backend/chunk/placement/group_holders.h"
#include "backend/chunk/placement/placement_map.h"
#include "backend/chunk/placement/shard_devices.h"

namespace twinblk::placement {
namespace {

constexpr std::size_t kMaxNodeProblemCount = 10;
constexpr int kWarningFillPercent = 80;

struct GroupCounts {
  int unreadable_count = 0;
  int unwritable_count = 0;
  int degraded_count = 0;
  int lost_count = 0;
  int corrupt_count = 0;
  int merging_count = 0;
  std::set<std::string> required_nodes;
};

// Returns an empty string for a replica that counts as a verified copy.
std::string describe_replica_problem(const proto::Replica& replica,
                                     const proto::PlacementShard& shard,
                                     const ShardObservation& observation,
                                     const proto::ReplicaStatus& status) {
  if (!observation.status) {
    return fmt::format("is unavailable: {}", observation.error);
  }
  if (has_absent_device(replica)) {
    const int index = static_cast<int>(replica.absent_device_number()) - 1;
    return fmt::format(
        "runs on an empty or outdated device; unless it catches up, restart it with the device "
        "that holds its data (format_id={:x})",
        shard.absent_devices(index).format_id());
  }
  if (shard.is_suspended()) {
    return "is suspended because it was slow or unreachable";
  }
  if (!is_in_sync(replica) || !status.is_caught_up()) {
    return "is catching up";
  }
  return status.has_bad_blocks() ? "has bad blocks that await repair" : "";
}

void assess_group(const proto::PlacementMap& map, const proto::PlacementGroup& group,
                  std::span<const ShardObservation> observations, GroupCounts& counts,
                  std::map<std::string, std::string>& node_problems) {
  std::set<std::string_view> verified_racks;
  std::map<std::string, std::string> problems;
  int writable_count = 0;
  bool is_readable = false;
  bool is_out_of_space = false;
  for (const proto::Replica& replica : group.replicas()) {
    const ShardObservation& observation = observations[replica.shard_id()];
    const proto::ReplicaStatus& status = observation.get_replica_status(group.index());
    std::string problem = describe_replica_problem(
        replica, map.shards(static_cast<int>(replica.shard_id())), observation, status);
    if (problem.empty()) {
      verified_racks.insert(observation.rack);
    } else {
      problems.emplace(observation.node_name, std::move(problem));
    }
    if (!observation.status) {
      continue;
    }
    if (observation.status->is_out_of_space()) {
      node_problems[observation.node_name] =
          "is full; delete volumes, discard data or add storage nodes";
      is_out_of_space |= is_in_sync(replica);
    }
    writable_count += is_in_sync(replica) && !is_incomplete(replica, status) ? 1 : 0;
    is_readable |= is_in_sync(replica) && status.is_caught_up();
  }
  const auto is_known_incomplete = [&](const proto::Replica& replica) {
    const ShardObservation& observation = observations[replica.shard_id()];
    return !is_in_sync(replica) ||
           is_incomplete(replica, observation.get_replica_status(group.index()));
  };
  const bool is_lost = !is_readable && std::ranges::any_of(group.replicas(), is_in_sync) &&
                       std::ranges::all_of(group.replicas(), is_known_incomplete);
  counts.lost_count += is_lost ? 1 : 0;
  counts.unreadable_count += is_readable ? 0 : 1;
  counts.unwritable_count += writable_count < kMinInSyncCount || is_out_of_space ? 1 : 0;
  if (std::ssize(verified_racks) < kReplicaCount) {
    ++counts.degraded_count;
    node_problems.merge(problems);
  }
}

void assess_holders(const proto::PlacementGroup& group,
                    std::span<const ShardObservation> observations, GroupCounts& counts,
                    std::map<std::string, std::string>& node_problems) {
  const HolderEvidence evidence(group, observations);
  const bool is_corrupt = evidence.has_unreadable_blocks();
  bool is_merging = false;
  for (const std::uint32_t holder_id : list_holder_ids(group)) {
    const ShardObservation& holder = observations[holder_id];
    if (is_corrupt && !holder.status && !holder.is_removed) {
      node_problems[holder.node_name] =
          "is unavailable and may hold the only intact copy of a block";
    }
    if (!holder.status && is_retained(group, holder_id) && evidence.has_bad_blocks()) {
      counts.required_nodes.insert(holder.node_name);
    }
    is_merging |=
        holder.status && may_have_newer_blocks(group, holder_id) &&
        std::ranges::any_of(group.replicas(), [&](const proto::Replica& replica) {
          return is_in_sync(replica) && evidence.awaits_merge(replica.shard_id(), holder_id);
        });
  }
  counts.corrupt_count += is_corrupt ? 1 : 0;
  counts.merging_count += is_merging || group.is_unproven() ? 1 : 0;
}

}  // namespace

RedundancyReport assess_redundancy(const proto::PlacementMap& map,
                                   std::span<const ShardObservation> observations) {
  if (map.version() == 0) {
    return {RedundancyLevel::kCritical,
            {"there is no placement map; it needs running storage nodes in three racks"}};
  }
  GroupCounts counts;
  std::map<std::string, std::string> node_problems;
  for (const proto::PlacementGroup& group : map.groups()) {
    assess_group(map, group, observations, counts, node_problems);
    assess_holders(group, observations, counts, node_problems);
  }

  RedundancyReport report{.level = RedundancyLevel::kOk, .required_nodes = counts.required_nodes};
  const auto add_problem = [&](int group_count, RedundancyLevel level, std::string_view problem) {
    if (group_count > 0) {
      report.level = std::max(report.level, level);
      report.problems.push_back(
          fmt::format("{} of {} placement groups {}", group_count, map.group_count(), problem));
    }
  };
  add_problem(counts.unreadable_count, RedundancyLevel::kCritical,
              "have no reachable replica that is caught up");
  add_problem(counts.lost_count, RedundancyLevel::kCritical,
              "lack the devices that hold their data, so destage waits; return one of those "
              "devices or, if all are destroyed, run `twinblk node abandon` with their nodes");
  add_problem(counts.corrupt_count, RedundancyLevel::kCritical,
              "have blocks without a reachable intact copy, which fail until they are written "
              "again; the logs of the storage nodes name the volumes");
  add_problem(counts.unwritable_count, RedundancyLevel::kCritical, "cannot accept writes");
  add_problem(counts.degraded_count, RedundancyLevel::kDegraded,
              "have verified replicas in fewer than three racks");
  add_problem(counts.merging_count, RedundancyLevel::kDegraded,
              "are being compared with a storage node that has returned");
  if (report.level == RedundancyLevel::kOk) {
    return report;
  }
  std::size_t listed_count = 0;
  for (const auto& [node_name, problem] : node_problems) {
    if (listed_count++ == kMaxNodeProblemCount) {
      report.problems.push_back(fmt::format("{} more storage nodes have problems",
                                            node_problems.size() - kMaxNodeProblemCount));
      break;
    }
    report.problems.push_back(fmt::format("storage node {} {}", node_name, problem));
  }
  return report;
}

std::vector<std::string> list_space_warnings(std::span<const ShardObservation> observations) {
  std::multimap<int, std::string, std::greater<>> nodes_by_percent;
  for (const ShardObservation& shard : observations) {
    nodes_by_percent.emplace(static_cast<int>(100 * shard.get_fill_fraction()), shard.node_name);
  }
  std::set<std::string> listed_nodes;
  std::vector<std::string> warnings;
  for (const auto& [percent, name] : nodes_by_percent) {
    if (percent >= kWarningFillPercent && warnings.size() < kMaxNodeProblemCount &&
        listed_nodes.insert(name).second) {
      warnings.push_back(fmt::format(
          "storage node {} is {}% full; delete volumes, discard data or add storage nodes", name,
          percent));
    }
  }
  return warnings;
}

}  // namespace twinblk::placement
