#pragma once

#include <map>
#include <memory>

#include "host/device/cache_device.h"
#include "host/monitoring/host_metrics.h"
#include "host/volume/attach_nonces.h"
#include "host/volume/manager_poller.h"
#include "host/volume/volume_controller.h"
#include "metadata/shard_registration.h"
#include "proto/lease_grant.pb.h"
#include "proto/root_lease.pb.h"
#include "rpc/message.h"

namespace twinblk {

class RpcServer;

// The controllers of one shard's volumes. It keeps their records current by polling the managers,
// and serves the managers' requests.
class VolumeRegistry {
 public:
  VolumeRegistry(ShardContext& context, CacheDevice& device, ShardRegistration& registration);

  void register_methods(RpcServer& server);
  void release_lease_below(VolumeId volume_id, Epoch epoch);
  // See seal_fragments_before_stop().
  Future<> seal_open_fragments();
  // See LeaseSession::keep_cached_blocks().
  void keep_cached_blocks();
  void fill_metrics(HostMetrics& metrics) const;

 private:
  template <typename Response>
  using Reply = Future<Result<Message<Response>>>;

  Future<> sync_continuously();
  bool has_volume_without_role() const;
  proto::SyncHostRequest create_sync_request() const;
  void apply_sync_response(const proto::SyncHostResponse& response);
  // Zero selects every volume.
  proto::HostReport create_report(VolumeId selected_id) const;
  std::optional<proto::ShardSummary> create_summary() const;
  void remove_unused_controllers();
  VolumeController& apply_record(const proto::VolumeRecord& record, bool has_granted_lease = false);
  VolumeController* find_controller(VolumeId volume_id) const;
  std::vector<VolumeId> list_stored_volumes() const;

  // A nonce of zero is never valid.
  Reply<proto::AdoptVolumeResponse> adopt_view(proto::VolumeView view, BufferList position,
                                               std::uint64_t nonce);

  Reply<proto::PrepareAttachResponse> handle_request(Message<proto::PrepareAttachRequest> request);
  Reply<proto::AdoptVolumeResponse> handle_request(Message<proto::AdoptLeaseRequest> request);
  Reply<proto::AdoptVolumeResponse> handle_request(Message<proto::AdoptVolumeRequest> request);
  Reply<proto::EmptyResponse> handle_request(Message<proto::DestageVolumeRequest> request);
  Reply<proto::ChangeRootResponse> handle_request(Message<proto::ChangeRootRequest> request);
  Reply<proto::HostReport> handle_request(Message<proto::GetHostReportRequest> request);

  ShardContext& context_;
  CacheDevice& device_;
  ShardRegistration& registration_;
  CopyService& copy_service_;
  std::map<VolumeId, std::unique_ptr<VolumeController>> controllers_;
  AttachNonces attach_nonces_{context_.loop};
  VolumeStatistics removed_statistics_;  // The totals of the controllers that were removed.
  ManagerPoller poller_;
  Condition sync_requested_;
  Future<> task_;
};

}  // namespace twinblk
