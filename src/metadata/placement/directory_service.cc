#include "metadata/placement/directory_service.h"

#include <algorithm>
#include <bit>
#include <functional>

#include "metadata/placement/group_table.h"
#include "rpc/server_probe.h"

namespace twinblk::stripe {
namespace {

using Update = proto::GroupTableUpdate;

class DirectoryService final : public ServerService {
 public:
  DirectoryService(ServerContext& context, GroupCache& cache) : context_(context), cache_(cache) {
    // The table decides what a server erases, and whom it serves.
    cache.prefer_managers();
    RpcServer& server = context.rpc_server;
    server.register_method<proto::GetGroupTableRequest, Update>(
        {"host", "storage", "manager"}, std::bind_front(&DirectoryService::serve_table, this));
    server.register_method<proto::RefreshGroupTableRequest, proto::EmptyResponse>(
        {"manager"}, [this](const PeerIdentity&, const auto&) {
          cache_.request_refresh();
          return Future<Result<Message<proto::EmptyResponse>>>::make_ready(
              Message<proto::EmptyResponse>());
        });
    server.register_method<proto::ListStoredGroupsRequest, Update>(
        {"manager"}, std::bind_front(&DirectoryService::list_stored_groups, this));
    register_server_probe(server, context.rpc_client);
  }

  void describe_drive(proto::DriveStatus& status) const override {
    status.set_table_version(cache_.get_table().get_version());
  }

 private:
  Future<Result<Message<Update>>> serve_table(const PeerIdentity& /*peer*/,
                                              Message<proto::GetGroupTableRequest> request) {
    if (request.body.is_linearizable()) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "a storage server does not accept is_linearizable");
    }
    Message<Update> response;
    response.body = cache_.get_table().make_update(request.body);
    for (const auto& [drive_id, drive] : context_.drives) {
      if (request.body.includes_available_bytes() && drive->get_failure().is_ok()) {
        (*response.body.mutable_own_available_bytes())[to_integer(drive_id)] =
            drive->get_available_bytes();
      }
    }
    co_return response;
  }

  Future<Result<Message<Update>>> list_stored_groups(
      const PeerIdentity& /*peer*/, Message<proto::ListStoredGroupsRequest> request) {
    const auto drive = context_.drives.find(DriveId{request.body.drive_id()});
    if (drive == context_.drives.end()) {
      co_return make_error(ErrorCode::kNotFound, "this server shard has no drive_id={:x}",
                           request.body.drive_id());
    }
    Message<Update> response;
    const auto& records = drive->second->get_records();
    for (auto record = records.lower_bound(kGroupRecordPrefix);
         record != records.end() && record->first.starts_with(kGroupRecordPrefix); ++record) {
      if (!response.body.add_groups()->ParseFromString(record->second)) {
        co_return make_error(ErrorCode::kCorruption, "drive_id={:x}: record key={} is malformed",
                             request.body.drive_id(), record->first);
      }
    }
    co_return response;
  }

  ServerContext& context_;
  GroupCache& cache_;
};

// It covers only the leading four bits of stored_bytes, which changes with every write.
std::uint64_t compute_groups_digest(const proto::DriveStatus& drive) {
  std::uint64_t digest = drive.id() ^ drive.session_id();
  for (proto::GroupStatus group : drive.groups()) {
    group.set_stored_bytes(group.stored_bytes() & -(std::bit_floor(group.stored_bytes()) / 8));
    group.clear_unit_digest();
    digest += compute_entry_hash(group);
  }
  return digest | 1;
}

}  // namespace

void omit_known_groups(const proto::GetStripeServerStatusRequest& request,
                       proto::StripeServerStatus& status) {
  for (proto::DriveStatus& drive : *status.mutable_drives()) {
    drive.set_groups_digest(compute_groups_digest(drive));
    if (std::ranges::count(request.known_groups_digests(), drive.groups_digest()) > 0) {
      drive.clear_groups();
    }
  }
}

std::unique_ptr<ServerService> start_directory_service(ServerContext& context, GroupCache& cache) {
  return std::make_unique<DirectoryService>(context, cache);
}

}  // namespace twinblk::stripe
