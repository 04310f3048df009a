#include "metadata/lease/migration_transitions.h"

#include <fmt/format.h>

#include "metadata/lease/lease_transitions.h"

namespace twinblk {
namespace {

using Migration = proto::Migration;

bool is_move_revocable(const Migration& migration) {
  return migration.phase() == Migration::MOVED || migration.phase() == Migration::RETURNING;
}

bool is_of_present_attachment(const proto::VolumeRecord& record, const proto::Fragment& fragment) {
  return fragment.attachment_generation() == record.attachment().generation();
}

void move_attachment(proto::VolumeRecord& record, const std::string& host,
                     std::uint64_t export_id) {
  proto::Attachment& attachment = *record.mutable_attachment();
  attachment.set_host(host);
  attachment.set_generation(attachment.generation() + 1);
  attachment.set_export_id(export_id);
}

void abort_migration(proto::VolumeRecord& record) {
  Migration& migration = *record.mutable_migration();
  if (is_move_revocable(migration)) {
    move_attachment(record, migration.source(), migration.source_export_id());
  }
  migration.set_phase(Migration::ABORTED);
  record.set_epoch(record.epoch() + 1);
}

}  // namespace

std::string format_export_instance(std::uint64_t volume_id, std::uint64_t export_id,
                                   std::uint64_t machine_generation) {
  if (machine_generation != 0) {
    return fmt::format("{:x}-{:x}-{:x}", volume_id, export_id & ~kUniqueExportFlag,
                       machine_generation);
  }
  return fmt::format("{:x}-{:x}", volume_id, export_id & ~kUniqueExportFlag);
}

bool is_migration_open(const Migration& migration) {
  return migration.phase() == Migration::PREPARED || is_move_revocable(migration);
}

std::uint64_t get_export_id(const proto::VolumeRecord& record, const std::string& host) {
  const Migration& migration = record.migration();
  if (host == record.attachment().host()) {
    return record.attachment().export_id();
  }
  if (!is_migration_open(migration)) {
    return 0;
  }
  if (host == migration.source()) {
    return migration.source_export_id();
  }
  return host == migration.destination() ? migration.id() : 0;
}

void prepare_migration(proto::VolumeRecord& record, const std::string& destination) {
  record.set_epoch(record.epoch() + 1);
  Migration& migration = *record.mutable_migration();
  migration.set_id(make_export_id(record.epoch()));
  migration.set_phase(Migration::PREPARED);
  migration.set_source(record.attachment().host());
  migration.set_source_export_id(record.attachment().export_id());
  migration.set_destination(destination);
}

void cancel_migration(proto::VolumeRecord& record) {
  const proto::Fragment* open = find_open_fragment(record);
  if (is_move_revocable(record.migration()) && open != nullptr &&
      is_of_present_attachment(record, *open)) {
    record.mutable_migration()->set_phase(Migration::RETURNING);
  } else {
    abort_migration(record);
  }
}

Status apply_migration_step(proto::VolumeRecord& record,
                            const proto::UpdateLeaseRequest::MigrationStep& step,
                            const std::string& host) {
  const Migration& migration = record.migration();
  const bool is_return = step.phase() == Migration::RETURNING;
  if (step.migration_id() != migration.id() || !is_migration_open(migration) ||
      host != (is_return ? migration.source() : migration.destination())) {
    return make_error(ErrorCode::kFenced,
                      "volume={}: host={} has no part in an open migration with migration_id={}",
                      record.name(), host, step.migration_id());
  }
  if (step.phase() == Migration::MOVED && migration.phase() == Migration::PREPARED) {
    move_attachment(record, migration.destination(), migration.id());
    record.mutable_migration()->set_phase(Migration::MOVED);
  } else if (is_return && is_move_revocable(migration)) {
    cancel_migration(record);
  } else if (step.phase() == Migration::COMPLETED && is_move_revocable(migration)) {
    record.mutable_migration()->set_phase(Migration::COMPLETED);
  } else {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume={}: a migration cannot go from phase={} to phase={}", record.name(),
                      Migration::Phase_Name(migration.phase()),
                      Migration::Phase_Name(step.phase()));
  }
  return {};
}

bool decide_migration_by_seal(proto::VolumeRecord& record, const proto::Fragment& fragment) {
  if (!is_move_revocable(record.migration()) || !is_of_present_attachment(record, fragment)) {
    return false;
  }
  if (fragment.last_sequence() >= fragment.first_sequence()) {
    record.mutable_migration()->set_phase(Migration::COMPLETED);
  } else if (record.migration().phase() == Migration::RETURNING) {
    abort_migration(record);
    return true;
  }
  return false;
}

}  // namespace twinblk
