#include "manager/control/access_version_index.h"

#include <absl/strings/numbers.h>
#include <xxhash.h>

#include <algorithm>

#include "manager/control/capability_issuer.h"
#include "manager/snapshots/snapshot_exports.h"
#include "manager/snapshots/snapshot_records.h"

namespace twinblk {
namespace {

constexpr std::size_t kMaxRemovalCount = 65536;

}  // namespace

std::uint64_t make_unreadable_export_id(const std::string& key) {
  return XXH3_64bits(key.data(), key.size()) | kExportIdFlag;
}

// An object whose record is unreadable stays listed, because its host keeps serving it.
AccessVersionIndex::Entry AccessVersionIndex::decode_record(const KeyValue& record) {
  if (!record.value) {
    return {};
  }
  if (record.key.starts_with(kVolumeKeyPrefix)) {
    if (const auto volume = parse_record<proto::VolumeRecord>(record); volume.is_ok()) {
      return {volume->id(), get_access_version(*volume), record.revision};
    }
    if (std::uint64_t volume_id = 0;
        absl::SimpleHexAtoi(record.key.substr(kVolumeKeyPrefix.size()), &volume_id)) {
      return {volume_id, 0, record.revision};
    }
  } else if (const bool has_ended = record.key.starts_with(kEndedExportKeyPrefix);
             has_ended || record.key.starts_with(kSnapshotExportKeyPrefix)) {
    const auto stored = parse_record<proto::SnapshotExportRecord>(record);
    if (!stored.is_ok()) {
      return {make_unreadable_export_id(record.key), 0, record.revision};
    }
    if (!stored->is_unverified()) {
      return {stored->id(), kActiveExportVersion + (has_ended ? 1 : 0), record.revision};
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
    if (known->second.object_id != entry.object_id) {
      removals_.push_back({known->second.object_id, 0, record.revision});
    }
    changes_.erase({known->second.revision, record.key});
    entries_.erase(known);
  }
  if (removals_.size() > kMaxRemovalCount) {
    first_revision_ = std::max(first_revision_, removals_.front().revision);
    removals_.pop_front();
  }
  if (entry.object_id != 0) {
    entries_[record.key] = entry;
    changes_.emplace(entry.revision, record.key);
  }
}

proto::AccessVersionList AccessVersionIndex::list_changes(const MetadataReplica& replica,
                                                          Revision known_revision) {
  // The replica has forgotten deletions that this index has not seen.
  if (revision_ < replica.get_dropped_revision()) {
    *this = {};
  }
  const bool is_new = revision_ == 0;
  for (const KeyValue& record : replica.list_changes(
           {kVolumeKeyPrefix, kSnapshotExportKeyPrefix, kEndedExportKeyPrefix}, revision_)) {
    apply_record(record);
  }
  revision_ = std::max(revision_, replica.get_last_revision());
  first_revision_ = is_new ? revision_ : first_revision_;
  proto::AccessVersionList list;
  list.set_revision(revision_);
  list.set_reports_removals(true);
  if (known_revision < first_revision_ || known_revision == 0) {
    list.set_is_complete(true);
    known_revision = 0;
  }
  for (auto removal = removals_.rbegin();
       !list.is_complete() && removal != removals_.rend() && removal->revision > known_revision;
       ++removal) {
    list.add_removed_ids(removal->object_id);
  }
  for (auto change = changes_.rbegin(); change != changes_.rend() && change->first > known_revision;
       ++change) {
    const Entry& entry = entries_.at(change->second);
    list.add_object_ids(entry.object_id);
    list.add_versions(entry.version);
  }
  return list;
}

}  // namespace twinblk
