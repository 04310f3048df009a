#include "backup/backup_deletion.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "backup/group_roster.h"
#include "backup/object_verifier.h"
#include "backup/orphaned_indexes.h"
#include "backup/task_pool.h"

namespace twinblk::backup {
namespace {

// Keeps a deletion record below kMaxObjectBytes.
constexpr int kMaxRecordIdCount = 1'000'000;

// A full repository accepts no marker or record. It lets no creation finish either, against which
// they protect.
Status ignore_no_space(const Status& status) {
  return status.get_code() == ErrorCode::kNoSpace ? Status() : status;
}

Status write_marker(const Repository& repository, const BackupEntry& entry, const char* directory,
                    const proto::BackupDeletion& contents = proto::BackupDeletion()) {
  return repository.write_message(entry.make_key(directory), contents);
}

class Collector {
 public:
  // `members` are the entries that the caller has seen.
  Collector(const Repository& repository, const BackupEntry& entry, std::set<BackupEntry> members)
      : repository_(repository), entry_(entry), members_(std::move(members)) {}

  const std::set<BackupEntry>& get_live_entries() const { return live_entries_; }
  bool has_live_objects() const { return !live_ids_.empty(); }

  // True if the marker names an index that is kept only for a missing manifest. Without the marker,
  // that index would become an orphan.
  Result<bool> is_marker_needed(const BackupEntry& marker) const {
    if (deferred_ids_.empty()) {
      return false;
    }
    const auto contents = read_deletion_markers(repository_, {marker});
    RETURN_IF_ERROR(contents);
    return !contents->empty() &&
           std::ranges::any_of(contents->front().object_ids(), [this](const std::string& id) {
             return deferred_ids_.contains(id);
           });
  }

  // Returns false if a creation is in progress.
  Result<bool> find_unreferenced_objects(std::vector<std::string>& ids) {
    auto stored_ids = repository_.store.list_objects(entry_.make_data_key(""));
    RETURN_IF_ERROR(stored_ids);
    ids = *std::move(stored_ids);
    Result<bool> is_idle = find_live_objects();
    remove_live_ids(ids);
    return is_idle;
  }

  Result<bool> remove_garbage(const std::vector<proto::BackupDeletion>& markers) {
    std::vector<std::string> garbage;
    Result<bool> is_idle = find_unreferenced_objects(garbage);
    if (is_idle.is_ok() && *is_idle) {
      RETURN_IF_ERROR(keep_orphaned_indexes(markers, garbage));
    }
    while (is_idle.is_ok() && *is_idle && !garbage.empty()) {
      proto::BackupDeletion deletion;
      for (; !garbage.empty() && deletion.object_ids_size() < kMaxRecordIdCount;
           garbage.pop_back()) {
        deletion.add_object_ids(std::move(garbage.back()));
      }
      is_idle = apply_deletion(deletion);
    }
    return is_idle;
  }

 private:
  void remove_live_ids(std::vector<std::string>& ids) const {
    std::erase_if(ids, [this](const std::string& id) { return live_ids_.contains(id); });
  }

  // A missing manifest may share any index of its release with the deleted backups.
  Status find_deferred_indexes(const std::vector<proto::BackupDeletion>& markers,
                               std::vector<std::string> garbage) {
    std::set<std::string> named_ids;
    for (const proto::BackupDeletion& marker : markers) {
      named_ids.insert(marker.object_ids().begin(), marker.object_ids().end());
    }
    std::erase_if(garbage, [&](const std::string& id) { return !named_ids.contains(id); });
    auto ids = select_orphaned_indexes(repository_, entry_, garbage, /*markers=*/{});
    RETURN_IF_ERROR(ids);
    deferred_ids_ = *std::move(ids);
    return {};
  }

  Status keep_orphaned_indexes(const std::vector<proto::BackupDeletion>& markers,
                               std::vector<std::string>& garbage) {
    auto kept_ids = select_orphaned_indexes(repository_, entry_, garbage, markers);
    RETURN_IF_ERROR(kept_ids);
    if (!kept_ids->empty()) {
      RETURN_IF_ERROR(find_deferred_indexes(markers, garbage));
      kept_ids->insert(deferred_ids_.begin(), deferred_ids_.end());
    }
    for (const std::string& id : *kept_ids) {
      // A concurrent deletion may have removed it since.
      if (const Status status = add_live_index(id); !is_damage(status)) {
        RETURN_IF_ERROR(status);
      }
    }
    remove_live_ids(garbage);
    return {};
  }

  // Returns false if a creation is in progress. A creation writes its manifest before it removes
  // its incomplete entry, so this order of the listings and reads finds at least one of them.
  Result<bool> find_live_objects() {
    Result<std::set<BackupEntry>> listed = list_possible_members(repository_, entry_.group);
    RETURN_IF_ERROR(listed);
    members_.merge(*listed);
    for (const BackupEntry& entry : members_) {
      if (live_entries_.contains(entry)) {
        continue;
      }
      const Result<bool> has_begun = repository_.has_object(entry.make_key(kIncompleteDirectory));
      RETURN_IF_ERROR(has_begun);
      const Result<bool> is_complete = add_backup(entry);
      RETURN_IF_ERROR(is_complete);
      if (*is_complete) {
        live_entries_.insert(entry);
      } else if (*has_begun) {
        return false;
      }
    }
    return true;
  }

  // Returns whether it is complete.
  Result<bool> add_backup(const BackupEntry& entry) {
    Result<bool> is_complete = repository_.is_complete(entry);
    if (!is_complete.is_ok() || !*is_complete) {
      return is_complete;
    }
    const Status status = add_live_objects(entry.make_key(kCompleteDirectory));
    if (status.is_ok()) {
      return true;
    }
    // A concurrent deletion may have removed it since.
    is_complete = repository_.is_complete(entry);
    return is_complete.is_ok() && *is_complete ? Result<bool>(status) : is_complete;
  }

  Status add_live_objects(const std::string& manifest_key) {
    const auto make_read_error = [](const std::string& name, const Status& cause) {
      return make_error(cause.get_code(), "no space is freed, because backup {} cannot be read: {}",
                        name, cause);
    };
    const auto manifest = repository_.read_message<proto::BackupManifest>(manifest_key);
    if (!manifest.is_ok()) {
      return make_read_error(manifest_key, manifest.get_status());
    }
    for (const proto::BackupManifest::Region& region : manifest->regions()) {
      if (const Status status = add_live_index(region.object_id()); !status.is_ok()) {
        return make_read_error(manifest->name(), status);
      }
    }
    return {};
  }

  Status add_live_index(const std::string& id) {
    if (live_ids_.contains(id)) {
      return {};
    }
    const auto index = repository_.read_message<proto::BackupIndex>(entry_.make_data_key(id));
    RETURN_IF_ERROR(index);
    live_ids_.insert(id);
    for (const proto::BackupIndex::Pack& pack : index->packs()) {
      live_ids_.insert(pack.object_id());
    }
    return {};
  }

  // Either a creation reads the record, or the second search finds that creation.
  Result<bool> apply_deletion(const proto::BackupDeletion& deletion) {
    const std::string key = entry_.make_deletion_key(generate_random_id());
    RETURN_IF_ERROR(ignore_no_space(repository_.write_message(key, deletion)));
    Result<bool> is_idle = find_live_objects();
    if (is_idle.is_ok() && *is_idle) {
      // After a failure the record stays, because the request may still take effect.
      TaskPool pool;
      for (const std::string& id : deletion.object_ids()) {
        if (!live_ids_.contains(id)) {
          RETURN_IF_ERROR(pool.submit_task(
              [this, id] { return repository_.store.delete_object(entry_.make_data_key(id)); }));
        }
      }
      RETURN_IF_ERROR(pool.wait_for_tasks());
    }
    RETURN_IF_ERROR(repository_.store.delete_object(key));
    return is_idle;
  }

  const Repository& repository_;
  const BackupEntry& entry_;
  std::set<BackupEntry> members_;
  std::set<BackupEntry> live_entries_;  // live_ids_ has their objects.
  std::set<std::string> live_ids_;
  // Deleted backups' indexes that stay while an orphan exists.
  std::set<std::string> deferred_ids_;
};

// It does not rely on the stored copies of `own_markers`, which a concurrent collection may have
// removed.
Result<bool> collect_group(const Repository& repository, const BackupEntry& entry,
                           std::set<BackupEntry> members,
                           const std::vector<proto::BackupDeletion>& own_markers = {}) {
  const auto markers = list_group(repository, kDeletedDirectory, entry.group);
  RETURN_IF_ERROR(markers);
  auto contents = read_deletion_markers(repository, *markers);
  RETURN_IF_ERROR(contents);
  contents->insert(contents->end(), own_markers.begin(), own_markers.end());
  Collector collector(repository, entry, std::move(members));
  Result<bool> is_collected = collector.remove_garbage(*contents);
  if (is_collected.is_ok() && *is_collected) {
    RETURN_IF_ERROR(
        ignore_no_space(rewrite_roster(repository, entry.group, collector.get_live_entries())));
    if (!collector.has_live_objects()) {
      RETURN_IF_ERROR(delete_verification_records(repository, entry.group));
    }
    for (const BackupEntry& marker : *markers) {
      const Result<bool> is_needed = collector.is_marker_needed(marker);
      RETURN_IF_ERROR(is_needed);
      if (!*is_needed) {
        RETURN_IF_ERROR(repository.store.delete_object(marker.make_key(kDeletedDirectory)));
      }
    }
  }
  return is_collected;
}

// Returns whether the entry needs a cancellation marker that did not fit.
Result<bool> remove_entry(const Repository& repository, const BackupEntry& entry,
                          const proto::BackupDeletion& marker) {
  // This marker lets a repeated command find the group. A concurrent collection may remove it while
  // the entry still exists, so it is written again.
  RETURN_IF_ERROR(ignore_no_space(write_marker(repository, entry, kDeletedDirectory, marker)));
  Status cancellation;
  for (const char* directory : {kIncompleteDirectory, kRetriedDirectory}) {
    const Result<bool> may_get_manifest = repository.has_object(entry.make_key(directory));
    RETURN_IF_ERROR(may_get_manifest);
    if (*may_get_manifest) {
      cancellation = write_marker(repository, entry, kCancelledDirectory);
      RETURN_IF_ERROR(ignore_no_space(cancellation));
      break;
    }
  }
  // A concurrent creation may confirm the backup until its manifest is gone.
  for (const char* directory : {kIncompleteDirectory, kConfirmedDirectory, kCompleteDirectory,
                                kConfirmedDirectory, kRetriedDirectory}) {
    RETURN_IF_ERROR(repository.store.delete_object(entry.make_key(directory)));
  }
  RETURN_IF_ERROR(ignore_no_space(write_marker(repository, entry, kDeletedDirectory, marker)));
  return !cancellation.is_ok();
}

// Returns the entries that have `name`, each with its listed state. That of a cancelled one is
// empty.
Result<std::map<BackupEntry, std::string>> find_entry_states(const Repository& repository,
                                                             const std::string& name) {
  std::map<BackupEntry, std::string> states;
  for (const std::string_view directory : {kIncompleteDirectory, kCompleteDirectory}) {
    if (name.starts_with(directory)) {
      const auto entry = BackupEntry::parse_name(name.substr(directory.size()));
      Result<bool> exists = entry ? repository.has_object(name) : Result<bool>(false);
      if (entry && directory == kCompleteDirectory && exists.is_ok() && !*exists) {
        exists = repository.has_lost_manifest(*entry);
      }
      RETURN_IF_ERROR(exists);
      if (*exists) {
        states[*entry] = "damaged";
      }
      return states;
    }
  }
  for (const auto& [directory, state] :
       {std::pair(kIncompleteDirectory, "incomplete"), std::pair(kCompleteDirectory, "complete")}) {
    const auto entries = repository.list_entries(directory, name);
    RETURN_IF_ERROR(entries);
    for (const BackupEntry& entry : *entries) {
      const Result<bool> is_cancelled = repository.is_cancelled(entry);
      RETURN_IF_ERROR(is_cancelled);
      states[entry] = *is_cancelled ? "" : state;
    }
  }
  return states;
}

// The instances of one snapshot that have one state are one backup.
Status require_single_backup(const std::string& name,
                             const std::map<BackupEntry, std::string>& states) {
  std::set<std::string> backups;
  std::vector<std::string> choices;
  for (const auto& [entry, state] : states) {
    if (!state.empty()) {
      backups.insert(entry.get_snapshot_part() + state);
      choices.push_back(fmt::format("--id {} ({})", entry.snapshot_id, state));
    }
  }
  if (backups.size() > 1) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "{} backups are named {}, so none was deleted; see `twinblk backup list`, and "
        "pass {}",
        backups.size(), name, fmt::join(choices, " or "));
  }
  return {};
}

}  // namespace

Result<std::set<std::string>> read_reserved_ids(const Repository& repository,
                                                const BackupEntry& entry) {
  std::set<std::string> reserved_ids;
  auto ids = repository.store.list_objects(entry.make_deletion_key(""));
  RETURN_IF_ERROR(ids);
  std::erase_if(*ids, [](const std::string& id) { return id.size() != kIdLength; });
  for (const std::string& id : *ids) {
    const auto deletion =
        repository.read_message<proto::BackupDeletion>(entry.make_deletion_key(id));
    // A damaged record is an old one. No complete backup has its objects, and no new one their ids.
    if (const ErrorCode code = deletion.get_status().get_code();
        code != ErrorCode::kNotFound && code != ErrorCode::kCorruption) {
      RETURN_IF_ERROR(deletion);
      reserved_ids.insert(deletion->object_ids().begin(), deletion->object_ids().end());
    }
  }
  return reserved_ids;
}

Result<GroupInventory> read_inventory(const Repository& repository, const BackupEntry& entry) {
  Result<std::set<std::string>> reserved_ids = read_reserved_ids(repository, entry);
  RETURN_IF_ERROR(reserved_ids);
  // It follows the records, so it reflects each deletion that has removed its record.
  const auto ids = repository.store.list_objects(entry.make_data_key(""));
  RETURN_IF_ERROR(ids);
  return GroupInventory{*std::move(reserved_ids), {ids->begin(), ids->end()}};
}

Result<bool> collect_garbage(const Repository& repository, const BackupEntry& entry) {
  const auto markers = list_group(repository, kDeletedDirectory, entry.group);
  RETURN_IF_ERROR(markers);
  return markers->empty() ? Result<bool>(true) : collect_group(repository, entry, {entry});
}

Result<std::vector<std::string>> list_orphaned_indexes(const Repository& repository,
                                                       const std::string& group) {
  const BackupEntry entry{.group = group};
  std::vector<std::string> unreferenced_ids;
  const Result<bool> is_idle =
      Collector(repository, entry, {}).find_unreferenced_objects(unreferenced_ids);
  std::vector<std::string> keys;
  if (is_damage(is_idle.get_status())) {
    return keys;
  }
  RETURN_IF_ERROR(is_idle);
  if (!*is_idle || unreferenced_ids.empty()) {
    return keys;
  }
  // A deletion writes its marker before it removes the manifest, and removes it after the data.
  const auto deleted_entries = list_group(repository, kDeletedDirectory, group);
  RETURN_IF_ERROR(deleted_entries);
  const auto markers = read_deletion_markers(repository, *deleted_entries);
  RETURN_IF_ERROR(markers);
  const auto ids = select_orphaned_indexes(repository, entry, unreferenced_ids, *markers);
  RETURN_IF_ERROR(ids);
  for (const std::string& id : *ids) {
    keys.push_back(entry.make_data_key(id));
  }
  return keys;
}

Result<bool> delete_entries(const Repository& repository, const std::vector<BackupEntry>& entries) {
  const std::string& group = entries.front().group;
  Result<std::set<BackupEntry>> members = read_roster(repository, group);
  if (members.is_ok() && !std::ranges::all_of(entries, [&](const BackupEntry& entry) {
        return members->contains(entry);
      })) {
    members = list_possible_members(repository, group);
  }
  RETURN_IF_ERROR(members);
  // An earlier release's repository has no sentinel and no roster, so the entries take their place.
  for (const BackupEntry& entry : entries) {
    const Result<bool> is_omitted = members->contains(entry)
                                        ? Result<bool>(false)
                                        : repository.has_object(entry.make_key(kCompleteDirectory));
    RETURN_IF_ERROR(is_omitted);
    if (*is_omitted) {
      return make_error(ErrorCode::kUnavailable,
                        "the server's listing omits {}, so nothing was deleted; repeat the command "
                        "once it has recovered",
                        entry.make_key(kCompleteDirectory));
    }
  }
  std::vector<BackupEntry> uncancelled_entries;
  std::vector<proto::BackupDeletion> markers;
  for (const BackupEntry& entry : entries) {
    markers.push_back(make_deletion_marker(repository, entry));
    const Result<bool> needs_marker = remove_entry(repository, entry, markers.back());
    RETURN_IF_ERROR(needs_marker);
    if (*needs_marker) {
      uncancelled_entries.push_back(entry);
    }
  }
  Result<bool> is_collected =
      collect_group(repository, entries.front(), *std::move(members), markers);
  for (const BackupEntry& entry : uncancelled_entries) {
    RETURN_IF_ERROR(ignore_no_space(write_marker(repository, entry, kCancelledDirectory)));
  }
  return is_collected;
}

Result<DeletionReport> delete_backup(const Repository& repository, const std::string& name,
                                     std::string_view id) {
  CHECK(!name.empty());
  auto states = find_entry_states(repository, name);
  RETURN_IF_ERROR(states);
  std::erase_if(*states,
                [&](const auto& state) { return !id.empty() && state.first.snapshot_id != id; });
  RETURN_IF_ERROR(require_single_backup(name, *states));
  DeletionReport report{.was_present = !states->empty()};
  std::map<std::string, std::vector<BackupEntry>> entries_by_group;
  for (const auto& [entry, state] : *states) {
    entries_by_group[entry.group].push_back(entry);
  }
  for (const auto& [group, entries] : entries_by_group) {
    const Result<bool> is_collected = delete_entries(repository, entries);
    RETURN_IF_ERROR(is_collected);
    report.is_space_freed &= *is_collected;
  }
  // An interrupted deletion has left these.
  const auto markers = repository.list_entries(kDeletedDirectory, name);
  RETURN_IF_ERROR(markers);
  for (const BackupEntry& entry : *markers) {
    if (!entries_by_group.contains(entry.group)) {
      const Result<bool> is_collected = collect_garbage(repository, entry);
      RETURN_IF_ERROR(is_collected);
      report.is_space_freed &= *is_collected;
    }
  }
  return report;
}

}  // namespace twinblk::backup
