#include "manager/images/deferred_references.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/probe.h"
#include "manager/snapshots/snapshot_records.h"
#include "manager/volumes/root_leases.h"
#include "manager/volumes/salvage.h"

namespace twinblk {
namespace {

// An image keeps its own reference while it has an incomplete clone.
Future<Result<bool>> check_parent_exists(ManagerContext& context,
                                         const proto::VolumeRecord& clone) {
  if (clone.has_image()) {
    co_return true;
  }
  const Result<proto::SnapshotRecord> snapshot =
      co_await find_snapshot(context, clone.parent_name());
  if (snapshot.get_status().get_code() == ErrorCode::kNotFound) {
    co_return false;
  }
  CO_RETURN_IF_ERROR(snapshot);
  co_return snapshot->id() == clone.parent().snapshot_id();
}

}  // namespace

Future<Status> defer_clone_reference(Operation& operation, proto::VolumeRecord clone,
                                     Status refusal) {
  ManagerContext& context = operation.context;
  if (!clone.has_image() && clone.parent_name().empty()) {
    co_return refusal;
  }
  const proto::ParentSnapshot& snapshot = clone.parent();
  const bool is_readable = co_await check_snapshot_survives_lost_map(
      operation, snapshot.volume_id(), snapshot.snapshot_id());
  if (!is_readable) {
    co_return refusal;
  }
  Result<proto::VolumeRecord> parent = co_await context.records.read_volume(snapshot.volume_id());
  CO_RETURN_IF_ERROR(parent);
  if (std::ranges::count(parent->deferred_references(), clone.id(),
                         &proto::DeferredReference::clone_id) == 0) {
    COUNT_PROBE("image.clone_reference_deferred");
    proto::DeferredReference& reference = *parent->add_deferred_references();
    reference.set_clone_id(clone.id());
    reference.set_snapshot_id(snapshot.snapshot_id());
    const std::string key = make_volume_key(parent->id());
    parent = co_await context.records.write_record(key, *parent);
    CO_RETURN_IF_ERROR(parent);
  }
  const Status status = co_await wait_for_durable_records(operation);
  CO_RETURN_IF_ERROR(status);
  // The lost commit may have deleted the snapshot. Any later deletion follows the reference.
  const Result<bool> has_parent = co_await check_parent_exists(context, clone);
  CO_RETURN_IF_ERROR(has_parent);
  co_return *has_parent ? Status() : refusal;
}

Future<Status> remove_deferred_reference(ManagerContext& context, std::uint64_t parent_id,
                                         std::uint64_t clone_id) {
  const std::string key = make_volume_key(parent_id);
  Result<proto::VolumeRecord> parent =
      co_await context.records.read_record<proto::VolumeRecord>(key);
  CO_RETURN_IF_ERROR(parent);
  auto& references = *parent->mutable_deferred_references();
  const auto reference =
      std::ranges::find(references, clone_id, &proto::DeferredReference::clone_id);
  if (reference != references.end()) {
    references.erase(reference);
    parent = co_await context.records.write_record(key, *parent);
  }
  co_return parent.get_status();
}

}  // namespace twinblk
