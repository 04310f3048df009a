#include "backend/client/unit_requests.h"

#include "base/probe.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDeletionTimeout = 1s;
constexpr Duration kVerificationTimeout = 30s;
constexpr std::size_t kMaxVerifyingUnitCount = 64;

Future<> verify_in_background(StripeClientContext& client, StripeId stripe_id,
                              UnitLocation location) {
  COUNT_PROBE("stripe.unit_verification_requested");
  co_await verify_unit(client, stripe_id, location);
  client.verifying_units.erase(std::pair(location.drive_id, stripe_id));
}

}  // namespace

Result<Endpoint> find_endpoint(const GroupDirectory& groups, DriveId drive_id) {
  if (groups.find_drive(drive_id) == nullptr) {
    return make_error(ErrorCode::kUnavailable, "drive_id={:x} is unknown", to_integer(drive_id));
  }
  return groups.get_endpoint(drive_id);
}

Status validate_listing(const proto::UnitListing& listing, StripeId after) {
  for (const proto::UnitEntry& unit : listing.units()) {
    const StripeId id = decode_stripe_id(unit.stripe_id());
    if (id <= std::exchange(after, id)) {
      return make_error(ErrorCode::kCorruption, "a listing has stripe_id={} out of order", id);
    }
  }
  if (listing.has_more() && listing.units().empty()) {
    return make_error(ErrorCode::kCorruption, "a listing has has_more=true and no unit");
  }
  return {};
}

Future<> request_deletion(StoreContext& store, DriveId drive_id,
                          const std::vector<StripeId>& stripe_ids) {
  proto::DeleteUnitsRequest request;
  request.set_volume_id(to_integer(store.volume_id));
  request.set_lease_epoch(to_integer(store.epoch));
  request.set_drive_id(to_integer(drive_id));
  for (const StripeId& id : stripe_ids) {
    encode_stripe_id(id, *request.add_stripe_ids());
  }
  auto call = call_drive<proto::EmptyResponse>(store.client.rpc_client, store.client.groups,
                                               request, {.timeout = kDeletionTimeout});
  co_await wait_for_any(call);
}

Future<UnitState> verify_unit(StripeClientContext& client, StripeId stripe_id,
                              UnitLocation location) {
  auto call = limit_duration(client.loop, kVerificationTimeout,
                             call_drive<proto::VerifyUnitResponse>(
                                 client.rpc_client, client.groups,
                                 make_unit_request<proto::VerifyUnitRequest>(stripe_id, location),
                                 make_queued_call_options(Channel::kControl)));
  co_await wait_for_any(call);
  switch (call.get_value().get_status().get_code()) {
    case ErrorCode::kOk:
      co_return UnitState::kIntact;
    case ErrorCode::kNotFound:
      co_return UnitState::kMissing;
    case ErrorCode::kCorruption:
      co_return UnitState::kDamaged;
    default:
      co_return UnitState::kUnreachable;
  }
}

void start_verification(StripeClientContext& client, StripeId stripe_id, UnitLocation location) {
  if (client.verifying_units.size() < kMaxVerifyingUnitCount &&
      client.verifying_units.emplace(location.drive_id, stripe_id).second) {
    client.background_tasks.add_task(verify_in_background(client, stripe_id, location));
  }
}

}  // namespace twinblk::stripe
