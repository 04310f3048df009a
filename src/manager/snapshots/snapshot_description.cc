#include "manager/snapshots/snapshot_description.h"

#include "manager/time_format.h"

namespace twinblk {

SnapshotDescriber::SnapshotDescriber(const ManagerContext& context) {
  for (const proto::SnapshotExportRecord& record :
       list_cached_records<proto::SnapshotExportRecord>(context, kSnapshotExportKeyPrefix)) {
    if (!record.is_transfer()) {
      attached_hosts_.emplace(record.snapshot().id(), record.host());
    }
  }
}

admin::v1::Snapshot SnapshotDescriber::describe_snapshot(
    const std::string& volume_name, const proto::SnapshotRecord& record) const {
  admin::v1::Snapshot snapshot;
  snapshot.set_name(fmt::format("{}@{}", volume_name, record.name()));
  snapshot.set_volume(volume_name);
  snapshot.set_volume_id(record.volume_id());
  snapshot.set_snapshot(record.name());
  snapshot.set_id(fmt::format("{:016x}", record.id()));
  snapshot.set_size_bytes(record.size_bytes());
  snapshot.set_creation_time(format_unix_time(record.creation_time_ms()));
  snapshot.set_group_id(fmt::format("{:016x}", record.group_id()));
  snapshot.set_group_size(record.group_size());
  for (auto [host, end] = attached_hosts_.equal_range(record.id()); host != end; ++host) {
    snapshot.add_attached_hosts(host->second);
  }
  return snapshot;
}

}  // namespace twinblk
