#include "host/volume/volume_metadata.h"

#include <spdlog/spdlog.h>

#include <tuple>

#include "host/migration/migration_link.h"
#include "metadata/lease/migration_transitions.h"
#include "metadata/transfer.h"

namespace twinblk {
namespace {

constexpr Duration kReadTimeout = std::chrono::seconds(1);
constexpr Duration kPeerSizeTimeout = std::chrono::milliseconds(500);
constexpr Duration kSizeRefreshInterval = std::chrono::milliseconds(10);
// A takeover includes the manager's ping of the holder.
constexpr Duration kUpdateTimeout = std::chrono::seconds(2);

}  // namespace

std::uint64_t VolumeMetadata::get_local_generation() const {
  const bool is_local = !is_deleted_ && record_.attachment().host() == context_.identity.host();
  return is_local ? record_.attachment().generation() : 0;
}

std::uint64_t VolumeMetadata::get_local_export_id() const {
  return is_deleted_ ? 0 : get_export_id(record_, context_.identity.host());
}

VolumeRate VolumeMetadata::get_rate() const {
  return {get_reserved_iops(record_), record_.weight(), record_.limit_iops()};
}

void VolumeMetadata::apply_record(const proto::VolumeRecord& record) {
  if (record.id() == record_.id() && record.revision() > record_.revision()) {
    record_ = record;
    notify_changed();
  }
}

void VolumeMetadata::apply_view(const proto::VolumeView& view) {
  for (const proto::NodeRecord& node : view.nodes()) {
    context_.transport.directory.update_host(node);
  }
  has_linearizable_read_ = true;
  apply_record(view.volume());
}

void VolumeMetadata::mark_deleted() {
  is_deleted_ = true;
  notify_changed();
}

Future<Status> VolumeMetadata::refresh_record() {
  proto::GetVolumeRequest request;
  request.set_volume_id(record_.id());
  const auto view = co_await context_.manager.call<proto::VolumeView>(request, kReadTimeout);
  CO_RETURN_IF_ERROR(view);
  apply_view(*view);
  co_return Status();
}

Future<Result<proto::VolumeRecord>> VolumeMetadata::update_lease(
    proto::UpdateLeaseRequest request) {
  request.set_volume_id(record_.id());
  *request.mutable_caller() = context_.identity;
  encode_root_anchor(get_root_anchor(), request);
  usage_.fill_request(request);
  const auto view = co_await context_.manager.call<proto::VolumeView>(request, kUpdateTimeout);
  if (!view.is_ok()) {
    spdlog::debug("volume={}: lease update failed: {}", record_.name(), view.get_status());
    // An acquisition is repeated, and gets kConflict if it took effect. A read would only add to
    // the overload that a timeout suggests.
    if (!request.has_acquire() || request.has_migration_step() ||
        view.get_status().get_code() != ErrorCode::kTimeout) {
      std::ignore = co_await refresh_record();
    }
    co_return view.get_status();
  }
  apply_view(*view);
  co_return view->volume();
}

Future<> VolumeMetadata::refresh_size() {
  const TimePoint call_time = context_.loop.get_time();
  while (is_migration_open(record_.migration()) && get_local_export_id() != 0) {
    // It also limits the calls that a guest's invalid requests cause.
    const Semaphore::Permit permit = co_await size_refresh_.acquire();
    if (size_query_time_ > call_time) {
      co_return;
    }
    co_await context_.loop.sleep_for(kSizeRefreshInterval);
    const TimePoint query_time = context_.loop.get_time();
    // G24: no manager is needed unless the other host knows a larger size.
    const MigrationLink link(context_, *this);
    auto call = link.call<proto::GetPeerSizeResponse>(proto::GetPeerSizeRequest(),
                                                      {.timeout = kPeerSizeTimeout});
    const auto peer = co_await call;
    Status status;
    if (!peer.is_ok() || peer->body.size_bytes() > record_.size_bytes()) {
      status = co_await refresh_record();
    }
    if (status.is_ok()) {
      size_query_time_ = query_time;
      co_return;
    }
  }
}

Future<> VolumeMetadata::wait_for_new_epoch(std::uint64_t epoch) {
  while (record_.epoch() == epoch) {
    co_await wait_for_change();
  }
}

}  // namespace twinblk
