#include "manager/volumes/migration.h"

#include "manager/keys/root_keys.h"
#include "manager/status/fleet_survey.h"
#include "manager/volumes/attachment.h"
#include "manager/volumes/volume_catalog.h"
#include "manager/volumes/volume_host_call.h"
#include "metadata/lease/migration_transitions.h"
#include "metadata/transfer.h"
#include "proto/migration.pb.h"

namespace twinblk {
namespace {

namespace api = admin::v1;
using Migration = proto::Migration;

// Reads the volume, and fails if its migration is not the one that the command means: a delayed
// command must not act on a later migration.
Future<Result<NamedVolume>> read_migrating_volume(Operation& operation, std::string name) {
  Result<NamedVolume> volume = co_await read_named_volume(operation, name);
  CO_RETURN_IF_ERROR(volume);
  CO_RETURN_IF_ERROR(check_bound_migration(operation, volume->get_record()));
  const Status status =
      co_await record_unchanged_attachment(operation.context, volume->get_record().revision());
  CO_RETURN_IF_ERROR(status);
  co_return std::move(volume);
}

Status make_aborted_error(const proto::VolumeRecord& record) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "the migration of volume {} to {} was cancelled, by a command or by the guest "
                    "on {}; start it again with --to",
                    record.name(), record.migration().destination(), record.migration().source());
}

Status validate_new_migration(const proto::VolumeRecord& record, const std::string& host) {
  const Migration& migration = record.migration();
  if (record.attachment().host().empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {0} is detached; run `twinblk volume attach {0} --host {1}`",
                      record.name(), host);
  }
  if (migration.phase() == Migration::RETURNING) {
    return make_error(ErrorCode::kTimeout, "volume {} may still return to {}", record.name(),
                      migration.source());
  }
  if (record.attachment().host() == host) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {} is already attached to {}; choose another host", record.name(),
                      host);
  }
  if (migration.phase() == Migration::PREPARED) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {0} is migrating to {1}; first run `twinblk volume migrate {0} "
                      "--commit` if its VM runs on {1}, or `--abort` if the VM stays on {2}",
                      record.name(), migration.destination(), migration.source());
  }
  return {};
}

Future<Status> authorize_destination(Operation& operation, NamedVolume& volume, std::string host) {
  CO_RETURN_IF_ERROR(validate_new_migration(volume.get_record(), host));
  CO_RETURN_IF_ERROR(check_bound_migration(operation, volume.get_record()));
  if (operation.binding && !operation.binding->is_migration_aborted() &&
      volume.get_record().migration().phase() == Migration::ABORTED) {
    co_return operation.make_superseded_error("aborted the migration of volume " +
                                              volume.get_record().name());
  }
  // While the bound migration lasts, only its own steps change the attachment.
  if (operation.binding && !volume.get_record().has_migration()) {
    CO_RETURN_IF_ERROR(check_attachment_generation(operation, volume.get_record()));
    CO_RETURN_IF_ERROR(check_bound_update(operation, volume.get_record()));
  }
  Result<proto::NodeRecord> node = co_await admit_host(operation, volume.view, host);
  CO_RETURN_IF_ERROR(node);
  prepare_migration(*volume.view.mutable_volume(), host);
  co_return co_await commit_admitted_volume(operation, volume.view, *std::move(node));
}

Future<Result<proto::AdoptVolumeResponse>> wait_for_destination(Operation& operation,
                                                                const proto::VolumeView& view,
                                                                bool should_move) {
  const proto::VolumeRecord& record = view.volume();
  const Migration& migration = record.migration();
  if (migration.phase() != Migration::PREPARED) {
    co_return co_await wait_for_attached_host(operation, view);
  }
  operation.pending_step =
      fmt::format("{} has not {} volume {} from {}", migration.destination(),
                  should_move ? "taken" : "loaded the index of", record.name(), migration.source());
  operation.services.notifications.add_task(
      notify_host(operation.context, view, migration.source()));
  co_await notify_host(operation.context, view, migration.destination());
  proto::AwaitDestinationRequest request;
  request.mutable_key()->set_volume_id(record.id());
  request.mutable_key()->set_migration_id(migration.id());
  request.set_should_move(should_move);
  co_return co_await call_volume_host<proto::AdoptVolumeResponse>(operation, view,
                                                                  migration.destination(), request);
}

// A guest that never writes leaves its migration in MOVED, long after the source's VM has exited.
Future<Status> check_return_has_guest(ManagerContext& context, proto::VolumeRecord record) {
  const FleetSurvey survey =
      co_await survey_shards(context, list_volume_shards(context.cache, record), record.id());
  std::map<std::string, proto::VolumeReport> reports;
  for (const auto& [shard, report] : survey) {
    if (report.is_ok() && !report->volumes().empty()) {
      reports[shard.node_name] = report->volumes(0);
    }
  }
  const Migration& migration = record.migration();
  const proto::VolumeReport& destination = reports[migration.destination()];
  if (!reports[migration.source()].is_unused() || destination.is_unused()) {
    co_return Status();
  }
  if (!destination.nbd_socket_path().empty()) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "volume {0} has moved to {1}, where a VM uses it, and no guest is connected "
        "on {2}; to return it anyway, stop that VM first",
        record.name(), migration.destination(), migration.source());
  }
  // A guest outlasts the restart of its host.
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "volume {0} has moved to {1}, which does not export it now and may have a "
                       "VM that uses it, and "
                       "no guest is connected on {2}; start {1} or, if no VM uses the volume "
                       "there, run `volume attach "
                       "{0} --host {2} --force`",
                       record.name(), migration.destination(), migration.source());
}

Future<bool> ping_attached_host(ManagerContext& context, const proto::VolumeView& view) {
  constexpr Duration kPingTimeout = std::chrono::seconds(3);
  const proto::NodeRecord* node = find_view_node(view, view.volume().attachment().host());
  if (node == nullptr) {
    co_return false;
  }
  const auto response =
      co_await context.ping_shard(get_volume_endpoint(*node, view.volume()), kPingTimeout);
  co_return response.is_ok();
}

Future<Result<api::Volume>> describe_current_volume(Operation& operation, std::string name) {
  const Result<NamedVolume> volume = co_await read_named_volume(operation, std::move(name));
  CO_RETURN_IF_ERROR(volume);
  co_return describe_volume(volume->name, volume->get_record());
}

}  // namespace

Future<Result<api::AttachVolumeResponse>> try_migrate_volume(
    Operation& operation, const api::MigrateVolumeRequest& request) {
  CO_RETURN_IF_ERROR(validate_name("host", request.host()));
  CO_RETURN_IF_ERROR(refuse_staging_name(request.name()));
  Result<NamedVolume> volume = co_await read_named_volume(operation, request.name());
  CO_RETURN_IF_ERROR(volume);
  const proto::VolumeRecord& record = volume->get_record();
  if (operation.migration_id) {
    CO_RETURN_IF_ERROR(check_bound_migration(operation, record));
  }
  if (record.migration().destination() != request.host() ||
      record.migration().phase() == Migration::ABORTED) {
    if (operation.migration_id) {
      co_return make_aborted_error(record);
    }
    Status status = co_await require_master_key(operation.context, record);
    CO_RETURN_IF_ERROR(status);
    status = co_await authorize_destination(operation, *volume, request.host());
    CO_RETURN_IF_ERROR(status);
  }
  operation.migration_id = record.migration().id();
  const Status status = co_await record_unchanged_attachment(operation.context, record.revision());
  CO_RETURN_IF_ERROR(status);
  const auto adopted = co_await wait_for_destination(operation, volume->view, false);
  CO_RETURN_IF_ERROR(adopted);
  co_return describe_export(request.name(), *adopted);
}

Future<Result<api::Volume>> try_commit_migration(Operation& operation,
                                                 const api::CommitMigrationRequest& request) {
  const Result<NamedVolume> volume = co_await read_migrating_volume(operation, request.name());
  CO_RETURN_IF_ERROR(volume);
  const proto::VolumeRecord& record = volume->get_record();
  operation.migration_id = record.migration().id();
  if (!record.has_migration()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "volume {0} is not migrating; run `twinblk volume migrate {0} --to HOST` "
                         "first",
                         record.name());
  }
  if (record.migration().phase() == Migration::ABORTED) {
    co_return make_aborted_error(record);
  }
  if (record.migration().phase() == Migration::RETURNING) {
    co_return make_error(ErrorCode::kTimeout, "volume {} may still return to {}", record.name(),
                         record.migration().source());
  }
  const auto adopted = co_await wait_for_destination(operation, volume->view, true);
  CO_RETURN_IF_ERROR(adopted);
  co_return co_await describe_current_volume(operation, request.name());
}

Future<Result<api::Volume>> try_abort_migration(Operation& operation,
                                                const api::AbortMigrationRequest& request) {
  Result<NamedVolume> volume = co_await read_migrating_volume(operation, request.name());
  CO_RETURN_IF_ERROR(volume);
  proto::VolumeRecord& record = *volume->view.mutable_volume();
  operation.migration_id = record.migration().id();
  if (!record.has_migration()) {
    co_return describe_volume(volume->name, record);
  }
  if (record.migration().phase() == Migration::COMPLETED) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "volume {} cannot return to {}, because the guest on {} has written to "
                         "it; keep that guest, or migrate it back",
                         record.name(), record.migration().source(),
                         record.migration().destination());
  }
  if (record.migration().phase() == Migration::MOVED && !request.force()) {
    const Status status = co_await check_return_has_guest(operation.context, record);
    CO_RETURN_IF_ERROR(status);
  }
  if (is_migration_open(record.migration()) && record.migration().phase() != Migration::RETURNING) {
    cancel_migration(record);
    Transaction transaction;
    const Status status = co_await commit_volume(operation, volume->view, std::move(transaction));
    CO_RETURN_IF_ERROR(status);
  }
  Future<> notification =
      notify_host(operation.context, volume->view, record.migration().destination());
  if (record.migration().phase() == Migration::RETURNING) {
    operation.services.notifications.add_task(std::move(notification));
    co_return make_error(ErrorCode::kTimeout,
                         "volume {} returns to {} once the fragment of {} is sealed", record.name(),
                         record.migration().source(), record.migration().destination());
  }
  // The abort does not depend on the source, which serves the volume again if it returns.
  const bool is_source_running = co_await ping_attached_host(operation.context, volume->view);
  if (is_source_running) {
    const auto adopted = co_await wait_for_attached_host(operation, volume->view);
    CO_RETURN_IF_ERROR(adopted);
  }
  co_await notification;
  co_return co_await describe_current_volume(operation, request.name());
}

}  // namespace twinblk
