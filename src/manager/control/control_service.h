#pragma once

#include "manager/context.h"
#include "manager/control/access_version_index.h"
#include "manager/nodes/node_registry.h"
#include "proto/control.pb.h"
#include "proto/conversion.pb.h"
#include "proto/host_poll.pb.h"
#include "proto/node_events.pb.h"
#include "proto/snapshot_records.pb.h"
#include "proto/volume_claims.pb.h"
#include "rpc/rpc_server.h"

namespace twinblk {

// Answers the node-to-manager messages of proto/control.proto.
class ControlService {
 public:
  ControlService(ManagerContext& context, NodeRegistry& registry)
      : context_(context), registry_(registry) {}

  // `server` must be destroyed before this object.
  void register_methods(RpcServer& server);

 private:
  Future<Result<proto::RegisterShardResponse>> register_shard(const PeerIdentity& peer,
                                                              proto::RegisterShardRequest request);
  Future<Result<proto::NodeRecord>> get_node(const PeerIdentity& peer,
                                             proto::GetNodeRequest request);
  Future<Result<proto::GetClusterVersionResponse>> get_cluster_version(
      const PeerIdentity& peer, proto::GetClusterVersionRequest request);
  Future<Result<proto::EmptyResponse>> announce_stop(const PeerIdentity& peer,
                                                     proto::AnnounceStopRequest request);
  Future<Status> accept_sync_request(const PeerIdentity& peer,
                                     const proto::SyncHostRequest& request);
  Future<Result<proto::PollHostResponse>> poll_host(const PeerIdentity& peer,
                                                    proto::PollHostRequest request);
  Future<Result<proto::SyncHostResponse>> sync_host(const PeerIdentity& peer,
                                                    proto::SyncHostRequest request);
  Future<Result<proto::FindDeletedVolumesResponse>> find_deleted_volumes(
      const PeerIdentity& peer, proto::FindDeletedVolumesRequest request);
  Future<Result<proto::ConfirmDeletionsResponse>> confirm_deletions(
      const PeerIdentity& peer, proto::ConfirmDeletionsRequest request);
  Future<Result<proto::GetRootGroupResponse>> get_root_group(const PeerIdentity& peer,
                                                             proto::GetRootGroupRequest request);
  Future<Result<proto::FreezeRecord>> get_freeze_record(const PeerIdentity& peer,
                                                        proto::GetFreezeRecordRequest request);
  Future<Result<proto::ConversionProgress>> get_conversion_progress(
      const PeerIdentity& peer, proto::GetConversionProgressRequest request);
  Future<Result<proto::VolumeView>> get_volume(const PeerIdentity& peer,
                                               proto::GetVolumeRequest request);
  Future<Result<proto::VolumeView>> update_volume_lease(const PeerIdentity& peer,
                                                        proto::UpdateLeaseRequest request);
  Future<Result<proto::GetVolumeKeysResponse>> get_volume_keys(const PeerIdentity& peer,
                                                               proto::GetVolumeKeysRequest request);
  Future<Result<proto::SignedCapability>> get_capability(const PeerIdentity& peer,
                                                         proto::GetCapabilityRequest request);
  Future<Result<proto::ListSnapshotExportsResponse>> list_snapshot_exports(
      const PeerIdentity& peer, proto::ListSnapshotExportsRequest request);
  Future<Result<proto::AccessVersionList>> list_access_versions(
      const PeerIdentity& peer, proto::ListAccessVersionsRequest request);

  ManagerContext& context_;
  NodeRegistry& registry_;
  AccessVersionIndex access_versions_;
};

}  // namespace twinblk
