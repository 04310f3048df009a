#include "backend/node/common/cluster_member.h"

namespace twinblk::storage {

ClusterMember::ClusterMember(EventLoop& loop, Network& network, const ShardOptions& shard,
                             bool requires_capabilities, DrivePositionStore& drive_positions,
                             std::function<proto::DeviceOrigin()> describe_device)
    : loop_(loop),
      shard_(shard),
      requires_capabilities_(requires_capabilities),
      rpc_client_(loop, network),
      journal_(loop, rpc_client_, shard,
               {.keeps_replica = shard.shard_index == 0,
                .describe_device = std::move(describe_device),
                .drive_positions = &drive_positions}),
      manager_client_(loop, rpc_client_, shard.managers, &journal_),
      registration_(loop, manager_client_, shard),
      rpc_server_(std::in_place, loop) {
  if (requires_capabilities) {
    rpc_server_->require_capabilities(network);
  }
  rpc_server_->report_certificate_lifetime(network);
}

void ClusterMember::start_serving(std::unique_ptr<Listener> listener) {
  registration_.register_methods(*rpc_server_);
  rpc_server_->start(std::move(listener));
}

void ClusterMember::stop_serving() {
  node_record_poll_ = {};
  access_versions_.reset();
  rpc_server_.reset();
}

Future<Status> ClusterMember::join_cluster(std::uint64_t format_id) {
  const Result<std::uint64_t> device_generation =
      co_await registration_.register_shard(proto::NODE_ROLE_STORAGE, format_id, 0);
  CO_RETURN_IF_ERROR(device_generation);
  is_registered_ = true;
  // The managers poll only the registered process.
  node_record_poll_ =
      registration_.poll_node_record([this] { return !std::exchange(was_polled_, false); });
  if (requires_capabilities_) {
    access_versions_.emplace(loop_, manager_client_, rpc_server_->get_access_table());
    co_await access_versions_->start_polling();
  }
  co_return Status();
}

Status ClusterMember::accept_poll() {
  if (!is_registered_) {
    return make_error(ErrorCode::kUnavailable, "storage node={} has not registered; see its log",
                      shard_.node_name);
  }
  was_polled_ = true;
  return {};
}

}  // namespace twinblk::storage
