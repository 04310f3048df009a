#include "backend/root/root_service.h"

#include <algorithm>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "backend/root/deleted_volumes.h"
#include "backend/root/root_replica.h"
#include "backend/root/root_slot.h"
#include "proto/control.pb.h"

namespace twinblk::stripe {
namespace {

// For a replica whose server answers while its device hangs.
constexpr Duration kRelayTimeout = std::chrono::seconds(10);

void erase_keys(proto::RootSlot& slot) {
  if (proto::Root root; root.ParseFromString(slot.root()) && !root.keys().empty()) {
    root.clear_keys();
    slot.set_root(root.SerializeAsString());
  }
}

void erase_keys(proto::RootSlotResponse& response) { erase_keys(*response.mutable_slot()); }

void erase_keys(proto::ListRootsResponse& response) {
  for (proto::RootSlot& slot : *response.mutable_slots()) {
    erase_keys(slot);
  }
}

void erase_keys(proto::EmptyResponse& /*response*/) {}

class RootService final : public ServerService {
 public:
  explicit RootService(ServerContext& context) : context_(context) {
    for (const auto& [drive_id, drive] : context.drives) {
      load_groups(*drive);
    }
    register_method<proto::UpdateRootRequest, proto::RootSlotResponse>(
        {"host", "manager", "storage"});
    register_method<proto::ReadRootRequest, proto::RootSlotResponse>(
        {"host", "manager", "storage"});
    register_method<proto::ListRootsRequest, proto::ListRootsResponse>({"manager", "storage"});
    register_method<proto::MergeRootsRequest, proto::EmptyResponse>({"storage"});
    directory_task_ = follow_directory();
  }

  void describe_drive(proto::DriveStatus& status) const override {
    const DriveId drive_id{status.id()};
    for (auto replica = replicas_.lower_bound({drive_id, GroupId{}});
         replica != replicas_.end() && replica->first.first == drive_id; ++replica) {
      replica->second.describe_replica(status);
    }
  }

 private:
  template <typename Request, typename Response>
  void register_method(std::vector<std::string> roles) {
    context_.rpc_server.register_method<Request, Response>(
        std::move(roles), [this](const PeerIdentity& peer, Message<Request> request) {
          return serve_request<Response>(peer, std::move(request.body));
        });
  }

  template <typename Response, typename Request>
  Future<Result<Message<Response>>> serve_request(const PeerIdentity& peer, Request request) {
    constexpr bool kIsUpdate = std::is_same_v<Request, proto::UpdateRootRequest>;
    const bool is_from_server = peer.role == "storage";
    if constexpr (kIsUpdate) {
      if (is_from_server && Epoch{request.lease_epoch()} == kTombstoneEpoch) {
        const bool is_confirmed = co_await confirm_deletion(context_, request.volume_id());
        if (!is_confirmed) {
          co_return make_error(ErrorCode::kPermissionDenied,
                               "no manager confirms the deletion of volume_id={}",
                               request.volume_id());
        }
      }
    } else if constexpr (std::is_same_v<Request, proto::MergeRootsRequest>) {
      co_await erase_unconfirmed_tombstones(context_, *request.mutable_slots());
    }
    const proto::RootReplicaAddress& address = request.replica();
    const bool omits_keys = address.omits_keys();
    const bool is_relayed = address.relay_drive_id() != 0;
    const DriveId drive_id{is_relayed ? address.relay_drive_id() : address.drive_id()};
    const auto entry = replicas_.find({drive_id, GroupId{address.group_id()}});
    const proto::StripeGroup& group = entry != replicas_.end()
                                          ? entry->second.get_group()
                                          : proto::StripeGroup::default_instance();
    // An active member relays updates. The others merge its roots in any case.
    if (kIsUpdate && is_from_server) {
      CO_RETURN_IF_ERROR(
          check_member(peer, group, {proto::GroupMember::IN_SYNC, proto::GroupMember::JOINING}));
    }
    if (!context_.drives.contains(drive_id)) {
      co_return make_error(ErrorCode::kNotFound, "this shard runs without drive_id={:016x}",
                           drive_id);
    }
    if (entry == replicas_.end()) {
      context_.groups.request_refresh();
      co_return make_error(ErrorCode::kUnavailable,
                           "this shard has no replica of root group_id={:x} on drive_id={:016x}",
                           address.group_id(), drive_id);
    }
    RootReplica& replica = entry->second;
    // An error of the version comes first, so that a member with another one learns of that.
    const Status key_access =
        is_from_server && !omits_keys && !std::is_same_v<Response, proto::EmptyResponse>
            ? check_member(peer, group, {proto::GroupMember::IN_SYNC, proto::GroupMember::JOINING})
            : Status();
    Result<Response> response = Response();
    if constexpr (std::is_same_v<Response, proto::RootSlotResponse>) {
      if (is_relayed) {
        request.mutable_replica()->clear_relay_drive_id();
        Future<Result<Response>> call = limit_duration(
            context_.loop, kRelayTimeout, caller_.call_replica<Response>(std::move(request)));
        response = co_await call;
      } else if constexpr (kIsUpdate) {
        response = co_await replica.update_root(std::move(request));
      } else {
        response = replica.read_root(request);
      }
    } else if (is_relayed) {
      co_return Status(ErrorCode::kInvalidArgument, "only reads and updates have relay_drive_id");
    } else if constexpr (std::is_same_v<Request, proto::ListRootsRequest>) {
      response = replica.list_roots(request);
    } else {
      CO_RETURN_IF_ERROR(check_member(peer, group, {proto::GroupMember::OUTGOING}));
      const Status status = co_await replica.merge_roots(std::move(request));
      CO_RETURN_IF_ERROR(status);
    }
    CO_RETURN_IF_ERROR(response);
    if (omits_keys) {
      erase_keys(*response);
    } else {
      CO_RETURN_IF_ERROR(key_access);
    }
    co_return Message<Response>{*std::move(response)};
  }

  Status check_member(const PeerIdentity& peer, const proto::StripeGroup& group,
                      std::initializer_list<proto::GroupMember::State> states) const {
    for (const proto::RootReplicaAddress& member : list_replicas(group, states)) {
      const proto::Drive* drive = context_.groups.find_drive(DriveId{member.drive_id()});
      if (drive != nullptr && drive->node_name() == peer.name) {
        return {};
      }
    }
    context_.groups.request_refresh();
    return make_error(
        ErrorCode::kPermissionDenied,
        "node={} has no member that may send this in version={} of root group_id={:x}", peer.name,
        group.version(), group.id());
  }

  void apply_group(DriveStore& drive, const proto::StripeGroup& group) {
    if (group.kind() == proto::StripeGroup::ROOTS) {
      const GroupId group_id{group.id()};
      replicas_
          .try_emplace({drive.get_drive_id(), group_id}, caller_, drive, group_id, deleted_volumes_)
          .first->second.apply_group(group);
    }
  }

  void load_groups(DriveStore& drive) {
    std::vector<proto::StripeGroup> groups;
    const auto& records = drive.get_records();
    for (auto record = records.lower_bound(kGroupRecordPrefix);
         record != records.end() && record->first.starts_with(kGroupRecordPrefix); ++record) {
      proto::StripeGroup group;
      if (group.ParseFromString(record->second) &&
          record->first == make_group_record_key(GroupId{group.id()})) {
        groups.push_back(std::move(group));
      }
    }
    for (const proto::StripeGroup& group : groups) {
      apply_group(drive, group);
    }
  }

  Future<> follow_directory() {
    while (true) {
      for (const auto& [drive_id, drive] : context_.drives) {
        for (const GroupId group_id : context_.groups.list_groups_of_drive(drive_id)) {
          apply_group(*drive, *context_.groups.find_group(group_id));
        }
      }
      // The directory no longer lists the groups that a drive has left.
      for (auto& [key, replica] : replicas_) {
        const proto::StripeGroup* group = context_.groups.find_group(key.second);
        if (group != nullptr && group->kind() == proto::StripeGroup::ROOTS) {
          replica.apply_group(*group);
        }
      }
      co_await context_.groups.wait_for_change();
    }
  }

  ServerContext& context_;
  ReplicaCaller caller_{context_.loop, context_.rpc_client, context_.groups};
  DeletedVolumes deleted_volumes_{context_};
  std::map<std::pair<DriveId, GroupId>, RootReplica> replicas_;
  Future<> directory_task_;
};

}  // namespace

std::unique_ptr<ServerService> start_root_service(ServerContext& context) {
  return std::make_unique<RootService>(context);
}

}  // namespace twinblk::stripe
