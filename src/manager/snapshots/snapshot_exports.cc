#include "manager/snapshots/snapshot_exports.h"

#include "manager/images/snapshot_access.h"
#include "manager/keys/root_keys.h"
#include "manager/snapshots/snapshot_commands.h"
#include "manager/volumes/root_changes.h"
#include "manager/volumes/salvage.h"
#include "manager/volumes/volume_catalog.h"
#include "metadata/snapshot_export.h"

namespace twinblk {
namespace {

namespace api = admin::v1;
using ExportRecord = proto::SnapshotExportRecord;

constexpr Duration kStartTimeout = std::chrono::seconds(10);
constexpr Duration kStopTimeout = std::chrono::seconds(3);

// Makes the export's shard follow the records. A zero `started_id` waits for no export.
Future<Result<proto::SyncSnapshotExportsResponse>> sync_host(ManagerContext& context,
                                                             const ExportRecord& record,
                                                             std::uint64_t started_id) {
  const Endpoint endpoint = get_export_endpoint(context, record);
  proto::SyncSnapshotExportsRequest request;
  request.set_export_id(started_id);
  return context.call_shard<proto::SyncSnapshotExportsResponse>(
      endpoint, request, started_id != 0 ? kStartTimeout : kStopTimeout);
}

Future<Result<ExportRecord>> read_export(Operation& operation, std::string host, std::string name) {
  CO_RETURN_IF_ERROR(parse_snapshot_name(name));
  CO_RETURN_IF_ERROR(validate_name("host", host));
  auto record = co_await operation.context.records.read_record<ExportRecord>(
      make_snapshot_export_key(host, name));
  CO_RETURN_IF_ERROR(operation.check_binding());
  co_return std::move(record);
}

Future<Result<ExportRecord>> insert_export(Operation& operation, ExportRecord record) {
  ManagerContext& context = operation.context;
  const auto volume = co_await context.records.read_volume(record.snapshot().volume_id());
  CO_RETURN_IF_ERROR(volume);
  CO_RETURN_IF_ERROR(validate_creating_command(operation, *volume));
  const std::string host_key = make_node_key(record.host());
  const auto host = co_await context.records.read_record<proto::NodeRecord>(host_key);
  CO_RETURN_IF_ERROR(host);
  if (host->is_draining()) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "host {0} is draining; choose another host or run `twinblk node undrain {0}`",
        record.host());
  }
  std::vector<std::string> keys{make_snapshot_key(volume->id(), record.snapshot().name()),
                                make_snapshot_export_key(record.host(), get_export_name(record))};
  const Status status = co_await check_removal_fences(operation, *volume, std::move(keys));
  CO_RETURN_IF_ERROR(status);
  record.set_id(context.loop.generate_random() | kExportIdFlag);
  record.set_command_id(operation.get_command_id());
  record.set_is_encrypted(volume->master_key_id() != 0);
  Transaction transaction{.comparisons = {{make_volume_key(volume->id()), volume->revision()}}};
  transaction.comparisons.push_back({host_key, host->revision()});
  operation.add_fence_comparison(transaction);
  add_conditional_write(transaction,
                        make_snapshot_export_key(record.host(), get_export_name(record)), record);
  const Result<Revision> revision = co_await context.records.commit(std::move(transaction));
  CO_RETURN_IF_ERROR(revision);
  record.set_revision(*revision);
  co_return std::move(record);
}

// A volume whose map is lost commits nothing, so it frees no block either. Returns `refusal` unless
// that is the cause, and the remaining map has the snapshots of `record`.
Future<Status> permit_export_without_references(Operation& operation, const ExportRecord& record,
                                                Status refusal) {
  // The base is older than the snapshot.
  const bool is_readable = co_await check_snapshot_survives_lost_map(
      operation, record.snapshot().volume_id(), record.snapshot().id());
  co_return is_readable ? Status() : refusal;
}

// B10: the references are committed before the host learns of the export.
Future<Result<ExportRecord>> activate_export(Operation& operation, ExportRecord record) {
  // A restore that lost the record would leave references that nothing removes.
  const Status status = co_await operation.replicate_changes();
  CO_RETURN_IF_ERROR(status);
  proto::RootChanges changes;
  add_export_references(record, *changes.mutable_added_references());
  const RootChangeOptions options{.min_destaged_sequence = Sequence{std::max(
                                      record.snapshot().sequence(), record.base().sequence())}};
  const auto catalog =
      co_await change_root(operation, record.snapshot().volume_id(), std::move(changes), options);
  Status reference_status = catalog.get_status();
  if (reference_status.get_code() == ErrorCode::kRefused) {
    reference_status =
        co_await permit_export_without_references(operation, record, reference_status);
  }
  CO_RETURN_IF_ERROR(reference_status);
  record.set_state(ExportRecord::ACTIVE);
  const std::string key = make_snapshot_export_key(record.host(), get_export_name(record));
  co_return co_await operation.context.records.write_record(key, std::move(record));
}

// Describes how `existing` differs from `requested`, which has the same host and name.
std::string describe_conflict(const MetadataCache& cache, const ExportRecord& existing,
                              const ExportRecord& requested) {
  if (existing.snapshot().id() == requested.snapshot().id()) {
    return "with another --since";
  }
  const proto::VolumeRecord* volume = cache.find_volume(existing.snapshot().volume_id());
  if (volume != nullptr && volume->deletion_phase() == proto::VolumeRecord::NOT_DELETED &&
      volume->name() != existing.volume_name()) {
    return "as a snapshot of the volume that is now named " + volume->name();
  }
  return "as a deleted snapshot of that name";
}

// An export keeps its name when its volume is renamed, so a detach by the new name would miss it.
Future<Status> refuse_export_with_former_name(ManagerContext& context,
                                              const api::DetachSnapshotRequest& request) {
  const Result<proto::SnapshotRecord> snapshot = co_await find_snapshot(context, request.name());
  if (snapshot.get_status().get_code() == ErrorCode::kNotFound) {
    co_return Status();
  }
  CO_RETURN_IF_ERROR(snapshot);
  const Status status = co_await context.cache.synchronize();
  CO_RETURN_IF_ERROR(status);
  for (const ExportRecord& record :
       list_cached_records<ExportRecord>(context, make_snapshot_export_key(request.host(), ""))) {
    if (!record.is_transfer() && record.snapshot().id() == snapshot->id() &&
        get_export_name(record) != request.name()) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "{0} is attached to {1} under its former name; run `twinblk snapshot "
                           "detach {2} --host {1}`",
                           request.name(), request.host(), get_export_name(record));
    }
  }
  co_return Status();
}

}  // namespace

Endpoint get_export_endpoint(const ManagerContext& context, const ExportRecord& record) {
  Endpoint endpoint{.name = record.host()};
  if (const proto::NodeRecord* host = context.cache.find_node(record.host())) {
    const auto shard_count = static_cast<std::uint32_t>(host->shards_size());
    endpoint.address =
        host->shards(static_cast<int>(get_export_shard_index(record, shard_count))).address();
  }
  return endpoint;
}

Future<Result<ExportRecord>> resolve_export_request(ManagerContext& context,
                                                    const api::AttachSnapshotRequest& request) {
  const auto host =
      co_await context.records.read_record<proto::NodeRecord>(make_node_key(request.host()));
  CO_RETURN_IF_ERROR(host);
  if (host->role() != proto::NODE_ROLE_HOST || host->is_removed()) {
    co_return make_error(ErrorCode::kNotFound, "no host is named {}; see `twinblk status`",
                         request.host());
  }
  ExportRecord record;
  record.set_host(request.host());
  auto snapshot = co_await find_snapshot(context, request.name());
  CO_RETURN_IF_ERROR(snapshot);
  *record.mutable_snapshot() = *snapshot;
  record.set_volume_name(parse_snapshot_name(request.name())->volume);
  if (!request.since().empty()) {
    snapshot = co_await find_base_snapshot(context, record.volume_name(), record.snapshot(),
                                           request.since());
    CO_RETURN_IF_ERROR(snapshot);
    *record.mutable_base() = *snapshot;
  }
  co_return std::move(record);
}

Future<Result<proto::SyncSnapshotExportsResponse>> start_snapshot_export(Operation& operation,
                                                                         ExportRecord& requested) {
  const std::string name = get_export_name(requested);
  auto record = co_await operation.context.records.read_record<ExportRecord>(
      make_snapshot_export_key(requested.host(), name));
  CO_RETURN_IF_ERROR(operation.check_binding());
  CO_RETURN_IF_ERROR(record);
  // A host keeps the keys of an export that it serves.
  if (record->state() == ExportRecord::STARTING) {
    const auto volume =
        co_await operation.context.records.read_volume(requested.snapshot().volume_id());
    CO_RETURN_IF_ERROR(volume);
    const Status status = co_await require_master_key(operation.context, *volume);
    CO_RETURN_IF_ERROR(status);
  }
  if (record->revision() == 0) {
    record = co_await insert_export(operation, requested);
    CO_RETURN_IF_ERROR(record);
  }
  if (record->snapshot().id() != requested.snapshot().id() ||
      record->base().id() != requested.base().id()) {
    co_return make_error(
        ErrorCode::kAlreadyExists,
        "{0} is attached to {1} {2}; run `twinblk snapshot detach {0} --host {1}` first", name,
        requested.host(), describe_conflict(operation.context.cache, *record, requested));
  }
  if (record->state() == ExportRecord::STARTING) {
    record = co_await activate_export(operation, *record);
    CO_RETURN_IF_ERROR(record);
  }
  operation.pending_step =
      fmt::format("{} is attached to {}, which does not serve it yet", name, requested.host());
  auto started = co_await sync_host(operation.context, *record, record->id());
  if (!started.is_ok()) {
    co_return make_error(ErrorCode::kTimeout, "{} ({})", operation.pending_step,
                         started.get_status());
  }
  requested = *record;
  co_return std::move(started);
}

std::vector<ExportRecord> list_active_exports(const ManagerContext& context,
                                              const std::string& host) {
  auto records = list_cached_records<ExportRecord>(context, make_snapshot_export_key(host, ""));
  std::erase_if(records, [&](const ExportRecord& record) {
    const proto::VolumeRecord* volume = context.cache.find_volume(record.snapshot().volume_id());
    return record.state() != ExportRecord::ACTIVE || record.is_unverified() || volume == nullptr ||
           is_unverified(*volume);
  });
  return records;
}

std::vector<std::string> list_unreadable_exports(const ManagerContext& context,
                                                 const std::string& host) {
  const std::string prefix = make_snapshot_export_key(host, "");
  std::vector<std::string> names;
  for (const KeyValue& entry : context.store.get_replica().list_entries(prefix)) {
    if (const Result<ExportRecord> record = parse_record<ExportRecord>(entry);
        !record.is_ok() || context.cache.get_unreadable_keys().contains(
                               make_volume_key(record->snapshot().volume_id()))) {
      names.push_back(entry.key.substr(prefix.size()));
    }
  }
  return names;
}

std::string make_ended_export_key(const ExportRecord& record) {
  return fmt::format("{}{:016x}", kEndedExportKeyPrefix, record.id());
}

void add_export_end(ExportRecord record, Transaction& transaction) {
  add_conditional_deletion(transaction,
                           make_snapshot_export_key(record.host(), get_export_name(record)),
                           record.revision());
  record.clear_revision();
  add_conditional_write(transaction, make_ended_export_key(record), record);
}

void add_export_references(
    const ExportRecord& record,
    google::protobuf::RepeatedPtrField<proto::SnapshotReference>& references) {
  for (const std::uint64_t snapshot_id : {record.snapshot().id(), record.base().id()}) {
    if (snapshot_id != 0) {
      proto::SnapshotReference& reference = *references.Add();
      reference.set_snapshot_id(snapshot_id);
      reference.set_kind(proto::SnapshotReference::EXPORT);
      reference.set_owner_id(record.id());
    }
  }
}

Future<Result<api::AttachSnapshotResponse>> try_attach_snapshot(
    Operation& operation, const api::AttachSnapshotRequest& request) {
  CO_RETURN_IF_ERROR(parse_snapshot_name(request.name()));
  CO_RETURN_IF_ERROR(validate_name("host", request.host()));
  Result<ExportRecord> record = co_await resolve_export_request(operation.context, request);
  CO_RETURN_IF_ERROR(record);
  const auto started = co_await start_snapshot_export(operation, *record);
  CO_RETURN_IF_ERROR(started);
  api::AttachSnapshotResponse response;
  response.set_nbd_uri(make_nbd_uri(request.name(), started->nbd_socket_path()));
  if (record->has_base()) {
    response.set_dirty_bitmap("qemu:dirty-bitmap:" + record->base().name());
  }
  co_return std::move(response);
}

Future<Result<api::DetachSnapshotResponse>> try_detach_snapshot(
    Operation& operation, const api::DetachSnapshotRequest& request) {
  ManagerContext& context = operation.context;
  Result<ExportRecord> record = co_await read_export(operation, request.host(), request.name());
  CO_RETURN_IF_ERROR(record);
  const std::uint64_t export_id =
      operation.binding ? operation.binding->snapshot_export_id() : record->id();
  api::DetachSnapshotResponse response;
  response.set_was_present(export_id != 0);
  if (export_id == 0) {
    const Status status = co_await refuse_export_with_former_name(context, request);
    CO_RETURN_IF_ERROR(status);
    co_return std::move(response);
  }
  if (record->id() == export_id) {
    auto volume = co_await context.records.read_volume(record->snapshot().volume_id());
    Transaction transaction;
    operation.add_fence_comparison(transaction);
    if (volume.get_status().get_code() != ErrorCode::kNotFound) {
      CO_RETURN_IF_ERROR(volume);
      CO_RETURN_IF_ERROR(require_verified_snapshots(*volume));
      add_removal_fence(make_snapshot_export_key(request.host(), request.name()), transaction);
      record_undone_command(*volume, record->command_id());
      add_conditional_write(transaction, make_volume_key(volume->id()), *volume);
    }
    add_export_end(*record, transaction);
    const Result<Revision> revision = co_await context.records.commit(std::move(transaction));
    CO_RETURN_IF_ERROR(revision);
  }
  record->set_id(export_id);
  record->set_host(request.host());
  // A silent host stops at its next poll. Until then it returns the snapshot's data or an error.
  std::ignore = co_await sync_host(context, *record, /*started_id=*/0);
  co_return std::move(response);
}

}  // namespace twinblk
