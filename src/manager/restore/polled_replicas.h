#pragma once

#include <map>
#include <string>
#include <string_view>

#include "metadata/metadata_store.h"
#include "proto/restore.pb.h"

namespace twinblk {

struct ManagerContext;
class RpcServer;

// Managers that cannot reach each other exchange the polls through these keys.
inline constexpr std::string_view kPolledReplicaKeyPrefix = "polled-replicas/";

// Tracks the keepers of the previous release during an upgrade. They know no UpdateReplicaRequest,
// but each of their polls of some manager names the revision that the previous one fetched.
class PolledReplicas {
 public:
  explicit PolledReplicas(ManagerContext& context) : context_(context) {}

  // `server` must be destroyed before this object.
  void register_method(RpcServer& server);
  void record_poll(const std::string& keeper_name, const proto::SyncMetadataRequest& request);
  // Returns the revision of the keeper's replica, or zero if it is unknown or not a part of etcd's
  // history. It is `assumed_revision` if the keeper may be polling a manager of its own release.
  Future<Revision> find_revision(std::string keeper_name, Revision assumed_revision);

 private:
  proto::UpdateReplicaResponse get_latest_poll(const std::string& keeper_name) const;
  Revision get_valid_revision(const proto::UpdateReplicaResponse& poll) const;
  // Does nothing while an earlier write of `key` is pending. A failure is ignored.
  void start_write(const std::string& key, std::string value);
  // Returns the revision of the poll that etcd has, and requests the next one.
  Revision request_stored_poll(const std::string& keeper_name);

  ManagerContext& context_;
  std::map<std::string, Future<Result<Revision>>> writes_;            // By key.
  std::map<std::string, proto::UpdateReplicaResponse> latest_polls_;  // By keeper.
};

}  // namespace twinblk
