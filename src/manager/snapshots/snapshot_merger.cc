#include "manager/snapshots/snapshot_merger.h"

#include "manager/snapshots/snapshot_exports.h"
#include "manager/snapshots/snapshot_records.h"
#include "metadata/snapshot_export.h"
#include "proto/snapshot_schedule.pb.h"

namespace twinblk {
namespace {

using Export = proto::SnapshotExportRecord;

std::string make_export_key(const Export& record) {
  return make_snapshot_export_key(record.host(), get_export_name(record));
}

// Zero for a key of another kind, and for an unreadable record.
std::uint64_t find_owning_volume_id(const PlanValues& values, const std::string& key) {
  if (key.starts_with(kSnapshotKeyPrefix) || key.starts_with(kSnapshotRemovalKeyPrefix)) {
    const auto snapshot = find_record<proto::SnapshotRecord>(values, key);
    return snapshot ? snapshot->volume_id() : 0;
  }
  if (key.starts_with(kSnapshotExportKeyPrefix) || key.starts_with(kEndedExportKeyPrefix)) {
    const auto record = find_record<proto::SnapshotExportRecord>(values, key);
    return record ? record->snapshot().volume_id() : 0;
  }
  if (key.starts_with(kScheduleKeyPrefix)) {
    const auto schedule = find_record<proto::SnapshotScheduleRecord>(values, key);
    return schedule ? schedule->volume_id() : 0;
  }
  return 0;
}

}  // namespace

void refuse_exports(PlanValues& values) {
  for (Export& record : list_records<Export>(values, kSnapshotExportKeyPrefix)) {
    record.set_is_unverified(true);
    store_record(values, make_export_key(record), record);
  }
}

void replace_snapshot_records(const PlanValues& former, const std::set<std::uint64_t>& volume_ids,
                              PlanValues& values) {
  std::erase_if(values, [&](const auto& entry) {
    return volume_ids.contains(find_owning_volume_id(values, entry.first));
  });
  for (const auto& [key, value] : former) {
    if (volume_ids.contains(find_owning_volume_id(former, key))) {
      values.emplace(key, value);
    }
  }
}

void merge_remaining_exports(const PlanValues& former, const proto::ClusterRecord& former_cluster,
                             PlanValues& values) {
  for (Export& record : list_records<Export>(values, kSnapshotExportKeyPrefix)) {
    const std::uint64_t volume_id = record.snapshot().volume_id();
    const auto volume = find_record<proto::VolumeRecord>(values, make_volume_key(volume_id));
    const std::string key = make_export_key(record);
    const Export former_record = find_record<Export>(former, key).value_or(Export());
    if (former_record.id() == record.id()) {
      record.set_is_unverified(record.is_unverified() && former_record.is_unverified());
      store_record(values, key, std::move(record));
    } else if ((!volume || is_hidden(*volume)) &&
               is_volume_id_allocated(former_cluster, volume_id)) {
      values.erase(key);
      store_record(values, make_ended_export_key(record), record);
    }
  }
}

}  // namespace twinblk
