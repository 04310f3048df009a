#include "manager/control/capability_issuer.h"

#include <chrono>

#include "base/probe.h"
#include "manager/control/reader_capability.h"
#include "rpc/access_control.h"

namespace twinblk {
namespace {

// Below the first timeout of the host's call.
constexpr Duration kMaxHandoverWait = std::chrono::milliseconds(400);

Result<proto::SignedCapability> sign_lease(ManagerContext& context,
                                           const proto::VolumeRecord& volume) {
  proto::Capability capability;
  capability.set_object_id(volume.id());
  capability.set_host(volume.lease().host());
  capability.set_version(volume.lease().epoch());
  return sign_capability(context.network, capability);
}

// Fails with kPermissionDenied if the host has no dependent of the object.
Future<Result<proto::SignedCapability>> issue_with_reader(ManagerContext& context, std::string host,
                                                          std::uint64_t object_id) {
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  const auto dependents = find_reader_dependents(context, host, object_id);
  if (dependents.empty()) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "host={} has no volume that descends from volume_id={}", host, object_id);
  }
  proto::Capability capability;
  capability.set_object_id(object_id);
  capability.set_host(host);
  capability.set_version(static_cast<std::uint64_t>(context.cache.get_revision()));
  capability.set_is_read_only(true);
  capability.mutable_dependents()->Add(dependents.begin(), dependents.end());
  Result<proto::SignedCapability> reader = sign_capability(context.network, capability);
  CO_RETURN_IF_ERROR(reader);
  Result<proto::SignedCapability> result = proto::SignedCapability();
  if (const proto::VolumeRecord* volume = context.cache.find_volume(object_id);
      volume != nullptr && volume->lease().host() == host) {
    result = sign_lease(context, *volume);
    CO_RETURN_IF_ERROR(result);
  }
  *result->mutable_reader() = *std::move(reader);
  co_return std::move(result);
}

// A migration's destination asks for its capability while its request for the lease is in flight.
Future<Result<proto::VolumeRecord>> read_after_handover(ManagerContext& context, std::string host,
                                                        std::uint64_t volume_id) {
  const std::string key = make_volume_key(volume_id);
  Result<proto::VolumeRecord> volume =
      co_await context.records.read_record<proto::VolumeRecord>(key);
  CO_RETURN_IF_ERROR(volume);
  const TimePoint deadline = context.loop.get_time() + kMaxHandoverWait;
  while (volume.is_ok() && volume->migration().phase() == proto::Migration::PREPARED &&
         volume->migration().destination() == host && volume->lease().host() != host) {
    if (const KeyValue entry = context.store.get_replica().find_entry(key);
        entry.revision > volume->revision()) {
      volume = parse_record<proto::VolumeRecord>(entry);
      continue;
    }
    Future<> timer = context.loop.sleep_until(deadline);
    Future<Result<KeyValueList>> watch =
        context.store.wait_for_changes(key, context.store.get_position().revision());
    co_await wait_for_any(watch, timer);
    if (!watch.is_ready() || !watch.get_value().is_ok()) {
      co_return make_error(ErrorCode::kUnavailable, "volume_id={} has not moved to host={} yet",
                           volume_id, host);
    }
  }
  co_return std::move(volume);
}

}  // namespace

Future<Result<proto::SignedCapability>> issue_capability(ManagerContext& context, std::string host,
                                                         proto::GetCapabilityRequest request) {
  const std::uint64_t object_id = request.object_id();
  if (request.includes_reader()) {
    Result<proto::SignedCapability> result = co_await issue_with_reader(context, host, object_id);
    if (result.get_status().get_code() != ErrorCode::kPermissionDenied) {
      co_return std::move(result);
    }
  }
  const Result<proto::VolumeRecord> volume = co_await read_after_handover(context, host, object_id);
  CO_RETURN_IF_ERROR(volume);
  if (volume->lease().host() == host) {
    co_return sign_lease(context, *volume);
  }
  COUNT_PROBE("manager.capability_refused");
  co_return make_error(ErrorCode::kPermissionDenied,
                       "host={} does not hold the lease of volume_id={}", host, object_id);
}

Status add_capability(ManagerContext& context, const std::string& host, proto::VolumeView& view) {
  const proto::VolumeRecord& volume = view.volume();
  if (volume.lease().host() == host) {
    Result<proto::SignedCapability> capability = sign_lease(context, volume);
    RETURN_IF_ERROR(capability);
    *view.mutable_capability() = *std::move(capability);
  }
  return {};
}

}  // namespace twinblk
