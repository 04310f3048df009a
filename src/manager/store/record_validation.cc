#include "manager/store/record_validation.h"

#include <array>
#include <string_view>
#include <utility>

#include "backend/conversion/freeze_record.h"
#include "manager/placement/table_store.h"
#include "manager/snapshots/snapshot_records.h"
#include "manager/volumes/volume_deletion.h"
#include "proto/snapshot_schedule.pb.h"
#include "proto/stripe_root_service.pb.h"

namespace twinblk {
namespace {

template <typename Record>
Status validate_record(const KeyValue& entry) {
  return parse_record<Record>(entry).get_status();
}

// For a message without a revision.
template <typename Message>
Status validate_message(const KeyValue& entry) {
  Message message;
  bool is_valid = message.ParseFromString(*entry.value);
  if constexpr (requires { message.id(); }) {
    is_valid = is_valid && entry.key.ends_with(fmt::format("/{:016x}", message.id()));
  } else {
    is_valid = is_valid && message.format_version() == kRecordFormatVersion;
  }
  return is_valid ? Status()
                  : make_error(ErrorCode::kCorruption, "etcd key={} is malformed", entry.key);
}

using Validator = std::pair<std::string_view, Status (*)(const KeyValue&)>;  // By key prefix.

constexpr std::array kValidators = {
    Validator{kSnapshotKeyPrefix, validate_record<proto::SnapshotRecord>},
    Validator{kSnapshotRemovalKeyPrefix, validate_record<proto::SnapshotRecord>},
    Validator{kSnapshotExportKeyPrefix, validate_record<proto::SnapshotExportRecord>},
    Validator{kEndedExportKeyPrefix, validate_record<proto::SnapshotExportRecord>},
    Validator{"snapshot_schedules/", validate_record<proto::SnapshotScheduleRecord>},
    Validator{"tombstones/", validate_record<proto::TombstoneRecord>},
    Validator{kPendingTombstoneKeyPrefix, validate_message<proto::PendingTombstoneRecord>},
    Validator{kReleasedImageKeyPrefix, validate_record<proto::ImageRecord>},
    Validator{kReplicaNodesKey, validate_record<proto::ReplicaNodeRecord>},
    Validator{conversion::kFreezeRecordKey, validate_record<proto::FreezeRecord>},
    Validator{stripe::kTableHeaderKey, validate_message<proto::GroupTableHeader>},
    Validator{stripe::kDriveKeyPrefix, validate_message<proto::Drive>},
    Validator{stripe::kGroupKeyPrefix, validate_message<proto::StripeGroup>}};

}  // namespace

Status validate_uncached_record(const KeyValue& entry) {
  for (const auto& [prefix, validate_entry] : kValidators) {
    if (entry.value && entry.key.starts_with(prefix)) {
      return validate_entry(entry);
    }
  }
  return {};
}

}  // namespace twinblk
