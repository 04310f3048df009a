#include "manager/nodes/node_commands.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "base/probe.h"
#include "manager/nodes/drain_progress.h"
#include "manager/nodes/host_dependents.h"
#include "manager/nodes/revocation_commands.h"
#include "manager/nodes/storage_loss.h"
#include "manager/status/fleet_survey.h"
#include "manager/transfers/transfer_commands.h"
#include "metadata/lease/lease_transitions.h"

namespace twinblk {
namespace {

constexpr std::size_t kReplicaRackCount = 3;
constexpr std::size_t kCopyRackCount = 2;
constexpr std::size_t kMaxListedVolumeCount = 5;

constexpr const char* kReplicaNodeWaitReason =
    "commands depend on its replica of the metadata until most other storage nodes have one; start "
    "those that are down, or run `twinblk node remove --accept-metadata-loss` for the lost ones";

bool is_outgoing_replica_node(MetadataCache& cache, const std::string& name) {
  return cache.get_replica_nodes().list_members().contains(name) &&
         !select_replica_nodes(cache.list_storage_nodes()).contains(name);
}

// Afterward the cache reflects everything that was committed before the call.
Future<Result<proto::NodeRecord>> read_current_node(ManagerContext& context, std::string name) {
  CO_RETURN_IF_ERROR(validate_name("node", name));
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  const proto::NodeRecord* node = context.cache.find_node(name);
  if (node == nullptr) {
    co_return make_error(ErrorCode::kNotFound,
                         "no node named {} is registered; `twinblk status` lists the nodes", name);
  }
  co_return *node;
}

Status check_bound_node(const Operation& operation, const proto::NodeRecord& node) {
  RETURN_IF_ERROR(operation.check_binding());
  if (operation.binding && node.command_id() != operation.binding->node_command_id() &&
      node.command_id() != operation.get_command_id()) {
    return operation.make_superseded_error(
        fmt::format("changed the state of {}; see `twinblk status`", node.name()));
  }
  return {};
}

Future<Status> commit_node_flags(Operation& operation, proto::NodeRecord& node) {
  // The caller has checked the other nodes' flags in the cache, without suspending since.
  Transaction transaction{
      {{kFlagVersionKey, operation.context.cache.get_entry_revision(kFlagVersionKey)}},
      {{kFlagVersionKey, "1"}}};
  operation.add_fence_comparison(transaction);
  add_conditional_write(transaction, make_node_key(node.name()), node);
  const Result<Revision> revision =
      co_await operation.context.records.commit(std::move(transaction));
  CO_RETURN_IF_ERROR(revision);
  node.set_revision(*revision);
  co_return Status();
}

Future<Status> write_node_flags(Operation& operation, proto::NodeRecord& node, bool is_draining,
                                bool is_removed) {
  if (node.is_draining() == is_draining && node.is_removed() == is_removed) {
    co_return Status();
  }
  CO_RETURN_IF_ERROR(check_bound_node(operation, node));
  node.clear_undrain_term_id();
  if (node.role() == proto::NODE_ROLE_STORAGE && !is_draining && !node.is_removed()) {
    operation.undrained_node = node.name();
    node.set_undrain_term_id(operation.context.store.get_position().term_id());
  }
  node.set_command_id(operation.get_command_id());
  node.set_is_draining(is_draining);
  node.set_is_removed(is_removed);
  co_return co_await commit_node_flags(operation, node);
}

// True if a rollback before the current term may hide an undrain, which a restore would prefer.
bool may_have_hidden_undrain(const ManagerContext& context, const proto::NodeRecord& node) {
  return node.role() == proto::NODE_ROLE_STORAGE && !node.is_removed() &&
         std::min(node.revision(), context.cache.get_entry_revision(kFlagVersionKey)) <
             context.store.get_position().term_revision();
}

Status check_remaining_racks(const MetadataCache& cache, const proto::NodeRecord& drained,
                             std::size_t min_rack_count) {
  std::set<std::string> racks;
  for (const auto& [name, node] : cache.get_nodes()) {
    if (node.role() == drained.role() && name != drained.name() && !node.is_draining() &&
        !node.is_removed()) {
      racks.insert(node.rack());
    }
  }
  if (racks.size() < min_rack_count) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "without {0} the {1} nodes are in {2} racks, but the copies need {3}; add or "
                      "undrain a {1} node in another rack first",
                      drained.name(), get_role_name(drained.role()), racks.size(), min_rack_count);
  }
  return {};
}

Status check_remaining_managers(const MetadataCache& cache, const proto::NodeRecord& drained) {
  const auto is_other_manager = [&](const auto& entry) {
    return entry.second.role() == proto::NODE_ROLE_MANAGER && entry.first != drained.name() &&
           !entry.second.is_draining();
  };
  if (std::ranges::none_of(cache.get_nodes(), is_other_manager)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "without {} no manager remains, and failovers and commands need one; add or "
                      "undrain another manager first",
                      drained.name());
  }
  return {};
}

Future<Status> start_drain(Operation& operation, proto::NodeRecord& node) {
  if (!node.is_draining()) {
    if (operation.has_set_draining) {
      co_return make_error(ErrorCode::kFailedPrecondition, "a concurrent command undrained {}",
                           node.name());
    }
    if (node.role() == proto::NODE_ROLE_STORAGE) {
      CO_RETURN_IF_ERROR(check_remaining_racks(operation.context.cache, node, kReplicaRackCount));
    }
    const Status status = co_await write_node_flags(operation, node, true, false);
    CO_RETURN_IF_ERROR(status);
  } else if (may_have_hidden_undrain(operation.context, node)) {
    const Status status = co_await commit_node_flags(operation, node);
    CO_RETURN_IF_ERROR(status);
  }
  operation.has_set_draining = true;
  co_return Status();
}

bool has_volume_attached_elsewhere(const MetadataCache& cache, const std::string& host) {
  return std::ranges::any_of(cache.get_volumes(), [&](const auto& entry) {
    const std::string& attached_host = entry.second.attachment().host();
    return !attached_host.empty() && attached_host != host;
  });
}

// True if a process that stored the fragment still runs, so that a recovery needs no witness.
bool has_running_copy(const MetadataCache& cache, const FleetSurvey& survey,
                      const proto::VolumeRecord& volume, const proto::Fragment& fragment) {
  return std::ranges::any_of(fragment.copies(), [&](const proto::Copy& copy) {
    const proto::NodeRecord* node = cache.find_node(copy.host());
    const auto report =
        node != nullptr ? survey.find({copy.host(), get_shard_index(*node, volume)}) : survey.end();
    return report != survey.end() && report->second.is_ok() &&
           report->second->incarnation() == copy.incarnation() &&
           report->second->device_error().empty();
  });
}

Future<FleetSurvey> survey_witnessed_volumes(ManagerContext& context, const std::string& host) {
  std::set<ShardId> shards;
  for (const auto& [volume_id, volume] : context.cache.get_volumes()) {
    if (find_witnessed_fragment(volume, host) != nullptr) {
      shards.merge(list_volume_shards(context.cache, volume));
    }
  }
  return survey_shards(context, std::move(shards), 0);
}

// `survey` is the result of survey_witnessed_volumes().
Status check_no_dependent_volume(const MetadataCache& cache, const FleetSurvey& survey,
                                 const std::string& host) {
  std::set<std::uint64_t> volume_ids = cache.get_host_volume_ids(host);
  for (const auto& [volume_id, volume] : cache.get_volumes()) {
    // A recovery stores the observed end while it waits for the witness or the root.
    const proto::Fragment* open = find_witnessed_fragment(volume, host);
    if (open != nullptr &&
        (open->has_observed_last_sequence() || !has_running_copy(cache, survey, volume, *open))) {
      volume_ids.insert(volume.id());
    }
  }
  if (volume_ids.empty()) {
    return {};
  }
  std::vector<std::string> names;
  for (auto id = volume_ids.begin(); id != volume_ids.end() && names.size() < kMaxListedVolumeCount;
       ++id) {
    names.push_back(cache.find_volume(*id)->name());
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "{0} volume(s) depend on host {1}, including {2}. Run `twinblk node drain {1}` "
                    "and attach its volumes elsewhere. If the host is lost for good, "
                    "--accept-rollback-risk lets a restarted copy recover alone, which loses "
                    "acknowledged writes if that copy's disk was rolled back",
                    volume_ids.size(), host, fmt::join(names, ", "));
}

// The removal revokes the host, which then neither serves an export nor stores its counters.
Future<Status> check_no_dependent_state(ManagerContext& context, std::string host) {
  if (const std::vector<std::string> blockers = list_record_blockers(context, host);
      !blockers.empty()) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "host {} is in use: {}. If it is lost for good, add --accept-rollback-risk", host,
        fmt::join(blockers, "; "));
  }
  const HostSurvey report = co_await survey_host(context, host);
  if (const std::string reason = describe_unrecorded_log(context, report); !reason.empty()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "host {} is in use: {}. To give that up, add --accept-rollback-risk", host,
                         reason);
  }
  if (const std::string reason = describe_unstored_usage(report); !reason.empty()) {
    co_return make_error(ErrorCode::kTimeout, "host {} is not removed yet: {}", host, reason);
  }
  co_return Status();
}

// No record shows yet whose witness the host is, so the lift has to release it.
Future<Status> record_drained_host(ManagerContext& context, proto::NodeRecord node) {
  const std::string key = make_drained_host_key(node.name());
  const std::string value = std::to_string(node.command_id());
  if (node.role() != proto::NODE_ROLE_HOST || node.is_removed() ||
      !context.store.get_history().generation.is_unverified() ||
      context.store.get_replica().find_entry(key).value == value) {
    co_return Status();
  }
  Transaction transaction;
  transaction.comparisons.push_back({make_node_key(node.name()), node.revision()});
  transaction.mutations.push_back({key, value});
  const Result<Revision> revision = co_await context.records.commit(std::move(transaction));
  co_return revision.get_status();
}

// I9.
Future<Status> accept_rollback_risk(ManagerContext& context, std::string host) {
  std::set<std::uint64_t> volume_ids = context.cache.get_host_volume_ids(host);
  for (const auto& [volume_id, volume] : context.cache.get_volumes()) {
    if (find_witnessed_fragment(volume, host) != nullptr) {
      volume_ids.insert(volume.id());
    }
  }
  for (const std::uint64_t volume_id : volume_ids) {
    const proto::VolumeRecord* cached = context.cache.find_volume(volume_id);
    proto::VolumeRecord volume = cached != nullptr ? *cached : proto::VolumeRecord();
    // The acceptance outlasts a readmission of the witness.
    const bool was_witness = find_witnessed_fragment(volume, host) != nullptr;
    if (was_witness) {
      volume.mutable_fragments()->rbegin()->mutable_copies()->rbegin()->clear_witness_host();
    }
    if (abandon_host(volume, host)) {
      const Status status = co_await reset_transfer_cursor(context, volume.name());
      CO_RETURN_IF_ERROR(status);
    } else if (!was_witness) {
      continue;
    }
    COUNT_PROBE("manager.rollback_risk_accepted");
    const Result<proto::VolumeRecord> stored =
        co_await context.records.write_record(make_volume_key(volume_id), std::move(volume));
    CO_RETURN_IF_ERROR(stored);
  }
  co_return Status();
}

}  // namespace

admin::v1::Node describe_node(const proto::NodeRecord& record) {
  admin::v1::Node node;
  node.set_name(record.name());
  node.set_role(std::string(get_role_name(record.role())));
  node.set_rack(record.rack());
  node.set_metrics_url(record.metrics_url());
  if (record.is_removed()) {
    node.set_state("removed");
  } else {
    node.set_state(record.is_draining() ? "draining" : "registered");
  }
  return node;
}

Future<Result<admin::v1::Node>> try_drain_node(Operation& operation,
                                               const admin::v1::DrainNodeRequest& request) {
  Result<proto::NodeRecord> node = co_await read_current_node(operation.context, request.name());
  CO_RETURN_IF_ERROR(node);
  const MetadataCache& cache = operation.context.cache;
  operation.has_set_draining |= request.mode() == admin::v1::DrainNodeRequest::POLL;
  if (node->role() == proto::NODE_ROLE_HOST && !node->is_draining() &&
      has_volume_attached_elsewhere(cache, node->name())) {
    CO_RETURN_IF_ERROR(check_remaining_racks(cache, *node, kCopyRackCount));
  }
  if (node->role() == proto::NODE_ROLE_MANAGER) {
    CO_RETURN_IF_ERROR(check_remaining_managers(cache, *node));
  }
  const Status status = co_await start_drain(operation, *node);
  CO_RETURN_IF_ERROR(status);
  auto progress = co_await measure_drain(operation.services, *node);
  CO_RETURN_IF_ERROR(progress);
  if (is_outgoing_replica_node(operation.context.cache, node->name())) {
    progress->add_wait_reasons(kReplicaNodeWaitReason);
  }
  if (progress->wait_reasons().empty()) {
    const Status recorded = co_await record_drained_host(operation.context, *node);
    CO_RETURN_IF_ERROR(recorded);
  }
  if (request.mode() == admin::v1::DrainNodeRequest::WAIT) {
    CO_RETURN_IF_ERROR(validate_drain_complete(node->name(), *progress));
  }
  admin::v1::Node description = describe_node(*node);
  *description.mutable_drain() = *std::move(progress);
  co_return std::move(description);
}

Future<Result<admin::v1::Node>> try_undrain_node(Operation& operation,
                                                 const admin::v1::UndrainNodeRequest& request) {
  Result<proto::NodeRecord> node = co_await read_current_node(operation.context, request.name());
  CO_RETURN_IF_ERROR(node);
  // A repetition. In a later term, a rollback may hide a drain that followed the record.
  if (node->undrain_term_id() == operation.context.store.get_position().term_id()) {
    operation.undrained_node = node->name();
  }
  Status status = co_await write_node_flags(operation, *node, false, false);
  CO_RETURN_IF_ERROR(status);
  status = co_await update_node_revocation(operation, *node);
  CO_RETURN_IF_ERROR(status);
  co_return describe_node(*node);
}

Future<Result<admin::v1::Node>> try_remove_node(Operation& operation,
                                                const admin::v1::RemoveNodeRequest& request) {
  ManagerContext& context = operation.context;
  Result<proto::NodeRecord> node = co_await read_current_node(context, request.name());
  CO_RETURN_IF_ERROR(node);
  if (!request.accept_rollback_risk() && !node->is_removed()) {
    const FleetSurvey survey = co_await survey_witnessed_volumes(context, node->name());
    CO_RETURN_IF_ERROR(check_no_dependent_volume(context.cache, survey, node->name()));
    if (node->role() == proto::NODE_ROLE_HOST) {
      const Status status = co_await check_no_dependent_state(context, node->name());
      CO_RETURN_IF_ERROR(status);
    }
  }
  const bool was_draining = node->is_draining();
  Status status = co_await start_drain(operation, *node);
  CO_RETURN_IF_ERROR(status);
  if (node->role() == proto::NODE_ROLE_STORAGE) {
    // A group whose last replica has restarted leaves a silent node only once that is removed.
    if (request.accept_rollback_risk()) {
      status = co_await write_node_flags(operation, *node, true, true);
      CO_RETURN_IF_ERROR(status);
    }
    if (request.accept_metadata_loss()) {
      CO_RETURN_IF_ERROR(check_bound_node(operation, *node));
      status = co_await mark_absent_if_silent(context, node->name());
      CO_RETURN_IF_ERROR(status);
    }
    const auto progress = co_await measure_drain(operation.services, *node);
    CO_RETURN_IF_ERROR(progress);
    CO_RETURN_IF_ERROR(validate_drain_complete(node->name(), *progress));
  }
  if (!was_draining) {
    // The next attempt sees any attachment that was committed before the flag.
    co_return make_error(ErrorCode::kConflict, "{} is draining but not removed", node->name());
  }
  if (request.accept_rollback_risk()) {
    CO_RETURN_IF_ERROR(check_bound_node(operation, *node));
    status = co_await accept_rollback_risk(context, node->name());
    CO_RETURN_IF_ERROR(status);
  }
  status = co_await write_node_flags(operation, *node, true, true);
  CO_RETURN_IF_ERROR(status);
  if (is_outgoing_replica_node(context.cache, node->name())) {
    co_return make_error(ErrorCode::kTimeout, "{} is marked as removed, but {}", node->name(),
                         kReplicaNodeWaitReason);
  }
  status = co_await update_node_revocation(operation, *node);
  CO_RETURN_IF_ERROR(status);
  co_return describe_node(*node);
}

}  // namespace twinblk
