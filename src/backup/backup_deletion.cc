#include "backup/backup_deletion.h"

#include <algorithm>
#include <random>

#include "backup/task_pool.h"

namespace twinblk::backup {
namespace {

// Keeps a deletion record below kMaxObjectBytes.
constexpr int kMaxRecordIdCount = 1'000'000;

Result<std::vector<BackupEntry>> list_group(const Repository& repository, const char* directory,
                                            const BackupEntry& member) {
  auto entries = repository.list_entries(directory);
  RETURN_IF_ERROR(entries);
  std::erase_if(*entries, [&](const BackupEntry& entry) { return entry.group != member.group; });
  return entries;
}

class Collector {
 public:
  Collector(const Repository& repository, const BackupEntry& entry)
      : repository_(repository), entry_(entry) {}

  Result<bool> remove_garbage() {
    auto garbage = repository_.store.list_objects(entry_.make_data_key(""));
    RETURN_IF_ERROR(garbage);
    Result<bool> is_idle = find_live_objects();
    std::erase_if(*garbage, [&](const std::string& id) { return live_ids_.contains(id); });
    while (is_idle.is_ok() && *is_idle && !garbage->empty()) {
      proto::BackupDeletion deletion;
      for (; !garbage->empty() && deletion.object_ids_size() < kMaxRecordIdCount;
           garbage->pop_back()) {
        deletion.add_object_ids(std::move(garbage->back()));
      }
      is_idle = apply_deletion(deletion);
    }
    return is_idle;
  }

 private:
  // Returns false if a creation is in progress. A creation writes its manifest before it removes
  // its incomplete entry, so this order of the listings finds at least one of them.
  Result<bool> find_live_objects() {
    auto entries = list_group(repository_, kIncompleteDirectory, entry_);
    RETURN_IF_ERROR(entries);
    if (!entries->empty()) {
      return false;
    }
    entries = list_group(repository_, kCompleteDirectory, entry_);
    RETURN_IF_ERROR(entries);
    for (const BackupEntry& entry : *entries) {
      const auto manifest =
          repository_.read_message<proto::BackupManifest>(entry.make_key(kCompleteDirectory));
      if (manifest.get_status().get_code() != ErrorCode::kNotFound) {
        RETURN_IF_ERROR(manifest);
        RETURN_IF_ERROR(add_live_objects(*manifest));
      }
    }
    return true;
  }

  Status add_live_objects(const proto::BackupManifest& manifest) {
    for (const proto::BackupManifest::Region& region : manifest.regions()) {
      if (live_ids_.insert(region.object_id()).second) {
        const auto index =
            repository_.read_message<proto::BackupIndex>(entry_.make_data_key(region.object_id()));
        if (!index.is_ok()) {
          return make_error(index.get_status().get_code(),
                            "no space is freed, because backup {} cannot be read: {}",
                            manifest.name(), index.get_status());
        }
        for (const proto::BackupIndex::Pack& pack : index->packs()) {
          live_ids_.insert(pack.object_id());
        }
      }
    }
    return {};
  }

  // Either a creation reads the record, or the second search finds that creation.
  Result<bool> apply_deletion(const proto::BackupDeletion& deletion) {
    std::random_device random;
    const std::string key = entry_.make_deletion_key(
        fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random()));
    RETURN_IF_ERROR(repository_.write_message(key, deletion));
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
  std::set<std::string> live_ids_;
};

}  // namespace

Result<GroupInventory> read_inventory(const Repository& repository, const BackupEntry& entry) {
  GroupInventory inventory;
  auto ids = repository.store.list_objects(entry.make_deletion_key(""));
  RETURN_IF_ERROR(ids);
  std::erase_if(*ids, [](const std::string& id) { return id.size() != kIdLength; });
  for (const std::string& id : *ids) {
    const auto deletion =
        repository.read_message<proto::BackupDeletion>(entry.make_deletion_key(id));
    if (deletion.get_status().get_code() != ErrorCode::kNotFound) {
      RETURN_IF_ERROR(deletion);
      inventory.reserved_ids.insert(deletion->object_ids().begin(), deletion->object_ids().end());
    }
  }
  // It follows the records, so it reflects each deletion that has removed its record.
  ids = repository.store.list_objects(entry.make_data_key(""));
  RETURN_IF_ERROR(ids);
  inventory.stored_ids.insert(ids->begin(), ids->end());
  return inventory;
}

Result<bool> collect_garbage(const Repository& repository, const BackupEntry& entry) {
  auto deleted = list_group(repository, kDeletedDirectory, entry);
  RETURN_IF_ERROR(deleted);
  if (deleted->empty()) {
    return true;
  }
  Result<bool> is_collected = Collector(repository, entry).remove_garbage();
  if (is_collected.is_ok() && *is_collected) {
    for (const BackupEntry& marker : *deleted) {
      RETURN_IF_ERROR(repository.store.delete_object(marker.make_key(kDeletedDirectory)));
    }
  }
  return is_collected;
}

Result<DeletionReport> delete_backup(const Repository& repository, const std::string& name) {
  CHECK(!name.empty());
  DeletionReport report;
  for (const char* directory : {kIncompleteDirectory, kCompleteDirectory}) {
    const auto entries = repository.list_entries(directory, name);
    RETURN_IF_ERROR(entries);
    for (const BackupEntry& entry : *entries) {
      // The marker lets a repeated command find the group. A concurrent collection may remove it
      // while the entry still exists, so it is written again.
      const std::string marker_key = entry.make_key(kDeletedDirectory);
      RETURN_IF_ERROR(repository.write_message(marker_key, proto::BackupDeletion()));
      if (std::string_view(directory) == kIncompleteDirectory) {
        RETURN_IF_ERROR(
            repository.write_message(entry.make_key(kCancelledDirectory), proto::BackupDeletion()));
      }
      RETURN_IF_ERROR(repository.store.delete_object(entry.make_key(directory)));
      RETURN_IF_ERROR(repository.write_message(marker_key, proto::BackupDeletion()));
      report.was_present = true;
    }
  }
  const auto entries = repository.list_entries(kDeletedDirectory, name);
  RETURN_IF_ERROR(entries);
  for (const BackupEntry& entry : *entries) {
    const Result<bool> is_collected = collect_garbage(repository, entry);
    RETURN_IF_ERROR(is_collected);
    report.is_space_freed &= *is_collected;
  }
  return report;
}

}  // namespace twinblk::backup
