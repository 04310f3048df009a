#include "manager/nodes/storage_loss.h"

#include <chrono>
#include <tuple>
#include <vector>

namespace twinblk {
namespace {

// Afterward no other call of the command accepts a later loss.
Future<Status> increment_abandon_count(RecordStore& records) {
  while (true) {
    auto cluster = co_await records.read_record<proto::ClusterRecord>(std::string(kClusterKey));
    // Only the first volume's creation may create the record.
    if (!cluster.is_ok() || cluster->revision() == 0) {
      co_return cluster.get_status();
    }
    cluster->set_abandon_count(cluster->abandon_count() + 1);
    cluster = co_await records.write_record(std::string(kClusterKey), *cluster);
    if (cluster.get_status().get_code() != ErrorCode::kConflict) {
      co_return cluster.get_status();
    }
  }
}

}  // namespace

Future<Status> mark_absent_if_silent(ManagerContext& context, std::string name) {
  constexpr Duration kPingTimeout = std::chrono::seconds(1);
  Result<proto::NodeRecord> node =
      co_await context.records.read_record<proto::NodeRecord>(make_node_key(name));
  if (!node.is_ok() || node->shards().empty() || node->is_absent()) {
    co_return node.get_status();
  }
  const Endpoint endpoint{name, node->shards(0).address()};
  const Result<proto::EmptyResponse> ping = co_await context.ping_shard(endpoint, kPingTimeout);
  if (!ping.is_ok()) {
    node->set_is_absent(true);
    node = co_await context.records.write_record(make_node_key(name), *node);
  }
  co_return node.get_status();
}

Future<Result<admin::v1::AbandonStorageResponse>> try_abandon_storage(
    Operation& operation, const admin::v1::AbandonStorageRequest& request) {
  ManagerContext& context = operation.context;
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(operation.check_binding());
  if (request.node_names().empty()) {
    co_return make_error(ErrorCode::kInvalidArgument, "node_names must name a storage node");
  }
  stripe::GroupLoss loss{.is_accepted = request.accept_data_loss()};
  for (const std::string& name : request.node_names()) {
    CO_RETURN_IF_ERROR(validate_name("node", name));
    const proto::NodeRecord* node = context.cache.find_node(name);
    if (node == nullptr || node->role() != proto::NODE_ROLE_STORAGE) {
      co_return make_error(
          ErrorCode::kNotFound,
          "no storage node named {} is registered; `twinblk status` lists the nodes", name);
    }
    if (context.store.get_membership().is_refused_member(name, context.loop.get_time())) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "storage node {} is running, and its drives may be intact, but the "
                           "managers refuse it; follow its warning in `twinblk status` first",
                           name);
    }
    loss.destroyed_nodes.insert(name);
  }
  const Result<proto::ClusterRecord> cluster =
      co_await context.records.read_record<proto::ClusterRecord>(std::string(kClusterKey));
  CO_RETURN_IF_ERROR(cluster);
  const bool is_superseded =
      operation.binding && (operation.binding->abandon_count() != cluster->abandon_count() ||
                            (operation.binding->next_volume_id() == 0 && cluster->revision() != 0));
  loss.is_accepted = loss.is_accepted && !is_superseded;
  loss.first_intact_volume_id = cluster->next_volume_id();
  loss.allocator_comparison = {std::string(kClusterKey), cluster->revision()};
  Future<Result<stripe::AbandonedGroupCounts>> reset =
      operation.services.placement.reset_destroyed_groups(std::move(loss));
  const Result<stripe::AbandonedGroupCounts> counts = co_await reset;
  CO_RETURN_IF_ERROR(counts);
  if (counts->lost_count > 0 && !request.accept_data_loss()) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "{} placement groups have no complete replica outside the devices of these nodes. If none "
        "of those devices can return, --accept-data-loss empties the groups for good: each "
        "existing volume then fails reads of its blocks in them until it writes those again",
        counts->lost_count);
  }
  if (counts->blocked_count > 0 && !request.accept_data_loss()) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "no placement group is lost, but {} readable groups cannot be repaired while they wait for "
        "the devices of these nodes. If none of those can return, --accept-data-loss rebuilds the "
        "groups from the other devices, which loses only data that lacked redundancy before",
        counts->blocked_count);
  }
  if (counts->get_total_count() > 0 && is_superseded) {
    co_return operation.make_superseded_error("abandoned storage nodes; see `twinblk status`");
  }
  if (request.accept_data_loss() && !is_superseded) {
    std::vector<Future<Status>> markings;
    for (const std::string& name : request.node_names()) {
      markings.push_back(mark_absent_if_silent(context, name));
    }
    for (Future<Status>& marking : markings) {
      std::ignore = co_await marking;
    }
    const Status counted = co_await increment_abandon_count(context.records);
    CO_RETURN_IF_ERROR(counted);
  }
  operation.needs_replicas = request.accept_data_loss();
  admin::v1::AbandonStorageResponse response;
  response.set_lost_group_count(counts->lost_count);
  response.set_blocked_group_count(counts->blocked_count);
  co_return response;
}

}  // namespace twinblk
