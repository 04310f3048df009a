#include "backup/orphaned_indexes.h"

#include <mutex>

#include "backup/task_pool.h"

namespace twinblk::backup {
namespace {

// A creation hashes an id again for each killed deletion that has reserved it.
constexpr int kMaxHashCount = 8;

// Later releases also hash the snapshot's id.
bool is_index_of_earlier_release(const RepositoryKey& key, const std::string& id,
                                 const std::string& contents) {
  std::string text = "index " + contents;
  for (int count = 0; count < kMaxHashCount && text != id; ++count) {
    text = key.compute_id(text);
  }
  return text == id;
}

// Removes the index and its packs from `ids`.
Status remove_explained_ids(const Repository& repository, const BackupEntry& entry,
                            const std::string& index_id, std::set<std::string>& ids) {
  if (ids.erase(index_id) == 0) {
    return {};
  }
  const auto index = repository.read_message<proto::BackupIndex>(entry.make_data_key(index_id));
  if (!index.is_ok()) {
    return is_damage(index.get_status()) ? Status() : index.get_status();
  }
  for (const proto::BackupIndex::Pack& pack : index->packs()) {
    ids.erase(pack.object_id());
  }
  return {};
}

}  // namespace

proto::BackupDeletion make_deletion_marker(const Repository& repository, const BackupEntry& entry) {
  proto::BackupDeletion marker;
  // No object has this id. Earlier releases free every orphan for an empty marker.
  marker.add_object_ids(entry.snapshot_id);
  auto manifest = repository.read_manifest(entry);
  // A transient error would turn the backup's indexes into orphans.
  if (!manifest.is_ok() && !is_damage(manifest.get_status())) {
    manifest = repository.read_manifest(entry);
  }
  // A manifest that cannot be read can still be deleted. A concurrent deletion may have read it.
  if (!manifest.is_ok()) {
    auto stored = repository.read_message<proto::BackupDeletion>(entry.make_key(kDeletedDirectory));
    return stored.is_ok() && !stored->object_ids().empty() ? *std::move(stored) : marker;
  }
  for (const proto::BackupManifest::Region& region : manifest->regions()) {
    marker.add_object_ids(region.object_id());
  }
  return marker;
}

Result<std::vector<proto::BackupDeletion>> read_deletion_markers(
    const Repository& repository, const std::vector<BackupEntry>& entries) {
  std::vector<proto::BackupDeletion> markers;
  for (const BackupEntry& entry : entries) {
    auto marker = repository.read_message<proto::BackupDeletion>(entry.make_key(kDeletedDirectory));
    if (marker.get_status().get_code() == ErrorCode::kCorruption) {
      markers.emplace_back();
    } else if (marker.get_status().get_code() != ErrorCode::kNotFound) {
      RETURN_IF_ERROR(marker);
      markers.push_back(*std::move(marker));
    }
  }
  return markers;
}

Result<std::set<std::string>> select_orphaned_indexes(
    const Repository& repository, const BackupEntry& entry,
    const std::vector<std::string>& unreferenced_ids,
    const std::vector<proto::BackupDeletion>& markers) {
  std::set<std::string> ids(unreferenced_ids.begin(), unreferenced_ids.end());
  // The temporary files of a directory store have longer names.
  std::erase_if(ids, [](const std::string& id) { return id.size() != kIdLength; });
  for (const proto::BackupDeletion& marker : markers) {
    for (const std::string& id : marker.object_ids()) {
      RETURN_IF_ERROR(remove_explained_ids(repository, entry, id, ids));
    }
  }
  std::mutex mutex;
  std::set<std::string> orphaned_ids;
  const auto check_object = [&](const std::string& id) {
    const Result<std::string> contents = repository.read_contents(entry.make_data_key(id));
    if (contents.is_ok() && is_index_of_earlier_release(repository.key, id, *contents)) {
      const std::lock_guard lock(mutex);
      orphaned_ids.insert(id);
    }
    return is_damage(contents.get_status()) ? Status() : contents.get_status();
  };
  TaskPool pool;
  for (const std::string& id : ids) {
    RETURN_IF_ERROR(pool.submit_task(std::bind_front(check_object, id)));
  }
  RETURN_IF_ERROR(pool.wait_for_tasks());
  return orphaned_ids;
}

}  // namespace twinblk::backup
