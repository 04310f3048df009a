#include "manager/status/cluster_status.h"

#include <algorithm>
#include <chrono>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "manager/conversion/converter.h"
#include "manager/keys/key_commands.h"
#include "manager/nodes/host_capacity.h"
#include "manager/nodes/node_commands.h"
#include "manager/status/certificate_expiry.h"
#include "manager/status/fleet_survey.h"
#include "manager/status/link_diagnosis.h"
#include "manager/status/manager_visibility.h"
#include "manager/status/survey_plan.h"
#include "manager/status/volume_health.h"
#include "manager/upgrade/node_versions.h"
#include "metadata/lease/root_lease_transitions.h"
#include "qos/tuning.h"

namespace twinblk {
namespace {

constexpr int kMaxGuestWarningCount = 100;
constexpr Duration kProbeDelay = std::chrono::milliseconds(400);
constexpr Duration kStoreTimeout = std::chrono::seconds(3);
constexpr std::size_t kMaxListedProblemCount = 100;

struct Problem {
  RedundancyLevel level = RedundancyLevel::kDegraded;
  std::string description;
  bool is_cause = false;  // It explains other problems of its level, so it precedes them.
};

struct NodeDefect {
  std::string state;
  std::string description;
};

std::set<ShardId> list_fleet_shards(const MetadataCache& cache) {
  std::set<ShardId> shards;
  for (const auto& [name, node] : cache.get_nodes()) {
    if (!node.is_removed() || !cache.get_host_volume_ids(name).empty()) {
      for (int index = 0; index < node.shards_size(); ++index) {
        shards.insert({name, static_cast<std::uint32_t>(index)});
      }
    }
  }
  return shards;
}

std::optional<NodeDefect> find_node_defect(const FleetSurvey& survey, const Status& visibility,
                                           const proto::NodeRecord& node) {
  NodeDefect unregistered{"starting", "has not finished registering"};
  for (int index = 0; index < node.shards_size(); ++index) {
    const auto entry = survey.find({node.name(), static_cast<std::uint32_t>(index)});
    if (entry == survey.end() || node.shards(index).address().empty()) {
      return unregistered;
    }
    const Result<proto::HostReport>& report = entry->second;
    if (!report.is_ok()) {
      return NodeDefect{"down",
                        fmt::format("is {}: {}", visibility.is_ok() ? "down" : "unreachable",
                                    report.get_status())};
    }
    if (!report->device_error().empty()) {
      return NodeDefect{"failed",
                        fmt::format("has a failed cache device: {}", report->device_error())};
    }
    if (node.role() == proto::NODE_ROLE_HOST &&
        report->incarnation() != node.shards(index).incarnation()) {
      return unregistered;
    }
  }
  return std::nullopt;
}

// The host still serves and mirrors, so it is no defect of the node.
void add_read_cache_problems(const FleetSurvey& survey, std::vector<Problem>& problems) {
  for (const auto& [shard, report] : survey) {
    if (report.is_ok() && report->device_error().empty() && !report->read_cache_error().empty()) {
      problems.push_back({.description = fmt::format(
                              "host {} has a hung cache device in shard_index={}: {}",
                              shard.node_name, shard.shard_index, report->read_cache_error())});
    }
  }
}

// The host still serves and mirrors, and other nodes record the metadata's position too.
void add_journal_warnings(const FleetSurvey& survey, admin::v1::ClusterStatus& status) {
  std::set<std::string> hosts;
  for (const auto& [shard, report] : survey) {
    if (report.is_ok() && !report->journal_error().empty() &&
        hosts.insert(shard.node_name).second) {
      status.add_warnings(fmt::format("host {} cannot write to its state_directory: {}",
                                      shard.node_name, report->journal_error()));
    }
  }
}

void add_nodes(const ManagerContext& context, HostVolumeIndex& index, const FleetSurvey& survey,
               const Status& visibility, admin::v1::ClusterStatus& status,
               std::vector<Problem>& problems) {
  const MetadataCache& cache = context.cache;
  for (const auto& [name, record] : cache.get_nodes()) {
    if (record.is_removed()) {
      continue;
    }
    admin::v1::Node& node = *status.add_nodes() = describe_node(record);
    node.set_attached_paid_iops(index.get_host(record).attached_paid_iops);
    node.set_max_paid_iops(get_max_paid_iops(record));
    if (node.attached_paid_iops() >
        qos::kHostShardIops * static_cast<std::uint64_t>(record.shards_size())) {
      status.add_warnings(
          fmt::format("host {} has attached_paid_iops={} and shard_count={}, but a shard's CPU "
                      "serves about {}; move volumes to other hosts",
                      name, node.attached_paid_iops(), record.shards_size(), qos::kHostShardIops));
    }
    std::optional<NodeDefect> defect = find_node_defect(survey, visibility, record);
    if (!defect &&
        context.store.get_membership().is_refused_member(name, context.loop.get_time())) {
      defect = NodeDefect{"down", "is refused by the managers; see the warnings"};
    }
    if (defect) {
      node.set_state(defect->state);
      problems.push_back(
          {.description = fmt::format("{} {} {}", node.role(), name, defect->description)});
    } else if (!record.is_draining()) {
      node.set_state("up");
    }
  }
  add_read_cache_problems(survey, problems);
  add_journal_warnings(survey, status);
}

std::set<ShardId> list_silent_storage_shards(const MetadataCache& cache,
                                             const FleetSurvey& survey) {
  std::set<ShardId> shards;
  for (const auto& [shard, report] : survey) {
    const proto::NodeRecord* node = cache.find_node(shard.node_name);
    if (!report.is_ok() && node != nullptr && node->role() == proto::NODE_ROLE_STORAGE) {
      shards.insert(shard);
    }
  }
  return shards;
}

// The shards whose silence would make the health critical.
std::set<ShardId> list_critical_shards(const MetadataCache& cache, const FleetSurvey& survey,
                                       const SurveyPlan& plan, const RedundancyReport& backend) {
  std::set<ShardId> shards;
  if (std::ranges::all_of(survey, [](const auto& entry) { return entry.second.is_ok(); })) {
    return shards;
  }
  for (const auto& [volume_id, volume] : cache.get_volumes()) {
    if (!plan.healthy_volume_ids.contains(volume_id)) {
      shards.merge(list_decisive_shards(cache, survey, volume));
    }
  }
  if (backend.level == RedundancyLevel::kCritical) {
    shards.merge(list_silent_storage_shards(cache, survey));
  }
  return shards;
}

// The conversion stores an image as a hidden volume with the image's id, which no command can name.
std::string describe_subject(const MetadataCache& cache, const proto::VolumeRecord& volume) {
  if (!is_hidden(volume) || !volume.has_legacy_layer()) {
    return "volume " + volume.name();
  }
  for (const auto& [name, record] : cache.get_image_table().get_images()) {
    if (record.image().id() == volume.id()) {
      return "image " + name;
    }
  }
  return "deleted image or volume " + volume.name();
}

void add_volumes(const MetadataCache& cache, const FleetSurvey& survey, const SurveyPlan& plan,
                 const Status& visibility, admin::v1::ClusterStatus& status,
                 std::vector<Problem>& problems) {
  status.set_volume_count(cache.get_names().size());
  status.set_used_bytes(plan.used_bytes);
  status.set_dirty_bytes(plan.dirty_bytes);
  std::uint64_t unserved_write_iops = 0;
  std::set<std::string> oversubscribed_hosts;
  int guest_warning_count = 0;
  for (const auto& [volume_id, volume] : cache.get_volumes()) {
    if (!volume.attachment().host().empty()) {
      status.set_attached_volume_count(status.attached_volume_count() + 1);
      status.set_attached_paid_iops(status.attached_paid_iops() + volume.paid_iops());
    }
    if (volume.deletion_phase() == proto::VolumeRecord::NOT_DELETED) {
      status.set_provisioned_bytes(status.provisioned_bytes() + volume.size_bytes());
    }
    if (plan.healthy_volume_ids.contains(volume_id)) {
      continue;
    }
    const VolumeHealth health = assess_volume(cache, survey, volume, visibility);
    const proto::UsageRecord& usage =
        health.holder_report.has_usage() ? health.holder_report.usage() : volume.usage();
    status.set_used_bytes(status.used_bytes() + usage.used_bytes());
    status.set_dirty_bytes(status.dirty_bytes() + health.holder_report.dirty_bytes());
    status.set_single_copy_bytes(status.single_copy_bytes() +
                                 health.holder_report.single_copy_bytes());
    status.set_refused_volume_count(status.refused_volume_count() + (health.is_refused ? 1 : 0));
    if (std::ranges::count(health.holder_report.throttle_reasons(), "backend_latency") > 0) {
      unserved_write_iops += volume.paid_iops();
    }
    if (std::ranges::count(health.holder_report.throttle_reasons(), "link_oversubscribed") > 0 &&
        !volume.attachment().host().empty() &&
        oversubscribed_hosts.insert(volume.attachment().host()).second) {
      status.add_warnings(fmt::format(
          "the network link of host {} is saturated: data waits on the way to or from most peers, "
          "so "
          "its volumes get the same part of their paid rates; check the link, or move volumes "
          "to other hosts",
          volume.attachment().host()));
    }
    if (std::ranges::count(health.holder_report.throttle_reasons(), "host_oversubscribed") > 0 &&
        oversubscribed_hosts.insert(volume.attachment().host()).second) {
      status.add_warnings(fmt::format(
          "host {} lacks the CPU time, or the bandwidth to the storage nodes, for the paid rates "
          "in use; move volumes to other hosts",
          volume.attachment().host()));
    }
    // A tenant can cause it, so it must not change the health.
    if (!health.holder_report.guest_problem().empty() &&
        guest_warning_count++ < kMaxGuestWarningCount) {
      status.add_warnings(
          fmt::format("volume {}: {}", volume.name(), health.holder_report.guest_problem()));
    }
    if (health.level != RedundancyLevel::kOk) {
      problems.push_back(
          {health.level, fmt::format("{}{}: {}", describe_subject(cache, volume),
                                     health.is_refused ? " is refused" : "", health.problem)});
    }
  }
  // Slow syncs keep these writes on their hosts, so no storage shard sees the whole demand.
  if (status.backend_capacity_iops() > 0 &&
      stripe::kReplicatedCode.get_unit_count() * unserved_write_iops >
          status.backend_capacity_iops()) {
    status.set_is_oversubscribed(true);
  }
}

void add_backend_problems(const MetadataCache& cache, const FleetSurvey& survey,
                          const RedundancyReport& backend, const Status& visibility,
                          std::vector<Problem>& problems) {
  if (!visibility.is_ok() &&
      (!cache.is_loaded() || !list_silent_storage_shards(cache, survey).empty())) {
    problems.push_back({.description = "the redundancy of the backend is unknown"});
    return;
  }
  for (const std::string& problem : backend.problems) {
    problems.push_back({backend.level, problem});
  }
  if (backend.level != RedundancyLevel::kOk && backend.problems.empty()) {
    problems.push_back({backend.level, "the storage nodes lack replicas"});
  }
}

void add_storage_usage(const BackendLoad& load, admin::v1::ClusterStatus& status,
                       std::vector<Problem>& problems) {
  status.set_storage_data_fraction(load.data_fraction);
  for (admin::v1::Node& node : *status.mutable_nodes()) {
    if (const auto usage = load.usage_by_node.find(node.name());
        usage != load.usage_by_node.end()) {
      node.set_size_bytes(usage->second.size_bytes);
      node.set_allocated_bytes(usage->second.allocated_bytes);
      status.set_storage_size_bytes(status.storage_size_bytes() + node.size_bytes());
      status.set_storage_allocated_bytes(status.storage_allocated_bytes() + node.allocated_bytes());
      node.set_read_bytes(usage->second.read_bytes);
      node.set_copied_bytes(usage->second.copied_bytes);
    } else if (node.role() == "storage" && node.state() == "up") {
      node.set_state("failed");
      problems.push_back(
          {.description = fmt::format(
               "storage {} runs but has no registered shard with a working device; see its log",
               node.name())});
    }
  }
}

void add_schedule_failures(const std::map<std::string, std::string>& failures,
                           admin::v1::ClusterStatus& status) {
  if (failures.size() == 1) {
    status.add_warnings(failures.begin()->second);
  } else if (!failures.empty()) {
    status.add_warnings(fmt::format("{}; {} other schedules failed too", failures.begin()->second,
                                    failures.size() - 1));
  }
}

void add_versions(const ManagerContext& context, const NodeVersions& versions,
                  admin::v1::ClusterStatus& status) {
  if (!context.cache.is_loaded()) {
    return;
  }
  std::size_t earlier_count = 0;
  for (admin::v1::Node& node : *status.mutable_nodes()) {
    if (const auto version = versions.find(node.name()); version != versions.end()) {
      node.set_version(format_release(version->second.program_release));
      earlier_count += version->second.program_release < kCurrentRelease ? 1 : 0;
    }
  }
  status.set_cluster_version(get_release_name(get_cluster_release(context)));
  status.set_is_upgrade_finalized(is_upgrade_finalized(context, versions));
  if (!status.is_upgrade_finalized()) {
    status.add_warnings(
        fmt::format("the upgrade from {} is not finalized; {}", status.cluster_version(),
                    earlier_count == 0
                        ? "see `twinblk upgrade status`, and run `twinblk upgrade finalize`"
                        : fmt::format("{} node(s) are not upgraded, see `twinblk upgrade status`",
                                      earlier_count)));
  }
}

void set_health(admin::v1::ClusterStatus& status, std::vector<Problem> problems) {
  std::ranges::sort(problems, [](const Problem& left, const Problem& right) {
    return std::tie(right.level, right.is_cause, left.description) <
           std::tie(left.level, left.is_cause, right.description);
  });
  if (problems.empty()) {
    status.set_health("ok");
  } else {
    status.set_health(problems[0].level == RedundancyLevel::kCritical ? "critical" : "degraded");
  }
  for (std::size_t index = 0; index < std::min(problems.size(), kMaxListedProblemCount); ++index) {
    status.add_problems(std::move(problems[index].description));
  }
  if (problems.size() > kMaxListedProblemCount) {
    status.add_problems(fmt::format("{} more problems", problems.size() - kMaxListedProblemCount));
  }
}

}  // namespace

Future<Result<admin::v1::ClusterStatus>> collect_cluster_status(AdminServices& services,
                                                                HostVolumeIndex& index) {
  ManagerContext& context = services.context;
  const MetadataCache& cache = context.cache;
  Future<std::vector<Status>> member_check = context.store.list_member_errors();
  const Status store_status =
      co_await limit_duration(context.loop, kStoreTimeout, context.cache.synchronize());
  Future<std::vector<std::string>> replica_check =
      store_status.is_ok() ? context.replicas.list_lagging_replicas()
                           : Future<std::vector<std::string>>::make_ready();
  Future<MasterKeyReport> key_check = check_master_keys(context);
  Future<NodeVersions> version_check = collect_node_versions(context, /*asks_every_node=*/false);
  Future<RedundancyReport> backend_check = services.placement.check_redundancy();
  SurveyPlan plan = co_await plan_survey(context, index, list_fleet_shards(cache));
  Future<std::vector<std::string>> certificate_check =
      list_expiring_certificates(context, std::move(plan.certificate_lifetimes));
  std::set<ShardId> unanswered_shards;
  Future<FleetSurvey> survey_call =
      survey_shards(context, std::move(plan.asked_shards), 0, &unanswered_shards);
  // The other managers' probes take a timeout too, so they overlap the survey's.
  Future<> probe_delay = context.loop.sleep_for(kProbeDelay);
  co_await wait_for_any(survey_call, probe_delay);
  Future<Status> reachability_check = verify_visibility(context, {}, unanswered_shards);
  FleetSurvey survey = co_await survey_call;
  survey.merge(plan.summarized_shards);
  Future<std::vector<std::string>> link_check =
      diagnose_storage_links(context, survey, services.placement.get_table());
  const RedundancyReport backend = co_await backend_check;
  const std::vector<std::string> link_faults = co_await link_check;
  Status visibility =
      co_await verify_visibility(context, list_critical_shards(cache, survey, plan, backend));
  if (visibility.is_ok() && !unanswered_shards.empty()) {
    visibility = co_await reachability_check;
  }
  const std::vector<Status> member_errors = co_await member_check;
  const std::vector<std::string> expiring_certificates = co_await certificate_check;
  const std::vector<std::string> lagging_replicas = co_await replica_check;
  const MasterKeyReport keys = co_await key_check;
  const NodeVersions versions = co_await version_check;

  admin::v1::ClusterStatus status;
  std::vector<Problem> problems;
  status.set_is_metadata_available(store_status.is_ok());
  if (const Status state = context.store.check_state(); !state.is_ok()) {
    status.set_is_restore_needed(true);
    problems.push_back({RedundancyLevel::kCritical, std::string(state.get_message())});
  } else if (!store_status.is_ok()) {
    problems.push_back({.description = fmt::format("failover and commands need etcd, which this "
                                                   "manager cannot read ({})",
                                                   store_status)});
  }
  for (const Status& error : member_errors) {
    problems.push_back({.description = std::string(error.get_message())});
  }
  for (const std::string& description : expiring_certificates) {
    problems.push_back({.description = description});
  }
  for (const std::string& description : link_faults) {
    problems.push_back({.description = description, .is_cause = true});
  }
  for (const std::string& description : lagging_replicas) {
    problems.push_back({.description = description});
  }
  for (const auto& [key, cause] : cache.get_unreadable_keys()) {
    problems.push_back(
        {RedundancyLevel::kCritical, fmt::format("etcd key {} is unreadable: {}", key, cause)});
  }
  for (std::string& refusal : context.store.list_refused_nodes()) {
    status.add_warnings(std::move(refusal));
  }
  for (const std::string& description : keys.problems) {
    problems.push_back({.description = description, .is_cause = true});
  }
  add_schedule_failures(services.schedule_failures, status);
  status.mutable_warnings()->Add(keys.warnings.begin(), keys.warnings.end());
  add_nodes(context, index, survey, visibility, status, problems);
  add_versions(context, versions, status);
  add_storage_usage(backend.load, status, problems);
  status.mutable_warnings()->Add(backend.warnings.begin(), backend.warnings.end());
  status.set_is_backend_ready(services.placement.is_ready() &&
                              backend.level != RedundancyLevel::kCritical);
  status.set_is_oversubscribed(backend.load.is_oversubscribed);
  status.set_backend_capacity_iops(backend.load.capacity_iops);
  status.set_backend_io_count(backend.load.completed_io_count);
  status.set_saturated_shard_count(backend.load.saturated_shard_count);
  status.set_has_partial_view(!visibility.is_ok());
  add_backend_problems(cache, survey, backend, visibility, problems);
  const RedundancyReport conversion = context.converter->describe_conversion();
  status.mutable_warnings()->Add(conversion.warnings.begin(), conversion.warnings.end());
  for (const std::string& problem : conversion.problems) {
    problems.push_back({conversion.level, problem, /*is_cause=*/true});
  }
  if (!visibility.is_ok()) {
    problems.push_back({.description = std::string(visibility.get_message()), .is_cause = true});
  }
  add_volumes(cache, survey, plan, visibility, status, problems);
  set_health(status, std::move(problems));
  co_return std::move(status);
}

}  // namespace twinblk
