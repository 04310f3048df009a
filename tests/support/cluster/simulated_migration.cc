#include "support/cluster/simulated_migration.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/probe.h"
#include "manager/store/records.h"

namespace twinblk {

SimulatedMigration::SimulatedMigration(VolumeWorkload& volume, std::string destination)
    : volume_(volume),
      source_(std::exchange(volume.attached_host_, "")),
      destination_(std::move(destination)) {
  CHECK(!source_.empty() && !volume.is_changing_attachment_);
  volume_.is_changing_attachment_ = true;
  volume_.fenced_hosts_.clear();
  volume_.set_writing(destination_, false);
}

SimulatedMigration::~SimulatedMigration() {
  volume_.is_changing_attachment_ = false;
  volume_.read_only_hosts_.clear();
}

Future<Status> SimulatedMigration::prepare_destination(Duration timeout) {
  spdlog::info("operator: migrating {} from {} to {}", volume_.name_, source_, destination_);
  admin::v1::MigrateVolumeRequest request;
  request.set_name(volume_.name_);
  request.set_host(destination_);
  auto call =
      volume_.cluster_.call_manager_with_retries(&Manager::migrate_volume, request, timeout);
  const Result<admin::v1::AttachVolumeResponse> response = co_await call;
  const Status& status = response.get_status();
  spdlog::info("operator: migration of {} is prepared: {}", volume_.name_, status);
  is_prepared_ = status.is_ok();
  if (is_prepared_) {
    volume_.record_export(destination_, response->nbd_uri());
  } else {
    volume_.expect_late_commit();
  }
  co_return status;
}

void SimulatedMigration::verify_not_moved() {
  const SimulatedMetadataServer& server = volume_.cluster_.get_metadata_server();
  const auto name = parse_record<proto::NameRecord>(server.read_key(make_name_key(volume_.name_)));
  const auto record =
      parse_record<proto::VolumeRecord>(server.read_key(make_volume_key(name->volume_id())));
  if (is_prepared_ && record->migration().phase() != proto::Migration::PREPARED) {
    volume_.cluster_.record_violation(make_error(
        ErrorCode::kInternal, "the migration of {} has phase={} before its guest has started",
        volume_.name_, proto::Migration::Phase_Name(record->migration().phase())));
  }
}

Future<Status> SimulatedMigration::commit_migration(Duration timeout) {
  admin::v1::CommitMigrationRequest request;
  request.set_name(volume_.name_);
  auto call =
      volume_.cluster_.call_manager_with_retries(&Manager::commit_migration, request, timeout);
  const Status status = get_status(co_await call);
  spdlog::info("operator: commit of the migration of {}: {}", volume_.name_, status);
  co_return status;
}

Future<Status> SimulatedMigration::settle_migration(Duration timeout) {
  const bool is_late_commit_possible = volume_.is_late_commit_possible();
  admin::v1::AbortMigrationRequest request;
  request.set_name(volume_.name_);
  // A simulated guest has no connection that the source could report.
  request.set_force(true);
  auto call =
      volume_.cluster_.call_manager_with_retries(&Manager::abort_migration, request, timeout);
  const Status status = get_status(co_await call);
  spdlog::info("operator: abort of the migration of {}: {}", volume_.name_, status);
  if (is_late_commit_possible || !is_prepared_) {
    co_return make_error(ErrorCode::kTimeout, "the outcome of the preparation is unknown");
  }
  if (status.is_ok()) {
    COUNT_PROBE("fault.migration_aborted");
    if (volume_.fenced_hosts_.contains(source_)) {
      volume_.cluster_.record_violation(
          make_error(ErrorCode::kFenced, "an aborted migration of {} fenced the guest on {}",
                     volume_.name_, source_));
    }
  } else if (status.get_code() == ErrorCode::kFailedPrecondition) {
    COUNT_PROBE("fault.migration_completed");
  } else {
    co_return status;
  }
  volume_.attached_host_ = status.is_ok() ? source_ : destination_;
  for (const SessionId session_id : volume_.list_other_sessions(volume_.attached_host_)) {
    volume_.history_.fence_session(session_id);
  }
  volume_.end_other_exports(volume_.attached_host_);
  co_return Status();
}

}  // namespace twinblk
