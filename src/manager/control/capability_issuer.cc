#include "manager/control/capability_issuer.h"

#include <algorithm>
#include <chrono>
#include <optional>

#include "base/probe.h"
#include "metadata/lease/migration_transitions.h"
#include "proto/image.pb.h"
#include "rpc/access_control.h"

namespace twinblk {
namespace {

// Below the first timeout of the host's call.
constexpr Duration kMaxHandoverWait = std::chrono::milliseconds(400);

// A mirror only answers requests, until it takes the lease.
bool may_use_volume(const proto::VolumeRecord& volume, const std::string& host) {
  const proto::Migration& migration = volume.migration();
  return volume.attachment().host() == host || volume.lease().host() == host ||
         (is_migration_open(migration) &&
          (migration.source() == host || migration.destination() == host));
}

Result<proto::SignedCapability> sign_access(ManagerContext& context, const std::string& host,
                                            AccessRequest access, std::uint64_t version) {
  proto::Capability capability;
  capability.set_object_id(access.object_id);
  capability.set_host(host);
  capability.set_version(version);
  capability.set_is_read_only(access.is_read_only);
  return sign_capability(context.network, capability);
}

bool uses_image(const MetadataCache& cache, const std::string& host, std::uint64_t image_id) {
  return std::ranges::any_of(cache.get_host_volume_ids(host), [&](std::uint64_t volume_id) {
    const proto::VolumeRecord& volume = *cache.find_volume(volume_id);
    return volume.image().id() == image_id && may_use_volume(volume, host);
  });
}

// Returns nothing if `object_id` is not an image that `host` is building or reading.
Future<Result<std::optional<AccessRequest>>> find_image_access(ManagerContext& context,
                                                               std::string host,
                                                               std::uint64_t object_id) {
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  std::optional<AccessRequest> access;
  if (uses_image(context.cache, host, object_id)) {
    co_return access = {object_id, /*is_read_only=*/true};
  }
  for (const KeyValue& entry :
       context.store.get_replica().list_entries(std::string(kImageKeyPrefix))) {
    const Result<proto::ImageRecord> image = parse_record<proto::ImageRecord>(entry);
    if (image.is_ok() && image->image().id() == object_id && !image->is_complete()) {
      const proto::VolumeRecord* source = context.cache.find_volume(image->source_volume_id());
      if (source != nullptr && source->lease().host() == host) {
        access = {object_id};
      }
    }
  }
  co_return access;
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
                                                         std::uint64_t object_id) {
  const Result<proto::VolumeRecord> volume = co_await read_after_handover(context, host, object_id);
  CO_RETURN_IF_ERROR(volume);
  if (volume->lease().host() == host) {
    co_return sign_access(context, host, {object_id}, volume->lease().epoch());
  }
  if (volume->revision() == 0 && object_id != 0) {
    const Result<std::optional<AccessRequest>> access =
        co_await find_image_access(context, host, object_id);
    CO_RETURN_IF_ERROR(access);
    // A reader's version supersedes that of the host that built the image.
    if (const std::optional<AccessRequest>& image = *access) {
      co_return sign_access(context, host, *image, image->is_read_only ? kCompleteImageVersion : 0);
    }
  }
  COUNT_PROBE("manager.capability_refused");
  co_return make_error(ErrorCode::kPermissionDenied,
                       "host={} does not hold the lease of volume_id={}", host, object_id);
}

Status add_capability(ManagerContext& context, const std::string& host, proto::VolumeView& view) {
  const proto::VolumeRecord& volume = view.volume();
  if (volume.lease().host() == host) {
    Result<proto::SignedCapability> capability =
        sign_access(context, host, {volume.id()}, volume.lease().epoch());
    RETURN_IF_ERROR(capability);
    *view.mutable_capability() = *std::move(capability);
  }
  return {};
}

}  // namespace twinblk
