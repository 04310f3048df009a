#include "backup/backup_creation.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <optional>

#include "backup/backup_deletion.h"
#include "backup/task_pool.h"

namespace twinblk::backup {
namespace {

using Manifest = proto::BackupManifest;

// Returns whether the backup exists. Fails if its name belongs to another snapshot.
Result<bool> check_name(const Repository& repository, const Manifest& manifest) {
  auto entries = repository.list_complete_entries(manifest.name());
  RETURN_IF_ERROR(entries);
  const bool is_present = std::erase(*entries, repository.make_entry(manifest)) != 0;
  if (!entries->empty()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "the repository has a backup of another snapshot that was named {}; delete "
                      "that backup, or use another snapshot name",
                      manifest.name());
  }
  return is_present;
}

class BackupWriter {
 public:
  BackupWriter(const Repository& repository, SnapshotSource& source,
               const ProgressCallback& report_progress)
      : repository_(repository),
        source_(source),
        report_progress_(report_progress),
        report_{.manifest = source.get_description()},
        entry_(repository.make_entry(report_.manifest)) {}

  Result<CreationReport> write_backup(bool is_full) {
    RETURN_IF_ERROR(
        repository_.write_message(entry_.make_key(kIncompleteDirectory), report_.manifest));
    Result<GroupInventory> inventory = read_inventory(repository_, entry_);
    RETURN_IF_ERROR(inventory);
    inventory_ = *std::move(inventory);
    if (is_full) {
      // It replaces a damaged backup, whose objects other backups may have kept.
      inventory_.stored_ids.clear();
    } else {
      RETURN_IF_ERROR(find_parent());
    }
    RETURN_IF_ERROR(load_changes());
    for (const auto& [region_index, region] : regions_) {
      RETURN_IF_ERROR(write_region(region_index, region));
    }
    RETURN_IF_ERROR(pool_.wait_for_tasks());
    RETURN_IF_ERROR(publish_manifest());
    report_.read_bytes = read_bytes_;
    report_.stored_bytes = stored_bytes_;
    return report_;
  }

 private:
  struct Region {
    std::string parent_index_id;
    std::vector<VolumeExtent> changes;
    std::uint64_t changed_bytes = 0;  // Without zeroes.
  };

  // It prefers the latest earlier snapshot, and then the first later one.
  Status find_parent() {
    auto snapshots = source_.list_volume_snapshots();
    RETURN_IF_ERROR(snapshots);
    const auto entries = repository_.list_complete_entries();
    RETURN_IF_ERROR(entries);
    std::map<std::string, const BackupEntry*> entries_by_snapshot;
    for (const BackupEntry& entry : *entries) {
      if (entry.group == entry_.group) {
        entries_by_snapshot[entry.snapshot_id] = &entry;
      }
    }
    std::ranges::sort(*snapshots, {}, &Manifest::snapshot_time);
    std::reverse(snapshots->begin(),
                 std::ranges::upper_bound(*snapshots, report_.manifest.snapshot_time(), {},
                                          &Manifest::snapshot_time));
    for (const Manifest& snapshot : *snapshots) {
      const auto entry = entries_by_snapshot.find(repository_.make_entry(snapshot).snapshot_id);
      if (entry == entries_by_snapshot.end() ||
          snapshot.size_bytes() > report_.manifest.size_bytes()) {
        continue;
      }
      const auto parent =
          repository_.read_message<Manifest>(entry->second->make_key(kCompleteDirectory));
      if (parent.get_status().get_code() == ErrorCode::kNotFound) {
        continue;
      }
      RETURN_IF_ERROR(describe_parent_error(parent.get_status()));
      for (const Manifest::Region& region : parent->regions()) {
        regions_[region.index()].parent_index_id = region.object_id();
      }
      base_ = snapshot;
      report_.parent_name = parent->name();
      break;
    }
    return {};
  }

  static Status describe_parent_error(const Status& status) {
    return status.is_ok()
               ? status
               : make_error(status.get_code(),
                            "{}; --full makes a backup that needs no earlier one", status);
  }

  Status load_changes() {
    const auto changes = source_.list_changes(base_ ? &*base_ : nullptr);
    RETURN_IF_ERROR(changes);
    for (const VolumeExtent& change : *changes) {
      for (std::uint64_t offset = change.offset_bytes; offset < change.get_end();) {
        const std::uint64_t size_bytes =
            std::min(change.get_end() - offset, kRegionBytes - offset % kRegionBytes);
        Region& region = regions_[offset / kRegionBytes];
        region.changes.push_back({offset % kRegionBytes, size_bytes, change.is_zero});
        region.changed_bytes += change.is_zero ? 0 : size_bytes;
        offset += size_bytes;
      }
      total_bytes_ += change.is_zero ? 0 : change.size_bytes;
    }
    return {};
  }

  // Equal descriptions denote equal contents, so an object that has the id need not be written.
  std::string choose_id(std::string description) const {
    while (
        inventory_.reserved_ids.contains(description = repository_.key.compute_id(description))) {
    }
    return description;
  }

  Status write_region(std::uint64_t region_index, const Region& region) {
    Result<proto::BackupIndex> parent = proto::BackupIndex();
    if (!region.parent_index_id.empty()) {
      parent = repository_.read_message<proto::BackupIndex>(
          entry_.make_data_key(region.parent_index_id));
      RETURN_IF_ERROR(describe_parent_error(parent.get_status()));
    }
    proto::BackupIndex index = apply_changes(
        *parent, region.changes, std::bind_front(&GroupInventory::is_usable, &inventory_));
    std::vector<proto::BackupIndex::Pack> missing_packs;
    std::uint64_t missing_bytes = 0;
    for (proto::BackupIndex::Pack& pack : *index.mutable_packs()) {
      if (pack.object_id().empty()) {
        pack.set_object_id(choose_id(fmt::format("pack {} {} {}", entry_.snapshot_id, region_index,
                                                 pack.SerializeAsString())));
      }
      if (!inventory_.is_usable(pack.object_id())) {
        missing_packs.push_back(pack);
        missing_bytes += pack.size_bytes();
      }
      used_ids_.push_back(pack.object_id());
      report_.manifest.set_data_bytes(report_.manifest.data_bytes() + get_live_bytes(pack));
    }
    total_bytes_ += missing_bytes - region.changed_bytes;
    for (const proto::BackupIndex::Pack& pack : missing_packs) {
      RETURN_IF_ERROR(pool_.submit_task([=, this] { return write_pack(region_index, pack); }));
    }
    if (index.packs().empty()) {
      return {};
    }
    const std::string id = choose_id("index " + index.SerializeAsString());
    used_ids_.push_back(id);
    Manifest::Region& reference = *report_.manifest.add_regions();
    reference.set_index(region_index);
    reference.set_object_id(id);
    if (inventory_.is_usable(id)) {
      return {};
    }
    return pool_.submit_task([this, id, index = std::move(index)] {
      return repository_.write_message(entry_.make_data_key(id), index);
    });
  }

  Status write_pack(std::uint64_t region_index, const proto::BackupIndex::Pack& pack) {
    std::vector<VolumeExtent> extents;
    for (const proto::BackupIndex::Extent& extent : pack.extents()) {
      extents.push_back(
          {region_index * kRegionBytes + extent.region_offset(), extent.size_bytes()});
    }
    const Result<Buffer> data = source_.read_extents(extents);
    RETURN_IF_ERROR(data);
    const std::string key = entry_.make_data_key(pack.object_id());
    const std::string object = repository_.key.encode_object(
        key, {reinterpret_cast<const char*>(data->get_bytes().data()), data->get_size()});
    RETURN_IF_ERROR(repository_.store.write_object(key, object, ExistingFile::kReplace));
    stored_bytes_ += object.size();
    report_progress_(read_bytes_ += pack.size_bytes(), total_bytes_);
    return {};
  }

  // Only a deletion of this incomplete backup lets its objects disappear.
  Status check_concurrent_commands() const {
    const Result<GroupInventory> inventory = read_inventory(repository_, entry_);
    RETURN_IF_ERROR(inventory);
    for (const std::string& id : used_ids_) {
      if (!inventory->is_usable(id)) {
        return make_error(ErrorCode::kConflict,
                          "a concurrent deletion affects object {}; repeat the command",
                          entry_.make_data_key(id));
      }
    }
    return check_name(repository_, report_.manifest).get_status();
  }

  Status publish_manifest() const {
    RETURN_IF_ERROR(check_concurrent_commands());
    const std::string key = entry_.make_key(kCompleteDirectory);
    const std::string cancellation_key = entry_.make_key(kCancelledDirectory);
    const Status cancellation = repository_.store.read_object(cancellation_key).get_status();
    if (cancellation.get_code() != ErrorCode::kNotFound) {
      RETURN_IF_ERROR(cancellation);
    }
    Status status = repository_.write_message(
        key, report_.manifest, cancellation.is_ok() ? ExistingFile::kReplace : ExistingFile::kKeep);
    if (status.get_code() == ErrorCode::kAlreadyExists) {
      // It is from a retried request, or from a concurrent command for the same snapshot.
      const Result<std::string> stored = repository_.read_contents(key);
      if (!stored.is_ok() || *stored != report_.manifest.SerializeAsString()) {
        return stored.get_status();
      }
    } else {
      RETURN_IF_ERROR(status);
    }
    status = check_concurrent_commands();
    if (status.get_code() == ErrorCode::kConflict ||
        status.get_code() == ErrorCode::kAlreadyExists) {
      RETURN_IF_ERROR(repository_.store.delete_object(key));
    }
    RETURN_IF_ERROR(status);
    return repository_.store.delete_object(cancellation_key);
  }

  const Repository& repository_;
  SnapshotSource& source_;
  const ProgressCallback& report_progress_;
  CreationReport report_;
  const BackupEntry entry_;
  GroupInventory inventory_;
  std::optional<Manifest> base_;
  std::map<std::uint64_t, Region> regions_;  // By index.
  std::vector<std::string> used_ids_;
  std::atomic<std::uint64_t> total_bytes_ = 0;
  std::atomic<std::uint64_t> read_bytes_ = 0;
  std::atomic<std::uint64_t> stored_bytes_ = 0;
  TaskPool pool_;
};

}  // namespace

Result<CreationReport> create_backup(const Repository& repository, SnapshotSource& source,
                                     bool is_full, const ProgressCallback& report_progress) {
  const Result<bool> is_present = check_name(repository, source.get_description());
  RETURN_IF_ERROR(is_present);
  const BackupEntry entry = repository.make_entry(source.get_description());
  Result<CreationReport> report = CreationReport{.was_present = true};
  if (*is_present) {
    const auto manifest = repository.read_message<Manifest>(entry.make_key(kCompleteDirectory));
    RETURN_IF_ERROR(manifest);
    report->manifest = *manifest;
  } else {
    report = BackupWriter(repository, source, report_progress).write_backup(is_full);
    RETURN_IF_ERROR(report);
  }
  RETURN_IF_ERROR(repository.store.delete_object(entry.make_key(kIncompleteDirectory)));
  report->collection_error = collect_garbage(repository, entry).get_status();
  return report;
}

}  // namespace twinblk::backup
