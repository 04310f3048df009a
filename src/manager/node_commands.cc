#include "manager/node_commands.h"

#include <fmt/format.h>

#include <set>
#include <string>
#include <vector>

#include "base/probe.h"
#include "metadata/lease_transitions.h"

namespace twinblk {
namespace {

constexpr std::size_t kReplicaRackCount = 3;
constexpr std::size_t kMaxListedVolumeCount = 5;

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

Future<Status> write_node_flags(ManagerContext& context, proto::NodeRecord& node, bool is_draining,
                                bool is_removed) {
  if (node.is_draining() != is_draining || node.is_removed() != is_removed) {
    node.set_is_draining(is_draining);
    node.set_is_removed(is_removed);
    const Result<proto::NodeRecord> stored =
        co_await context.records.write_record(make_node_key(node.name()), node);
    CO_RETURN_IF_ERROR(stored);
    node = *stored;
  }
  co_return Status();
}

Status check_remaining_racks(const MetadataCache& cache, const std::string& drained_name) {
  std::set<std::string> racks;
  for (const auto& [name, node] : cache.get_nodes()) {
    if (node.role() == proto::NODE_ROLE_STORAGE && name != drained_name && !node.is_draining() &&
        !node.is_removed()) {
      racks.insert(node.rack());
    }
  }
  if (racks.size() < kReplicaRackCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "without {} the storage nodes are in {} racks, but the replicas need {}; add "
                      "a storage node in another rack first",
                      drained_name, racks.size(), kReplicaRackCount);
  }
  return {};
}

Future<Status> check_storage_node_empty(Operation& operation, std::string name) {
  const PlacementController& placement = operation.services.placement;
  if (!placement.is_ready()) {
    // The count is also zero while the controller has not loaded the map.
    const Result<bool> has_map =
        co_await operation.context.records.has_key_with_prefix("placement/");
    CO_RETURN_IF_ERROR(has_map);
    if (*has_map) {
      co_return make_error(ErrorCode::kTimeout, "the placement map is not loaded yet");
    }
  }
  if (const std::uint32_t group_count = placement.count_groups_on_node(name); group_count > 0) {
    co_return make_error(ErrorCode::kTimeout, "{} is draining and still holds {} placement groups",
                         name, group_count);
  }
  co_return Status();
}

// Succeeds once the node is draining and, if it is a storage node, holds nothing.
Future<Status> drain_node(Operation& operation, proto::NodeRecord& node) {
  const bool is_storage = node.role() == proto::NODE_ROLE_STORAGE;
  if (!node.is_draining()) {
    if (operation.has_set_draining) {
      co_return make_error(ErrorCode::kFailedPrecondition, "a concurrent command undrained {}",
                           node.name());
    }
    if (is_storage) {
      CO_RETURN_IF_ERROR(check_remaining_racks(operation.context.cache, node.name()));
    }
    const Status status = co_await write_node_flags(operation.context, node, true, false);
    CO_RETURN_IF_ERROR(status);
  }
  operation.has_set_draining = true;
  if (is_storage) {
    co_return co_await check_storage_node_empty(operation, node.name());
  }
  co_return Status();
}

Status check_no_dependent_volume(const MetadataCache& cache, const std::string& host) {
  const std::set<std::uint64_t>& volume_ids = cache.get_host_volume_ids(host);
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

// I9.
Future<Status> accept_rollback_risk(ManagerContext& context, std::string host) {
  const std::set<std::uint64_t> volume_ids = context.cache.get_host_volume_ids(host);
  for (const std::uint64_t volume_id : volume_ids) {
    const proto::VolumeRecord* cached = context.cache.find_volume(volume_id);
    const proto::Fragment* fragment = cached != nullptr ? find_open_fragment(*cached) : nullptr;
    if (fragment == nullptr || !has_copy_on_host(*fragment, host) ||
        fragment->is_rollback_risk_accepted()) {
      continue;
    }
    COUNT_PROBE("manager.rollback_risk_accepted");
    proto::VolumeRecord volume = *cached;
    volume.mutable_fragments()->rbegin()->set_is_rollback_risk_accepted(true);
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
  const Status status = co_await drain_node(operation, *node);
  CO_RETURN_IF_ERROR(status);
  co_return describe_node(*node);
}

Future<Result<admin::v1::Node>> try_undrain_node(Operation& operation,
                                                 const admin::v1::UndrainNodeRequest& request) {
  Result<proto::NodeRecord> node = co_await read_current_node(operation.context, request.name());
  CO_RETURN_IF_ERROR(node);
  const Status status = co_await write_node_flags(operation.context, *node, false, false);
  CO_RETURN_IF_ERROR(status);
  co_return describe_node(*node);
}

Future<Result<admin::v1::Node>> try_remove_node(Operation& operation,
                                                const admin::v1::RemoveNodeRequest& request) {
  ManagerContext& context = operation.context;
  Result<proto::NodeRecord> node = co_await read_current_node(context, request.name());
  CO_RETURN_IF_ERROR(node);
  if (!request.accept_rollback_risk() && !node->is_removed()) {
    CO_RETURN_IF_ERROR(check_no_dependent_volume(context.cache, node->name()));
  }
  const bool was_draining = node->is_draining();
  Status status = co_await drain_node(operation, *node);
  CO_RETURN_IF_ERROR(status);
  if (!was_draining) {
    // The next attempt sees any attachment that was committed before the flag.
    co_return make_error(ErrorCode::kConflict, "{} is draining but not removed", node->name());
  }
  if (request.accept_rollback_risk()) {
    status = co_await accept_rollback_risk(context, node->name());
    CO_RETURN_IF_ERROR(status);
  }
  status = co_await write_node_flags(context, *node, true, true);
  CO_RETURN_IF_ERROR(status);
  co_return describe_node(*node);
}

}  // namespace twinblk
