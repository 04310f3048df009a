#include "manager/store/cluster_membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>

#include "base/probe.h"
#include "manager/store/records.h"
#include "proto/conversion.pb.h"

namespace twinblk {
namespace {

using Generation = proto::GenerationRecord;

// A refused node repeats its request on every manager at least twice a second.
constexpr Duration kRefusalLifetime = std::chrono::seconds(5);
constexpr std::ptrdiff_t kMinWitnessCount = 2;
constexpr std::string_view kDeviceAdvice =
    "return the device to its cluster, or zero its first MiB to lose its contents, and restart "
    "the node";

// A node that joined an emptied etcd before the rollback was detected takes part in the restore.
bool is_admitted_by_restore(const Generation& generation, const proto::MetadataPosition& position) {
  return position.is_provisional() && generation.restore_id() != 0 &&
         (generation.state() == Generation::STATE_RESTORING ||
          position.restore_id() == generation.restore_id());
}

}  // namespace

bool has_placement_map(const MetadataReplica& replica) {
  return replica.find_entry("placement/version").value.has_value();
}

Status ClusterMembership::record_refusal(const std::string& node_name, Status error,
                                         const proto::MetadataPosition& journal_position,
                                         TimePoint now) {
  std::erase_if(refusals_, [now](const auto& entry) { return entry.second.expiry <= now; });
  const Refusal refusal{error, journal_position.cluster_id(), journal_position.is_provisional(),
                        now + kRefusalLifetime,
                        replica_.find_entry(make_node_key(node_name)).revision};
  if (refusals_.insert_or_assign(node_name, refusal).second) {
    spdlog::warn("{}", error);
  }
  return error;
}

Status ClusterMembership::check_cluster_ids(const Generation& generation,
                                            const std::string& node_name,
                                            const proto::MetadataPosition& position,
                                            TimePoint now) {
  const auto is_foreign = [&generation](std::uint64_t cluster_id) {
    return cluster_id != 0 && generation.cluster_id() != 0 && cluster_id != generation.cluster_id();
  };
  if (is_foreign(position.cluster_id()) && !is_admitted_by_restore(generation, position)) {
    COUNT_PROBE("manager.foreign_state_directory_refused");
    const bool may_be_emptied =
        generation.state() == Generation::STATE_ACTIVE && !has_placement_map(replica_);
    const Status error = make_error(
        ErrorCode::kRefused,
        "node {} is refused: its state directory belongs to cluster_id={:x}, but this cluster has "
        "{:x}. If etcd was emptied, keep that directory, and {}. Otherwise give the node its own "
        "state directory or an empty one, and restart it",
        node_name, position.cluster_id(), generation.cluster_id(),
        may_be_emptied ? "start the other nodes" : "follow docs/guide/backup.md");
    return record_refusal(node_name, error, position, now);
  }
  const std::uint64_t device_cluster_id = position.device().cluster_id() != 0
                                              ? position.device().cluster_id()
                                              : position.drive_position().cluster_id();
  if (is_foreign(device_cluster_id)) {
    COUNT_PROBE("manager.foreign_device_refused");
    const Status error = make_error(
        ErrorCode::kRefused,
        "node {} is refused: its device belongs to cluster_id={:x}, but this cluster has {:x}; {}",
        node_name, device_cluster_id, generation.cluster_id(), kDeviceAdvice);
    Status refusal = record_refusal(node_name, error, {}, now);
    refusals_.at(node_name).device_cluster_id = device_cluster_id;
    return refusal;
  }
  return {};
}

std::uint64_t ClusterMembership::find_map_id(std::uint64_t cluster_id) {
  std::uint64_t& map_id = map_ids_[cluster_id];
  proto::ChunkPlacement map;
  if (map_id == 0 && map.ParseFromString(replica_.find_entry("placement/map").value.value_or(""))) {
    map_id = map.map_id();
  }
  return map_id;
}

// Earlier versions registered foreign devices, which may hold this cluster's records since.
bool ClusterMembership::has_foreign_log(const std::string& node_name,
                                        const proto::DeviceOrigin& device) const {
  const auto cluster =
      parse_record<proto::ClusterRecord>(replica_.find_entry(std::string(kClusterKey)));
  const auto node = parse_record<proto::NodeRecord>(replica_.find_entry(make_node_key(node_name)));
  if (!cluster.is_ok() || !node.is_ok()) {
    return false;
  }
  const auto has_own_prefix = [&cluster](std::uint64_t volume_id) {
    return volume_id >> kVolumeCounterBits == cluster->first_volume_id() >> kVolumeCounterBits;
  };
  const auto has_format = [&device](const proto::ShardRecord& shard) {
    return shard.format_id() == device.format_id();
  };
  return std::ranges::none_of(device.volume_ids(), has_own_prefix) &&
         std::ranges::none_of(node->shards(), has_format);
}

Status ClusterMembership::check_device_contents(std::uint64_t cluster_id,
                                                const std::string& node_name,
                                                const proto::DeviceOrigin& device, TimePoint now) {
  std::string contents;
  if (device.cluster_id() != 0) {
    return {};
  }
  if (device.map_id() != 0 && device.map_id() != find_map_id(cluster_id)) {
    contents = fmt::format("the chunks of placement map_id={:x}", device.map_id());
  } else if (!device.volume_ids().empty() && has_foreign_log(node_name, device)) {
    contents = fmt::format("the write log of volume_id={}", device.volume_ids(0));
  } else {
    return {};
  }
  COUNT_PROBE("manager.foreign_device_refused");
  const Status error =
      make_error(ErrorCode::kRefused,
                 "node {} is refused: its device holds {}, which belongs to another cluster; {}",
                 node_name, contents, kDeviceAdvice);
  return record_refusal(node_name, error, {}, now);
}

Status ClusterMembership::check_unverified_claim(const std::string& node_name, Status error,
                                                 TimePoint now) {
  std::erase_if(claim_expiries_, [now](const auto& entry) { return entry.second <= now; });
  claim_expiries_[node_name] = now + kRefusalLifetime;
  if (std::ssize(claim_expiries_) >= kMinWitnessCount) {
    return {};
  }
  COUNT_PROBE("manager.unverified_claim_refused");
  return refuse_member(node_name, std::move(error), now);
}

Status ClusterMembership::refuse_member(const std::string& node_name, Status error, TimePoint now) {
  error = record_refusal(node_name, std::move(error), {}, now);
  refusals_.at(node_name).is_member = true;
  return error;
}

bool ClusterMembership::is_etcd_emptied(std::uint64_t cluster_id, TimePoint now) const {
  if (cluster_id == 0 || has_placement_map(replica_)) {
    return false;
  }
  std::ptrdiff_t witness_count = 0;
  bool had_placement_map = false;
  for (const auto& [node_name, refusal] : refusals_) {
    if ((refusal.journal_cluster_id == cluster_id || refusal.device_cluster_id == cluster_id) &&
        refusal.expiry > now) {
      ++witness_count;
      had_placement_map = had_placement_map || !refusal.is_provisional;
    }
  }
  return had_placement_map && witness_count >= kMinWitnessCount &&
         witness_count > std::ssize(list_members());
}

std::set<std::string> ClusterMembership::list_members() const {
  std::set<std::string> names;
  for (const KeyValue& entry : replica_.list_entries(std::string(kNodeKeyPrefix))) {
    const auto node = parse_record<proto::NodeRecord>(entry);
    if (node.is_ok() && node->role() != proto::NODE_ROLE_MANAGER) {
      names.insert(node->name());
    }
  }
  return names;
}

bool ClusterMembership::has_possible_member(std::uint64_t cluster_id,
                                            const std::set<std::string>& required_names,
                                            TimePoint now) const {
  std::set<std::string> names = list_members();
  for (const auto& [name, refusal] : refusals_) {
    const std::uint64_t shown_id =
        refusal.is_provisional ? 0
                               : std::max(refusal.journal_cluster_id, refusal.device_cluster_id);
    if (refusal.expiry > now && shown_id == 0) {
      names.insert(name);
    } else if (refusal.expiry > now && shown_id == cluster_id) {
      return true;
    }
  }
  return !names.empty() && std::ranges::includes(names, required_names);
}

bool ClusterMembership::is_current(const std::string& node_name, const Refusal& refusal,
                                   TimePoint now) const {
  return refusal.expiry > now &&
         refusal.node_revision == replica_.find_entry(make_node_key(node_name)).revision;
}

bool ClusterMembership::is_refused_member(const std::string& node_name, TimePoint now) const {
  const auto entry = refusals_.find(node_name);
  return entry != refusals_.end() && entry->second.is_member &&
         is_current(node_name, entry->second, now);
}

std::vector<std::string> ClusterMembership::list_recent_refusals(TimePoint now) const {
  std::vector<std::string> messages;
  for (const auto& [node_name, refusal] : refusals_) {
    if (is_current(node_name, refusal, now)) {
      messages.emplace_back(refusal.error.get_message());
    }
  }
  return messages;
}

}  // namespace twinblk
