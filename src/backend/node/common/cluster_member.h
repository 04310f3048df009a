#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "backend/node/common/access_version_poller.h"
#include "base/task_set.h"
#include "metadata/shard_registration.h"
#include "rpc/rpc_server.h"

namespace twinblk::storage {

// A storage shard's membership of the cluster: its registration, node journal, metadata replica,
// capabilities and RPC endpoints. The constructor's references outlive it.
class ClusterMember {
 public:
  ClusterMember(EventLoop& loop, Network& network, const ShardOptions& shard,
                bool requires_capabilities, DrivePositionStore& drive_positions,
                std::function<proto::DeviceOrigin()> describe_device);

  RpcClient& get_rpc_client() { return rpc_client_; }
  ManagerClient& get_manager_client() { return manager_client_; }
  // Only before stop_serving().
  RpcServer& get_rpc_server() { return *rpc_server_; }

  void start_serving(std::unique_ptr<Listener> listener);
  // Cancels the handlers. Call it before destroying the objects that they use.
  void stop_serving();

  // Completes when the shard is registered and knows which capabilities have ended, or is rejected.
  Future<Status> join_cluster(std::uint64_t format_id);
  // Accounts for a manager's status poll. Fails unless the shard is registered.
  Status accept_poll();
  // See ShardRegistration.
  Future<Status> wait_for_rejection() { return registration_.wait_for_rejection(); }

 private:
  EventLoop& loop_;
  const ShardOptions& shard_;
  bool requires_capabilities_;
  bool is_registered_ = false;
  bool was_polled_ = false;
  RpcClient rpc_client_;
  NodeJournal journal_;
  ManagerClient manager_client_;
  ShardRegistration registration_;
  std::optional<RpcServer> rpc_server_;
  std::optional<AccessVersionPoller> access_versions_;
  Future<> node_record_poll_;
};

}  // namespace twinblk::storage
