#pragma once

// What the clients of root replicas share: hosts, managers, other replicas and the sweep.

#include <chrono>
#include <cstdint>
#include <utility>
#include <vector>

#include "backend/api/group_directory.h"
#include "base/backoff.h"
#include "proto/stripe_root_service.pb.h"
#include "rpc/rpc_client.h"

namespace twinblk::stripe {

inline constexpr Backoff kReplicaBackoff(std::chrono::milliseconds(2),
                                         std::chrono::milliseconds(250));

// The references outlive it and its Futures.
struct ReplicaCaller {
  EventLoop& loop;
  RpcClient& rpc_client;
  GroupDirectory& groups;
  bool omits_keys = false;  // See RootReplicaAddress.

  // Makes one attempt, and refreshes the directory if the replica has a newer group.
  template <typename Response, typename Request>
  Future<Result<Response>> call_replica(Request request) const {
    if (omits_keys) {
      request.mutable_replica()->set_omits_keys(true);
    }
    const std::uint64_t relay_id = request.replica().relay_drive_id();
    const DriveId drive_id{relay_id != 0 ? relay_id : request.replica().drive_id()};
    if (groups.find_drive(drive_id) == nullptr) {
      groups.request_refresh();
      co_return make_error(ErrorCode::kUnavailable, "drive_id={:016x} is unknown", drive_id);
    }
    const Endpoint endpoint = groups.get_endpoint(drive_id);
    const CallOptions options{.timeout = std::chrono::seconds(2), .waits_while_peer_answers = true};
    Result<Message<Response>> response =
        co_await rpc_client.call<Response>(endpoint, request, options);
    if (response.get_status().get_code() == ErrorCode::kConflict) {
      groups.request_refresh_from(drive_id);
    }
    CO_RETURN_IF_ERROR(response);
    co_return std::move(response->body);
  }

  // Returns the validated slots above `after_volume_id`, as far as one response holds them.
  Future<Result<proto::ListRootsResponse>> list_slots(proto::RootReplicaAddress replica,
                                                      std::uint64_t after_volume_id) const;
};

// The members of `group` that have one of `states`.
std::vector<proto::RootReplicaAddress> list_replicas(
    const proto::StripeGroup& group, std::initializer_list<proto::GroupMember::State> states);

}  // namespace twinblk::stripe
