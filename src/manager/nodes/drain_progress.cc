#include "manager/nodes/drain_progress.h"

#include <fmt/format.h>

#include <ranges>
#include <set>
#include <tuple>
#include <vector>

#include "manager/conversion/converter.h"
#include "manager/nodes/host_dependents.h"
#include "manager/status/manager_visibility.h"
#include "manager/status/volume_health.h"
#include "manager/volumes/attachment.h"
#include "metadata/lease/lease_transitions.h"
#include "metadata/transfer.h"

namespace twinblk {
namespace {

using admin::v1::DrainProgress;

constexpr std::size_t kMaxReasonCount = 50;

// Returns an empty string if the volume leaves the host without the operator.
std::string describe_blocker(const proto::VolumeRecord& volume, const std::string& host) {
  const proto::Migration& migration = volume.migration();
  const bool is_participant = migration.source() == host || migration.destination() == host;
  if (is_participant && migration.phase() == proto::Migration::PREPARED) {
    return fmt::format(
        "volume {0} is migrating from {1} to {2}: finish with `twinblk volume migrate {0} "
        "--commit` if its VM runs on {2}, or `--abort` if the VM stays on {1}",
        volume.name(), migration.source(), migration.destination());
  }
  if (is_participant && migration.phase() == proto::Migration::RETURNING) {
    return fmt::format(
        "volume {} may return from {} to {}: repeat the command once that is decided",
        volume.name(), migration.destination(), migration.source());
  }
  if (migration.source() == host && migration.phase() == proto::Migration::MOVED) {
    return fmt::format(
        "volume {0} has moved to {1}, but no guest has written there: if its VM runs on {1}, end "
        "the migration with `twinblk volume attach {0} --host {1} --force`",
        volume.name(), migration.destination());
  }
  if (volume.attachment().host() == host && !is_staging_name(volume.name())) {
    return fmt::format(
        "volume {0} is attached: migrate its VM with `twinblk volume migrate {0} --to HOST`, or "
        "stop the VM and run `twinblk volume detach {0}`",
        volume.name());
  }
  return {};
}

bool has_other_mirror(const MetadataCache& cache, const FleetSurvey& survey,
                      const proto::VolumeRecord& volume) {
  const proto::NodeRecord* holder = cache.find_node(volume.lease().host());
  return holder == nullptr || std::ranges::any_of(cache.get_nodes(), [&](const auto& entry) {
           const proto::NodeRecord& node = entry.second;
           const auto report = survey.find({node.name(), get_shard_index(node, volume)});
           return node.role() == proto::NODE_ROLE_HOST && !node.is_draining() &&
                  node.rack() != holder->rack() &&
                  (report == survey.end() || report->second.is_ok());
         });
}

std::string describe_wait(const MetadataCache& cache, const FleetSurvey& survey,
                          const proto::VolumeRecord& volume, const VolumeHealth& health,
                          const std::string& host) {
  std::string cause = "its copy is moving to another host, which must be up and have log space";
  if (!list_volume_hosts(volume).contains(host)) {
    cause = "the host is its witness until its lease holder has sealed the open fragment";
  } else if (volume.lease().host() == host) {
    cause = "the host releases the lease once the dirty data is destaged";
  } else if (!has_other_mirror(cache, survey, volume)) {
    cause = "no host in another rack than its owner's can take the copy; add or undrain one";
  }
  return fmt::format("volume {}: {}{}", volume.name(), cause,
                     health.problem.empty() ? "" : fmt::format(" ({})", health.problem));
}

void add_reasons(DrainProgress& progress, std::vector<std::string> reasons) {
  for (std::size_t index = 0; index < std::min(reasons.size(), kMaxReasonCount); ++index) {
    progress.add_wait_reasons(std::move(reasons[index]));
  }
  if (reasons.size() > kMaxReasonCount) {
    progress.add_wait_reasons(fmt::format("{} more", reasons.size() - kMaxReasonCount));
  }
}

// For a host that no record names.
Future<DrainProgress> measure_local_state(ManagerContext& context, std::string host) {
  const HostSurvey report = co_await survey_host(context, std::move(host));
  DrainProgress progress;
  if (std::string reason = describe_unrecorded_log(context, report); !reason.empty()) {
    progress.set_remaining_bytes(report.log_cost_bytes);
    progress.add_wait_reasons(std::move(reason));
  }
  if (std::string reason = describe_unstored_usage(report); !reason.empty()) {
    progress.add_wait_reasons(std::move(reason));
  }
  co_return std::move(progress);
}

// No other host takes over such a lease, and no holder releases that of a refused volume.
Future<Status> end_root_leases(ManagerContext& context, std::string host) {
  const std::set<std::uint64_t> volume_ids = context.cache.get_host_volume_ids(host);
  for (const std::uint64_t volume_id : volume_ids) {
    const proto::VolumeRecord* cached = context.cache.find_volume(volume_id);
    proto::VolumeRecord volume = cached != nullptr ? *cached : proto::VolumeRecord();
    if (volume.root_group_id() != 0 &&
        (release_collection_lease(volume, host) || return_refused_lease(volume, host))) {
      const Result<proto::VolumeRecord> stored =
          co_await context.records.write_record(make_volume_key(volume_id), std::move(volume));
      CO_RETURN_IF_ERROR(stored);
    }
  }
  co_return Status();
}

// A running restore or import then continues on another host.
Future<> detach_staging_volumes(AdminServices& services, std::string host) {
  constexpr Duration kDetachTimeout = std::chrono::seconds(2);
  const MetadataCache& cache = services.context.cache;
  std::vector<admin::v1::DetachVolumeRequest> requests;
  for (const std::uint64_t volume_id : cache.get_host_volume_ids(host)) {
    const proto::VolumeRecord* volume = cache.find_volume(volume_id);
    if (volume != nullptr && is_staging_name(volume->name()) &&
        volume->attachment().host() == host) {
      requests.emplace_back().set_name(volume->name());
    }
  }
  for (const admin::v1::DetachVolumeRequest& request : requests) {
    std::ignore = co_await run_operation(services, try_detach_volume, request, kDetachTimeout);
  }
}

Future<Result<DrainProgress>> measure_host_drain(AdminServices& services, std::string host) {
  ManagerContext& context = services.context;
  // A transaction that adds the host to a volume compares its record, so none follows this read.
  Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  co_await detach_staging_volumes(services, host);
  status = co_await end_root_leases(context, host);
  CO_RETURN_IF_ERROR(status);
  status = co_await end_transfer_exports(context, host);
  CO_RETURN_IF_ERROR(status);
  const MetadataCache& cache = context.cache;
  std::vector<std::string> blockers = list_record_blockers(context, host);
  std::vector<proto::VolumeRecord> volumes;
  std::set<ShardId> shards;
  const std::set<std::uint64_t>& listed_ids = cache.get_host_volume_ids(host);
  for (const auto& [volume_id, volume] : cache.get_volumes()) {
    if (listed_ids.contains(volume_id) || find_witnessed_fragment(volume, host) != nullptr) {
      shards.merge(list_volume_shards(cache, volumes.emplace_back(volume)));
    }
  }
  if (volumes.empty() && blockers.empty()) {
    co_return co_await measure_local_state(context, std::move(host));
  }
  const FleetSurvey survey = co_await survey_shards(context, std::move(shards), 0);
  std::set<ShardId> decisive_shards;
  for (const proto::VolumeRecord& volume : volumes) {
    decisive_shards.merge(list_decisive_shards(cache, survey, volume));
  }
  const Status visibility = co_await verify_visibility(context, std::move(decisive_shards));

  DrainProgress progress;
  progress.set_volume_count(volumes.size());
  std::vector<std::string> waits;
  std::vector<Future<Status>> witness_releases;
  for (const proto::VolumeRecord& volume : volumes) {
    const VolumeHealth health = assess_volume(cache, survey, volume, visibility);
    progress.set_remaining_bytes(progress.remaining_bytes() + health.holder_report.dirty_bytes());
    if (std::string blocker = describe_blocker(volume, host); !blocker.empty()) {
      blockers.push_back(std::move(blocker));
    } else {
      waits.push_back(describe_wait(cache, survey, volume, health, host));
    }
    if (find_witnessed_fragment(volume, host) != nullptr && health.is_refused) {
      witness_releases.push_back(release_witness(context, volume, host));
    }
  }
  // The next measurement shows their results.
  for (Future<Status>& release : witness_releases) {
    std::ignore = co_await release;
  }
  progress.set_is_blocked(waits.empty() && !blockers.empty());
  add_reasons(progress, std::move(blockers));
  add_reasons(progress, std::move(waits));
  co_return std::move(progress);
}

Future<Result<DrainProgress>> measure_storage_drain(AdminServices& services, std::string name,
                                                    bool is_removed) {
  stripe::GroupController& placement = services.placement;
  DrainProgress progress;
  if (services.context.converter->needs_node(name) && !is_removed) {
    progress.add_wait_reasons(fmt::format(
        "it holds chunks until the conversion to stripes ends, which may need it to run. If it is "
        "lost, run `twinblk node remove {} --accept-rollback-risk`",
        name));
  }
  // No later change of the table adds a group to the node, since it compares the nodes' flags.
  const Status status = co_await placement.read_current_table();
  if (!status.is_ok()) {
    progress.add_wait_reasons(fmt::format("cannot read the group table: {}", status));
    co_return std::move(progress);
  }
  if (!placement.is_ready()) {
    // The count is also zero while the controller has not loaded the map.
    const Result<bool> has_map =
        co_await services.context.records.has_key_with_prefix("placement/");
    CO_RETURN_IF_ERROR(has_map);
    if (*has_map) {
      progress.add_wait_reasons("the placement map is not loaded yet");
    }
    co_return std::move(progress);
  }
  // The report must not be of an older map than the count.
  progress.set_placement_group_count(placement.count_groups_on_node(name));
  RedundancyReport report = co_await placement.check_redundancy();
  if (report.required_nodes.contains(name) && !is_removed) {
    progress.add_wait_reasons(fmt::format(
        "it may hold the only intact copy of a block; start it or, if its device is destroyed, run "
        "`twinblk node remove {} --accept-rollback-risk`",
        name));
  }
  if (progress.placement_group_count() == 0) {
    co_return std::move(progress);
  }
  progress.set_remaining_bytes(report.load.usage_by_node[name].allocated_bytes);
  const std::uint32_t copying_count = placement.count_copying_groups_on_node(name);
  if (copying_count > 0) {
    progress.add_wait_reasons(
        fmt::format("{} placement groups are being copied to other nodes", copying_count));
  }
  const std::uint32_t closed_count = placement.count_closed_groups_on_node(name);
  if (closed_count > 0) {
    progress.add_wait_reasons(fmt::format(
        "{} placement groups are too wide for the remaining nodes, and wait for the volumes to "
        "rewrite their stripes. A volume with an unreadable block cannot until that is "
        "overwritten; or add a storage node",
        closed_count));
  }
  if (copying_count + closed_count < progress.placement_group_count()) {
    progress.add_wait_reasons(
        fmt::format("{} placement groups wait for a storage node that is up, has space and is in "
                    "another rack than their other replicas",
                    progress.placement_group_count() - copying_count - closed_count));
  }
  add_reasons(progress, std::move(report.problems));
  co_return std::move(progress);
}

}  // namespace

Future<Result<DrainProgress>> measure_drain(AdminServices& services, proto::NodeRecord node) {
  return node.role() == proto::NODE_ROLE_STORAGE
             ? measure_storage_drain(services, node.name(), node.is_removed())
             : measure_host_drain(services, node.name());
}

Status validate_drain_complete(const std::string& name, const DrainProgress& progress) {
  if (progress.wait_reasons().empty()) {
    return {};
  }
  return make_error(progress.is_blocked() ? ErrorCode::kFailedPrecondition : ErrorCode::kTimeout,
                    "{} is draining and still holds {} {} with remaining_bytes={}: {}", name,
                    progress.volume_count() + progress.placement_group_count(),
                    progress.volume_count() > 0 ? "volumes" : "placement groups",
                    progress.remaining_bytes(), fmt::join(progress.wait_reasons(), "; "));
}

}  // namespace twinblk
