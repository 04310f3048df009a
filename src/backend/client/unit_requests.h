#pragma once

// Requests about whole units. None of them retries.

#include <vector>

#include "backend/client/client_context.h"
#include "backend/client/unit_group.h"
#include "proto/stripe_unit.pb.h"

namespace twinblk::stripe {

// While no drive answers, a request calls GroupDirectory::check_connectivity() at this interval.
inline constexpr Duration kConnectivityCheckInterval = std::chrono::milliseconds(250);

inline constexpr Duration kQueuedCallTimeout = std::chrono::seconds(2);

// For a request that may wait in a queue: it fails only if its server is silent (I28).
constexpr CallOptions make_queued_call_options(Channel channel) {
  return {.timeout = kQueuedCallTimeout, .channel = channel, .waits_while_peer_answers = true};
}

// Fails with kUnavailable for a drive that has left the directory.
Result<Endpoint> find_endpoint(const GroupDirectory& groups, DriveId drive_id);

// Calls the server of the drive `request.drive_id()`.
template <typename Response, typename Request>
Future<Result<Message<Response>>> call_drive(RpcClient& rpc_client, const GroupDirectory& groups,
                                             const Request& request, CallOptions options,
                                             const BufferList& payload = {}) {
  const Result<Endpoint> endpoint = find_endpoint(groups, DriveId{request.drive_id()});
  if (!endpoint.is_ok()) {
    return Future<Result<Message<Response>>>::make_ready(endpoint.get_status());
  }
  return rpc_client.call<Response>(*endpoint, request, options, payload);
}

// Sets the fields that name one unit.
template <typename Request>
void set_unit_fields(const StripeId& stripe_id, const UnitLocation& location, Request& request) {
  request.set_volume_id(to_integer(stripe_id.volume_id));
  request.set_drive_id(to_integer(location.drive_id));
  encode_stripe_id(stripe_id, *request.mutable_stripe_id());
  request.set_unit_index(location.unit_index);
}

template <typename Request>
Request make_unit_request(const StripeId& stripe_id, const UnitLocation& location) {
  Request request;
  set_unit_fields(stripe_id, location, request);
  return request;
}

// Fails unless the entries are sorted and above `after`, so that a listing always ends.
Status validate_listing(const proto::UnitListing& listing, StripeId after);

// Returns the next page of a listing, and advances `after` in `request`, which outlives the Future.
template <typename Request>
Future<Result<proto::UnitListing>> list_next_units(EventLoop& loop, RpcClient& rpc_client,
                                                   const GroupDirectory& groups, Request& request) {
  constexpr Duration kTimeout = std::chrono::seconds(10);
  auto call =
      limit_duration(loop, kTimeout,
                     call_drive<proto::UnitListing>(rpc_client, groups, request,
                                                    make_queued_call_options(Channel::kStreaming)));
  Result<Message<proto::UnitListing>> response = co_await call;
  CO_RETURN_IF_ERROR(response);
  CO_RETURN_IF_ERROR(validate_listing(response->body, decode_stripe_id(request.after())));
  if (!response->body.units().empty()) {
    *request.mutable_after() = response->body.units().rbegin()->stripe_id();
  }
  co_return std::move(response->body);
}

// It uses `store` only until it first suspends.
Future<> request_deletion(StoreContext& store, DriveId drive_id,
                          const std::vector<StripeId>& stripe_ids);

// Has the drive compare the unit with its checksums. If they differ, the drive rebuilds it.
Future<UnitState> verify_unit(StripeClientContext& client, StripeId stripe_id,
                              UnitLocation location);
// The same in the background, unless that unit or too many others are being verified.
void start_verification(StripeClientContext& client, StripeId stripe_id, UnitLocation location);

}  // namespace twinblk::stripe
