#pragma once

// An object store and snapshots in memory, for tests.

#include <map>
#include <mutex>
#include <set>

#include "backup/backup_reading.h"

namespace twinblk::backup {

class MemoryStore final : public ObjectStore {
 public:
  Result<std::string> read_object(const std::string& key) override {
    RETURN_IF_ERROR(before_request());
    const std::lock_guard lock(mutex_);
    if (!objects.contains(key)) {
      return Status(ErrorCode::kNotFound, key);
    }
    read_keys.insert(key);
    return objects[key];
  }

  Result<std::string> write_object(const std::string& key, std::string_view contents,
                                   ExistingFile existing_object) override {
    RETURN_IF_ERROR(before_request());
    const std::lock_guard lock(mutex_);
    if (is_full) {
      return Status(ErrorCode::kNoSpace, key);
    }
    if (existing_object == ExistingFile::kKeep && objects.contains(key)) {
      return Status(ErrorCode::kAlreadyExists, key);
    }
    objects[key] = contents;
    return compute_fingerprint(key);
  }

  Status delete_object(const std::string& key) override {
    RETURN_IF_ERROR(before_request());
    const std::lock_guard lock(mutex_);
    objects.erase(key);
    return {};
  }

  Result<std::vector<std::string>> list_objects(const std::string& directory) override {
    RETURN_IF_ERROR(before_request());
    const std::lock_guard lock(mutex_);
    ++listing_counts[directory];
    std::vector<std::string> names;
    for (const auto& [key, contents] : objects) {
      if (key.starts_with(directory)) {
        names.push_back(key.substr(directory.size()));
      }
    }
    return names;
  }

  Result<Fingerprints> list_fingerprints(const std::string& directory) override {
    const auto names = list_objects(directory);
    RETURN_IF_ERROR(names);
    const std::lock_guard lock(mutex_);
    Fingerprints fingerprints;
    for (const std::string& name : *names) {
      fingerprints[name] = compute_fingerprint(directory + name);
    }
    return fingerprints;
  }

  std::map<std::string, std::string> objects;
  std::set<std::string> read_keys;
  std::map<std::string, int> listing_counts;  // By prefix.
  bool hides_changes = false;                 // Fingerprints are constant, as under bit rot.
  bool is_full = false;
  std::function<Status()> before_request = [] { return Status(); };

 private:
  std::string compute_fingerprint(const std::string& key) const {
    const auto object = objects.find(key);
    return hides_changes || object == objects.end()
               ? "constant"
               : std::to_string(std::hash<std::string>()(object->second));
  }

  std::mutex mutex_;
};

// The byte that fills each block, by offset. The other blocks are zeroes.
using BlockValues = std::map<std::uint64_t, char>;

// The snapshot with `index` in `history`. Its name is vm@INDEX.
class MemorySnapshot final : public SnapshotSource {
 public:
  MemorySnapshot(const std::vector<BlockValues>& history, std::size_t index)
      : history_(history), index_(index) {
    for (std::size_t other_index = 0; other_index < history.size(); ++other_index) {
      proto::BackupManifest& description = descriptions_.emplace_back();
      description.set_name(fmt::format("vm@{}", other_index));
      description.set_snapshot_id(std::to_string(other_index));
      description.set_snapshot_time(fmt::format("{:04}", other_index));
      description.set_size_bytes(3 * kRegionBytes);
    }
  }

  // Tests may change the names and times.
  std::vector<proto::BackupManifest>& get_descriptions() { return descriptions_; }
  const proto::BackupManifest& get_description() const override { return descriptions_[index_]; }
  Result<std::vector<proto::BackupManifest>> list_volume_snapshots() override {
    return descriptions_;
  }

  Result<std::vector<VolumeExtent>> list_changes(const proto::BackupManifest* base) override {
    BlockValues differences =
        base != nullptr ? history_[std::stoul(base->snapshot_id())] : BlockValues();
    for (const auto& [offset, value] : history_[index_]) {
      if (differences[offset] == value) {
        differences.erase(offset);
      }
    }
    std::vector<VolumeExtent> changes;
    for (const auto& [offset, value] : differences) {
      changes.push_back({offset, kBlockSize, !history_[index_].contains(offset)});
    }
    return changes;
  }

  Result<Buffer> read_extents(const std::vector<VolumeExtent>& extents) override {
    std::string data;
    for (const VolumeExtent& extent : extents) {
      data.append(extent.size_bytes, history_[index_].at(extent.offset_bytes));
    }
    return Buffer::copy_from(std::as_bytes(std::span(data)));
  }

 private:
  const std::vector<BlockValues>& history_;
  std::size_t index_;
  std::vector<proto::BackupManifest> descriptions_;
};

inline void ignore_progress(std::uint64_t /*done_bytes*/, std::uint64_t /*total_bytes*/) {}

inline Result<BlockValues> read_block_values(const Repository& repository,
                                             const std::string& name) {
  const Result<BackupEntry> entry = repository.find_backup(name);
  RETURN_IF_ERROR(entry);
  const auto manifest =
      repository.read_message<proto::BackupManifest>(entry->make_key(kCompleteDirectory));
  RETURN_IF_ERROR(manifest);
  std::mutex mutex;
  BlockValues values;
  const auto write_extents = [&](const std::vector<DataExtent>& extents) {
    const std::lock_guard lock(mutex);
    for (const DataExtent& extent : extents) {
      CHECK(extent.offset_bytes + extent.data.size() <= manifest->size_bytes());
      CHECK(values.emplace(extent.offset_bytes, extent.data.back()).second);
    }
    return Status();
  };
  RETURN_IF_ERROR(
      read_backup(repository, *manifest,
                  {write_extents, 0, [](std::uint64_t) { return Status(); }, ignore_progress}));
  return values;
}

}  // namespace twinblk::backup
