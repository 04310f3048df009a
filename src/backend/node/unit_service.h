#pragma once

#include <map>

#include "backend/api/server_context.h"
#include "backend/node/served_drive.h"
#include "proto/control.pb.h"
#include "proto/stripe_unit.pb.h"

namespace twinblk::stripe {

using ServedDrives = std::map<DriveId, ServedDrive>;

// The methods of proto/stripe_unit.proto. The arguments outlive it, and the RPC server does not.
class UnitService {
 public:
  // They fail with kUnavailable until start_serving().
  UnitService(ServerContext& context, ServedDrives& drives);

  // Requires groups that are at least as new as the process, since a drive may have been rolled
  // back.
  void start_serving() { is_serving_ = true; }

 private:
  template <typename Response>
  using Reply = Future<Result<Message<Response>>>;

  template <typename Request, typename Response>
  void register_method(Reply<Response> (UnitService::*handler)(ServedDrive&, const PeerIdentity&,
                                                               Message<Request>));
  Reply<proto::WriteUnitResponse> write_unit(ServedDrive& drive, const PeerIdentity& peer,
                                             Message<proto::WriteUnitRequest> request);
  Reply<proto::ReadUnitResponse> read_unit(ServedDrive& drive, const PeerIdentity& peer,
                                           Message<proto::ReadUnitRequest> request);
  Reply<proto::VerifyUnitResponse> verify_unit(ServedDrive& drive, const PeerIdentity& peer,
                                               Message<proto::VerifyUnitRequest> request);
  Reply<proto::EmptyResponse> delete_units(ServedDrive& drive, const PeerIdentity& peer,
                                           Message<proto::DeleteUnitsRequest> request);
  Reply<proto::UnitListing> list_volume_units(ServedDrive& drive, const PeerIdentity& peer,
                                              Message<proto::ListVolumeUnitsRequest> request);
  Reply<proto::UnitListing> list_group_units(ServedDrive& drive, const PeerIdentity& peer,
                                             Message<proto::ListGroupUnitsRequest> request);

  // Fails for a storage peer that has no drive in the group (I23).
  Status check_group_peer(const PeerIdentity& peer, GroupId group_id);
  // Waits a bounded time for the unit group to be known at `version` or a newer one.
  Future<Status> wait_for_group(GroupId group_id, std::uint64_t version);
  Status check_write(const ServedDrive& drive, const proto::WriteUnitRequest& request) const;

  ServerContext& context_;
  ServedDrives& drives_;
  bool is_serving_ = false;
};

}  // namespace twinblk::stripe
