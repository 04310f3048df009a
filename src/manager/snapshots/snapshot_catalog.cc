// Listing, showing and deleting snapshots.

#include <algorithm>

#include "manager/snapshots/snapshot_commands.h"
#include "manager/snapshots/snapshot_description.h"

namespace twinblk {

namespace api = admin::v1;

namespace {

Result<api::ListSnapshotsResponse> list_export_ids(const ManagerContext& context,
                                                   const std::string& export_name) {
  api::ListSnapshotsResponse response;
  api::ListSnapshotsResponse::Exports& exports = *response.mutable_exports();
  for (const KeyValue& entry :
       context.store.get_replica().list_entries(std::string(kSnapshotExportKeyPrefix))) {
    if (entry.key.ends_with("/" + export_name)) {
      const auto record = parse_record<proto::SnapshotExportRecord>(entry);
      RETURN_IF_ERROR(record);
      exports.add_ids(record->id());
    }
  }
  return response;
}

}  // namespace

Future<Result<api::ListSnapshotsResponse>> try_list_snapshots(
    Operation& operation, const api::ListSnapshotsRequest& request) {
  constexpr std::uint32_t kMaxPageSize = 1000;
  const Result<SnapshotName> previous = request.page_token().empty()
                                            ? SnapshotName{.volume = request.volume_name()}
                                            : parse_snapshot_name(request.page_token());
  CO_RETURN_IF_ERROR(previous);
  ManagerContext& context = operation.context;
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  if (!request.export_name().empty()) {
    co_return list_export_ids(context, request.export_name());
  }
  const auto& names = context.cache.get_names();
  const std::string& selected_name = request.volume_name();
  if (!selected_name.empty() && !names.contains(selected_name)) {
    CO_RETURN_IF_ERROR(validate_name("volume", selected_name));
    co_return make_unknown_volume_error(selected_name);
  }
  std::size_t remaining_count =
      request.page_size() == 0 ? kMaxPageSize : std::min(request.page_size(), kMaxPageSize);
  const SnapshotDescriber describer(context);
  api::ListSnapshotsResponse response;
  for (auto name = names.lower_bound(previous->volume);
       name != names.end() && (selected_name.empty() || name->first == selected_name); ++name) {
    const std::string prefix = make_snapshot_key(name->second.volume_id(), "");
    const std::string after_key =
        name->first == previous->volume ? prefix + previous->snapshot : "";
    for (const KeyValue& entry :
         context.store.get_replica().list_entries(prefix, after_key, remaining_count + 1)) {
      if (remaining_count == 0) {
        response.set_next_page_token(response.snapshots().rbegin()->name());
        co_return std::move(response);
      }
      const auto record = parse_record<proto::SnapshotRecord>(entry);
      CO_RETURN_IF_ERROR(record);
      *response.add_snapshots() = describer.describe_snapshot(name->first, *record);
      --remaining_count;
    }
  }
  co_return std::move(response);
}

Future<Result<api::Snapshot>> try_show_snapshot(Operation& operation,
                                                const api::ShowSnapshotRequest& request) {
  const auto snapshot = co_await find_snapshot(operation.context, request.name());
  CO_RETURN_IF_ERROR(snapshot);
  const Status status = co_await operation.context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  co_return SnapshotDescriber(operation.context)
      .describe_snapshot(parse_snapshot_name(request.name())->volume, *snapshot);
}

// It frees the name. The collector deletes the snapshot from the root.
Future<Result<api::DeleteSnapshotResponse>> try_delete_snapshot(
    Operation& operation, const api::DeleteSnapshotRequest& request) {
  const Result<SnapshotName> name = parse_snapshot_name(request.name());
  CO_RETURN_IF_ERROR(name);
  RecordStore& records = operation.context.records;
  api::DeleteSnapshotResponse response;
  response.set_was_present(operation.binding && operation.binding->snapshot_id() != 0);
  const auto name_record =
      co_await records.read_record<proto::NameRecord>(make_name_key(name->volume));
  CO_RETURN_IF_ERROR(name_record);
  if (name_record->revision() == 0) {
    co_return std::move(response);
  }
  Result<proto::VolumeRecord> volume = co_await records.read_volume(name_record->volume_id());
  CO_RETURN_IF_ERROR(volume);
  CO_RETURN_IF_ERROR(require_verified_snapshots(*volume));
  const std::string key = make_snapshot_key(volume->id(), name->snapshot);
  auto snapshot = co_await records.read_record<proto::SnapshotRecord>(key);
  CO_RETURN_IF_ERROR(snapshot);
  CO_RETURN_IF_ERROR(operation.check_binding());
  if (snapshot->revision() == 0 ||
      (operation.binding && operation.binding->snapshot_id() != snapshot->id())) {
    co_return std::move(response);
  }
  Transaction transaction;
  operation.add_fence_comparison(transaction);
  add_conditional_deletion(transaction, key, snapshot->revision());
  snapshot->clear_revision();
  snapshot->set_state(proto::SnapshotRecord::DELETING);
  add_conditional_write(transaction, make_snapshot_removal_key(*snapshot), *snapshot);
  add_removal_fence(key, transaction);
  record_undone_command(*volume, snapshot->command_id());
  add_conditional_write(transaction, make_volume_key(volume->id()), *volume);
  const Result<Revision> revision = co_await records.commit(std::move(transaction));
  CO_RETURN_IF_ERROR(revision);
  response.set_was_present(true);
  co_return std::move(response);
}

}  // namespace twinblk
