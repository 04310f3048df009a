#include "manager/volumes/root_commands.h"

#include <algorithm>
#include <utility>

#include "manager/snapshots/snapshot_records.h"
#include "manager/volumes/attachment.h"
#include "manager/volumes/root_changes.h"
#include "manager/volumes/volume_catalog.h"
#include "metadata/lease/root_lease_transitions.h"

namespace twinblk {
namespace {

// The records of a returning log would otherwise be destaged over the revert.
Future<Status> require_empty_log(Operation& operation, const proto::VolumeRecord& record) {
  if (record.fragments().empty() && !is_unverified(record)) {
    co_return Status();
  }
  const VolumeHealth health = co_await check_lasting_refusal(operation, record);
  if (health.is_refused) {
    co_return make_error(ErrorCode::kRefused,
                         "cannot revert volume {} while it is refused; clone the snapshot with "
                         "`twinblk volume create --snapshot` instead. The cause: {}",
                         record.name(), health.problem);
  }
  co_return make_error(ErrorCode::kTimeout, "lease holder {} has not finished destaging volume {}",
                       record.lease().host(), record.name());
}

bool has_new_pending_snapshot(const proto::VolumeRecord& earlier,
                              const proto::VolumeRecord& later) {
  return std::ranges::any_of(later.pending_snapshots(), [&](const proto::PendingSnapshot& pending) {
    return std::ranges::count(earlier.pending_snapshots(), pending.id(),
                              &proto::PendingSnapshot::id) == 0;
  });
}

Future<Status> store_revert(Operation& operation, const proto::VolumeRecord& record,
                            const std::string& snapshot_name) {
  CO_RETURN_IF_ERROR(require_detached(record, "revert"));
  CO_RETURN_IF_ERROR(require_unprotected(record, "revert"));
  CO_RETURN_IF_ERROR(check_attachment_generation(operation, record));
  const std::string name = fmt::format("{}@{}", record.name(), snapshot_name);
  const Result<proto::SnapshotRecord> snapshot = co_await find_snapshot(operation.context, name);
  CO_RETURN_IF_ERROR(snapshot);
  Status status = co_await require_empty_log(operation, record);
  CO_RETURN_IF_ERROR(status);
  // No holder can serve the volume until it has committed a stored revert, so that must not fail.
  const proto::RootChanges no_changes;
  const auto catalog = co_await change_root(operation, record.id(), no_changes);
  CO_RETURN_IF_ERROR(catalog);
  const auto target = std::ranges::find(catalog->snapshots(), snapshot->id(),
                                        &proto::SnapshotCatalog::Snapshot::id);
  if (target == catalog->snapshots().end() || target->is_hidden()) {
    co_return make_error(ErrorCode::kNotFound, "the root of volume {} lacks snapshot {}",
                         record.name(), name);
  }
  // A rolled-back etcd may not list a fragment that has used the next sequence.
  status = co_await operation.confirm_allocation();
  CO_RETURN_IF_ERROR(status);

  Result<proto::VolumeView> view = co_await operation.context.records.read_view(record.id());
  CO_RETURN_IF_ERROR(view);
  proto::VolumeRecord& current = *view->mutable_volume();
  CO_RETURN_IF_ERROR(check_attachment_generation(operation, current));
  CO_RETURN_IF_ERROR(check_bound_update(operation, current));
  // The record has room for one revert, so a concurrent one must reach the root first.
  if (!is_without_hosts(current) || has_new_pending_snapshot(record, current) ||
      current.revert().sequence() != record.revert().sequence()) {
    co_return make_error(ErrorCode::kConflict, "volume {} has changed", record.name());
  }
  start_revert(current, snapshot->id());
  current.set_update_command_id(operation.get_command_id());
  Transaction transaction;
  transaction.comparisons.push_back(
      {make_snapshot_key(record.id(), snapshot_name), snapshot->revision()});
  co_return co_await commit_volume(operation, *view, std::move(transaction));
}

Future<Status> start_flattening(Operation& operation, proto::VolumeView& view) {
  const proto::VolumeRecord& record = view.volume();
  if (is_unverified(record)) {
    co_return Status(ErrorCode::kRefused, record.refusal());
  }
  if (record.parent().is_incomplete()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "volume {} is an incomplete clone; repeat the command that created it",
                         record.name());
  }
  view.mutable_volume()->set_should_flatten(true);
  Transaction transaction;
  const Status status = co_await commit_volume(operation, view, std::move(transaction));
  CO_RETURN_IF_ERROR(status);
  co_await notify_host(operation.context, view, record.lease().host());
  co_return Status();
}

}  // namespace

Future<Result<admin::v1::Volume>> try_revert_volume(Operation& operation,
                                                    const admin::v1::RevertVolumeRequest& request) {
  Result<NamedVolume> volume = co_await read_named_volume(operation, request.name());
  CO_RETURN_IF_ERROR(volume);
  if (volume->get_record().update_command_id() != operation.get_command_id()) {
    const Status status =
        co_await store_revert(operation, volume->get_record(), request.snapshot_name());
    CO_RETURN_IF_ERROR(status);
  }
  // The holder commits the revert before any other change.
  const proto::RootChanges no_changes;
  const auto catalog = co_await change_root(operation, volume->get_record().id(), no_changes);
  CO_RETURN_IF_ERROR(catalog);
  volume = co_await read_named_volume(operation, request.name());
  CO_RETURN_IF_ERROR(volume);
  co_return describe_volume(volume->name, volume->get_record());
}

Future<Result<admin::v1::Volume>> try_flatten_volume(
    Operation& operation, const admin::v1::FlattenVolumeRequest& request) {
  Result<NamedVolume> volume = co_await read_named_volume(operation, request.name());
  CO_RETURN_IF_ERROR(volume);
  const proto::VolumeRecord& record = volume->get_record();
  CO_RETURN_IF_ERROR(require_finished_salvage(volume->name, record));
  if (record.has_parent() && !record.should_flatten()) {
    const Status status = co_await start_flattening(operation, volume->view);
    CO_RETURN_IF_ERROR(status);
  }
  if (!record.has_parent() || request.returns_after_start()) {
    co_return describe_volume(volume->name, record);
  }
  const VolumeHealth health = co_await check_lasting_refusal(operation, record);
  if (health.is_refused) {
    co_return make_error(ErrorCode::kRefused, "volume {} is refused: {}", record.name(),
                         health.problem);
  }
  const proto::VolumeReport& report = health.holder_report;
  co_return make_error(ErrorCode::kTimeout,
                       "volume {} is being flattened, with remaining_bytes={}{}{}", record.name(),
                       health.has_holder_report ? report.flatten_remaining_bytes()
                                                : record.parent().block_count() * kBlockSize,
                       report.flatten_problem().empty() ? "" : ": ", report.flatten_problem());
}

}  // namespace twinblk
