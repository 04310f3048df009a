#include "manager/control/access_version_index.h"

#include "manager/control/capability_issuer.h"
#include "manager/snapshots/snapshot_exports.h"

namespace twinblk {

AccessVersionIndex::Entry AccessVersionIndex::decode_record(const KeyValue& record) {
  if (record.key.starts_with(kVolumeKeyPrefix)) {
    if (const auto volume = parse_record<proto::VolumeRecord>(record); volume.is_ok()) {
      return {volume->id(), get_access_version(*volume), record.revision};
    }
  } else if (record.key.starts_with(kEndedExportKeyPrefix)) {
    if (const auto ended = parse_record<proto::SnapshotExportRecord>(record);
        ended.is_ok() && ended->id() != 0) {
      return {ended->id(), kActiveExportVersion + 1, record.revision};
    }
  }
  return {};
}

void AccessVersionIndex::apply_record(const KeyValue& record) {
  const Entry entry = decode_record(record);
  if (const auto known = entries_.find(record.key); known != entries_.end()) {
    if (known->second.object_id == entry.object_id && known->second.version == entry.version) {
      return;
    }
    changes_.erase({known->second.revision, record.key});
    entries_.erase(known);
  }
  if (entry.version != 0) {
    entries_[record.key] = entry;
    changes_.emplace(entry.revision, record.key);
  }
}

proto::AccessVersionList AccessVersionIndex::list_changes(const MetadataReplica& replica,
                                                          Revision known_revision) {
  for (const KeyValue& record : replica.list_changes("", revision_)) {
    apply_record(record);
    revision_ = record.revision;
  }
  proto::AccessVersionList list;
  list.set_revision(revision_);
  for (auto change = changes_.rbegin(); change != changes_.rend() && change->first > known_revision;
       ++change) {
    const Entry& entry = entries_.at(change->second);
    list.add_object_ids(entry.object_id);
    list.add_versions(entry.version);
  }
  return list;
}

}  // namespace twinblk
