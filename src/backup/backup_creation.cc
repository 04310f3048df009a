#include "backup/backup_creation.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <optional>
#include <random>
#include <ranges>

#include "backup/backup_deletion.h"
#include "backup/group_roster.h"
#include "backup/index_reader.h"
#include "backup/object_verifier.h"
#include "backup/orphaned_indexes.h"
#include "backup/task_pool.h"

namespace twinblk::backup {
namespace {

using Manifest = proto::BackupManifest;

// The complete or the incomplete entries with the name of `entry`. The cost does not depend on the
// repository's other backups. The roster takes the place of the listing's sentinel.
Result<std::vector<BackupEntry>> list_named_entries(const Repository& repository,
                                                    const BackupEntry& entry, bool is_complete) {
  const EntryFilter filter{.name_id = entry.name_id, .uses_prefix = true};
  if (!is_complete) {
    return repository.select_entries(kIncompleteDirectory, filter);
  }
  auto entries = repository.select_complete_entries(filter);
  RETURN_IF_ERROR(entries);
  const Result<std::set<BackupEntry>> roster = read_roster(repository, entry.group);
  RETURN_IF_ERROR(roster);
  for (const BackupEntry& member : *roster) {
    if (member.name_id == entry.name_id && std::ranges::count(*entries, member) == 0) {
      const Result<bool> is_omitted = repository.is_complete(member);
      RETURN_IF_ERROR(is_omitted);
      if (*is_omitted) {
        entries->push_back(member);
      }
    }
  }
  return entries;
}

// Returns the backups in `directory` that have the name, by instance. Fails if one is of another
// snapshot.
Result<std::vector<StoredBackup>> find_instances(const Repository& repository,
                                                 const Manifest& description,
                                                 const char* directory) {
  const bool is_complete = std::string_view(directory) == kCompleteDirectory;
  const BackupEntry own_entry = repository.make_entry(description);
  const auto entries = list_named_entries(repository, own_entry, is_complete);
  RETURN_IF_ERROR(entries);
  const std::string snapshot_part = own_entry.get_snapshot_part();
  for (const BackupEntry& entry : *entries) {
    if (entry.get_snapshot_part() != snapshot_part) {
      return make_error(ErrorCode::kAlreadyExists,
                        "the repository has {0} backup of another snapshot that was named {1}; run "
                        "`twinblk backup delete {1} --id {2}`, or use another snapshot name",
                        is_complete ? "a" : "an incomplete", description.name(), entry.snapshot_id);
    }
  }
  return repository.read_backups(directory, *entries);
}

// Reads all of their objects. Returns false if one is missing or damaged.
Result<bool> has_all_objects(ObjectVerifier& verifier, const std::vector<StoredBackup>& backups) {
  RETURN_IF_ERROR(verifier.load_records());
  Status status;
  for (auto backup = backups.begin(); backup != backups.end() && status.is_ok(); ++backup) {
    status = backup->manifest.is_ok()
                 ? verifier.verify_backup(*backup->manifest, TrustedEvidence::kNone)
                 : backup->manifest.get_status();
  }
  if (!is_damage(status)) {
    RETURN_IF_ERROR(status);
  }
  RETURN_IF_ERROR(verifier.save_records());
  return status.is_ok();
}

// Another request for the manifest or the confirmation may take effect after this command. A
// deletion that finds the marker therefore leaves a cancellation.
Status write_retry_marker(const Repository& repository, const BackupEntry& entry) {
  return repository.write_message(entry.make_key(kRetriedDirectory), proto::BackupDeletion());
}

// Its high bits count the instances, and the others are random.
std::uint64_t generate_next_instance(std::uint64_t highest_instance) {
  constexpr int kRandomBitCount = 44;
  std::random_device random;
  return ((highest_instance >> kRandomBitCount) + 1) << kRandomBitCount |
         std::uniform_int_distribution<std::uint64_t>(0, (1ULL << kRandomBitCount) - 1)(random);
}

class BackupWriter {
 public:
  // `description` has the instance.
  BackupWriter(const Repository& repository, SnapshotSource& source, const Manifest& description,
               const ProgressCallback& report_progress)
      : repository_(repository),
        source_(source),
        report_progress_(report_progress),
        report_{.manifest = description},
        entry_(repository.make_entry(report_.manifest)),
        verifier_(repository, entry_.group) {}

  Result<CreationReport> write_backup(bool is_resumed) {
    RETURN_IF_ERROR(
        repository_.write_message(entry_.make_key(kIncompleteDirectory), report_.manifest));
    if (is_resumed) {
      RETURN_IF_ERROR(write_retry_marker(repository_, entry_));
    }
    // Release 4020294 began it, and the marker makes the collection remove its unused packs.
    if (is_resumed && report_.manifest.instance() == 0) {
      RETURN_IF_ERROR(repository_.write_message(entry_.make_key(kDeletedDirectory),
                                                make_deletion_marker(repository_, entry_)));
    }
    RETURN_IF_ERROR(add_to_roster(repository_, entry_));
    RETURN_IF_ERROR(load_inventory());
    if (!report_.manifest.is_full()) {
      RETURN_IF_ERROR(find_parent());
    }
    RETURN_IF_ERROR(load_changes());
    for (const auto& [region_index, region] : regions_) {
      RETURN_IF_ERROR(write_region(region_index, region));
    }
    RETURN_IF_ERROR(pool_.wait_for_tasks());
    RETURN_IF_ERROR(publish_manifest());
    RETURN_IF_ERROR(verifier_.save_records());
    report_.read_bytes = read_bytes_;
    report_.stored_bytes = stored_bytes_;
    report_.checked_bytes = verifier_.get_read_bytes();
    return report_;
  }

 private:
  struct Region {
    std::string parent_index_id;
    std::vector<VolumeExtent> changes;
    std::uint64_t changed_bytes = 0;  // Without zeroes.
  };

  Status load_inventory() {
    Result<std::set<std::string>> reserved_ids = read_reserved_ids(repository_, entry_);
    RETURN_IF_ERROR(reserved_ids);
    inventory_.reserved_ids = *std::move(reserved_ids);
    RETURN_IF_ERROR(verifier_.load_records());
    for (const auto& [id, fingerprint] : verifier_.get_listing()) {
      inventory_.stored_ids.insert(id);
    }
    return {};
  }

  // It prefers the latest earlier snapshot, and then the first later one.
  Status find_parent() {
    auto snapshots = source_.list_volume_snapshots();
    RETURN_IF_ERROR(snapshots);
    const auto entries = list_backup_candidates(repository_, entry_.group);
    RETURN_IF_ERROR(entries);
    std::ranges::sort(*snapshots, {}, &Manifest::snapshot_time);
    std::reverse(snapshots->begin(),
                 std::ranges::upper_bound(*snapshots, report_.manifest.snapshot_time(), {},
                                          &Manifest::snapshot_time));
    for (const Manifest& snapshot : *snapshots) {
      const std::string snapshot_part = repository_.make_entry(snapshot).get_snapshot_part();
      // The highest instance comes first.
      for (const BackupEntry& entry : std::views::reverse(*entries)) {
        if (!base_ && entry != entry_ && entry.get_snapshot_part() == snapshot_part &&
            snapshot.size_bytes() <= report_.manifest.size_bytes()) {
          RETURN_IF_ERROR(try_parent(snapshot, entry));
        }
      }
    }
    return {};
  }

  // Sets base_ unless the backup is missing or damaged.
  Status try_parent(const Manifest& snapshot, const BackupEntry& entry) {
    auto parent = repository_.read_manifest(entry);
    if (is_damage(parent.get_status())) {
      return {};
    }
    RETURN_IF_ERROR(parent);
    const Result<bool> has_indexes = has_intact_indexes(*parent);
    if (!has_indexes.is_ok() || !*has_indexes) {
      return has_indexes.get_status();
    }
    for (const Manifest::Region& region : parent->regions()) {
      regions_[region.index()].parent_index_id = region.object_id();
    }
    base_ = snapshot;
    parent_ = *std::move(parent);
    report_.parent_name = parent_.name();
    return {};
  }

  Result<bool> has_intact_indexes(const Manifest& manifest) const {
    IndexReader indexes(repository_, entry_, manifest);
    for (int count = 0; count < manifest.regions_size(); ++count) {
      const Status status = indexes.read_next_index().get_status();
      if (is_damage(status)) {
        return false;
      }
      RETURN_IF_ERROR(status);
    }
    return true;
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
  // Each has the instance, so no request for a deleted backup names an object of this one.
  std::string choose_id(std::string description) const {
    while (
        inventory_.reserved_ids.contains(description = repository_.key.compute_id(description))) {
    }
    return description;
  }

  // Checks the stored objects among `ids` that this command has not checked yet, and makes the
  // damaged ones unusable. Returns false if there was one.
  Result<bool> verify_reused_objects(std::vector<std::string> ids) {
    std::erase_if(ids, [this](const std::string& id) {
      return !inventory_.is_usable(id) || !verified_ids_.insert(id).second;
    });
    const auto errors = verifier_.find_damaged_objects(ids, TrustedEvidence::kReadOrWrite);
    RETURN_IF_ERROR(errors);
    for (const auto& [id, error] : *errors) {
      inventory_.stored_ids.erase(id);
    }
    return errors->empty();
  }

  // Each pack of the result has an id, and is either intact or not usable.
  Result<proto::BackupIndex> make_index(std::uint64_t region_index, const Region& region,
                                        const proto::BackupIndex& parent) {
    while (true) {
      proto::BackupIndex index = apply_changes(
          parent, region.changes, std::bind_front(&GroupInventory::is_usable, &inventory_));
      std::vector<std::string> ids;
      for (proto::BackupIndex::Pack& pack : *index.mutable_packs()) {
        if (pack.object_id().empty()) {
          pack.set_object_id(choose_id(fmt::format("pack {} {} {}", entry_.snapshot_id,
                                                   region_index, pack.SerializeAsString())));
        }
        ids.push_back(pack.object_id());
      }
      const Result<bool> is_intact = verify_reused_objects(std::move(ids));
      RETURN_IF_ERROR(is_intact);
      if (*is_intact) {
        return index;
      }
    }
  }

  Status write_region(std::uint64_t region_index, const Region& region) {
    Result<proto::BackupIndex> parent = proto::BackupIndex();
    if (!region.parent_index_id.empty()) {
      parent = parent_indexes_.read_next_index();
      RETURN_IF_ERROR(parent);
    }
    Result<proto::BackupIndex> new_index = make_index(region_index, region, *parent);
    RETURN_IF_ERROR(new_index);
    proto::BackupIndex& index = *new_index;
    std::vector<proto::BackupIndex::Pack> missing_packs;
    std::uint64_t missing_bytes = 0;
    for (const proto::BackupIndex::Pack& pack : index.packs()) {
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
    const std::string contents = index.SerializeAsString();
    const std::string id =
        contents == parent->SerializeAsString() && inventory_.is_usable(region.parent_index_id)
            ? region.parent_index_id
            : choose_id(fmt::format("index {} {}", entry_.snapshot_id, contents));
    used_ids_.push_back(id);
    Manifest::Region& reference = *report_.manifest.add_regions();
    reference.set_index(region_index);
    reference.set_object_id(id);
    if (id != region.parent_index_id) {
      RETURN_IF_ERROR(verify_reused_objects({id}));
    }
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
    const auto fingerprint = repository_.store.write_object(key, object, ExistingFile::kReplace);
    RETURN_IF_ERROR(fingerprint);
    verifier_.record_write(pack.object_id(), *fingerprint);
    stored_bytes_ += object.size();
    report_progress_(read_bytes_ += pack.size_bytes(), total_bytes_);
    return {};
  }

  // Only a deletion of this incomplete backup lets its objects disappear.
  Status check_concurrent_commands() const {
    const Result<bool> is_cancelled = repository_.is_cancelled(entry_);
    RETURN_IF_ERROR(is_cancelled);
    if (*is_cancelled) {
      return {ErrorCode::kConflict,
              "a concurrent command has deleted this incomplete backup; repeat the command"};
    }
    const Result<GroupInventory> inventory = read_inventory(repository_, entry_);
    RETURN_IF_ERROR(inventory);
    for (const std::string& id : used_ids_) {
      if (!inventory->is_usable(id)) {
        return make_error(ErrorCode::kConflict,
                          "a concurrent deletion affects object {}; repeat the command",
                          entry_.make_data_key(id));
      }
    }
    return find_instances(repository_, report_.manifest, kCompleteDirectory).get_status();
  }

  Status publish_manifest() const {
    RETURN_IF_ERROR(check_concurrent_commands());
    const std::string key = entry_.make_key(kCompleteDirectory);
    const std::uint64_t unanswered_count = repository_.store.count_unanswered_writes();
    const Status write = repository_.write_message(key, report_.manifest, ExistingFile::kKeep);
    // An existing one is from a retried request, or from a concurrent command that may have
    // confirmed it.
    if (write.get_code() != ErrorCode::kAlreadyExists) {
      RETURN_IF_ERROR(write);
    }
    if (repository_.store.count_unanswered_writes() != unanswered_count) {
      RETURN_IF_ERROR(write_retry_marker(repository_, entry_));
    }
    const Status status = check_concurrent_commands();
    if (write.is_ok() && (status.get_code() == ErrorCode::kConflict ||
                          status.get_code() == ErrorCode::kAlreadyExists)) {
      RETURN_IF_ERROR(repository_.store.delete_object(key));
    }
    RETURN_IF_ERROR(status);
    // A concurrent update may have lost the entry.
    return add_to_roster(repository_, entry_);
  }

  const Repository& repository_;
  SnapshotSource& source_;
  const ProgressCallback& report_progress_;
  CreationReport report_;
  const BackupEntry entry_;
  ObjectVerifier verifier_;
  GroupInventory inventory_;
  std::optional<Manifest> base_;  // The parent's snapshot, under its current name.
  Manifest parent_;
  IndexReader parent_indexes_{repository_, entry_, parent_};
  std::map<std::uint64_t, Region> regions_;  // By index.
  std::vector<std::string> used_ids_;
  std::set<std::string> verified_ids_;
  std::atomic<std::uint64_t> total_bytes_ = 0;
  std::atomic<std::uint64_t> read_bytes_ = 0;
  std::atomic<std::uint64_t> stored_bytes_ = 0;
  TaskPool pool_;
};

// The backups of one snapshot, by instance.
struct Instances {
  std::vector<StoredBackup> complete;
  std::vector<StoredBackup> incomplete;

  static Result<Instances> find_all(const Repository& repository, const Manifest& description) {
    auto incomplete = find_instances(repository, description, kIncompleteDirectory);
    RETURN_IF_ERROR(incomplete);
    auto complete = find_instances(repository, description, kCompleteDirectory);
    RETURN_IF_ERROR(complete);
    return Instances{*std::move(complete), *std::move(incomplete)};
  }

  std::uint64_t get_highest_instance() const {
    return std::max(complete.empty() ? 0 : complete.back().get_instance(),
                    incomplete.empty() ? 0 : incomplete.back().get_instance());
  }
};

// Returns the description of the interrupted creation that this one continues, if there is one.
Result<std::optional<Manifest>> find_interrupted_creation(const Repository& repository,
                                                          const Instances& instances,
                                                          bool is_full) {
  std::optional<Manifest> description;
  if (instances.incomplete.empty()) {
    return description;
  }
  const StoredBackup& latest = instances.incomplete.back();
  const Result<bool> is_cancelled = repository.is_cancelled(latest.entry);
  RETURN_IF_ERROR(is_cancelled);
  if (latest.manifest.is_ok() && !*is_cancelled && (latest.manifest->is_full() || !is_full) &&
      (instances.complete.empty() ||
       latest.get_instance() > instances.complete.back().get_instance())) {
    description = *latest.manifest;
  }
  return description;
}

Result<CreationReport> find_or_write_backup(const Repository& repository, SnapshotSource& source,
                                            bool is_full, const ProgressCallback& report_progress) {
  const Result<Instances> instances = Instances::find_all(repository, source.get_description());
  RETURN_IF_ERROR(instances);
  if (!is_full && !instances->complete.empty()) {
    // An interrupted replacement leaves a damaged lower instance, which only a writer may delete.
    ObjectVerifier verifier(repository, instances->complete.front().entry.group);
    const Result<bool> is_whole = has_all_objects(verifier, instances->complete);
    RETURN_IF_ERROR(is_whole);
    if (*is_whole) {
      return CreationReport{.manifest = *instances->complete.back().manifest,
                            .was_present = true,
                            .checked_bytes = verifier.get_read_bytes()};
    }
    is_full = true;
  }
  const auto interrupted = find_interrupted_creation(repository, *instances, is_full);
  RETURN_IF_ERROR(interrupted);
  Manifest description = interrupted->value_or(source.get_description());
  if (!*interrupted) {
    description.set_instance(generate_next_instance(instances->get_highest_instance()));
    description.set_is_full(is_full);
  }
  return BackupWriter(repository, source, description, report_progress)
      .write_backup(interrupted->has_value());
}

// Deletes the lower instances of the complete backup `manifest`, and collects the group's garbage.
Status remove_replaced_backups(const Repository& repository, const Manifest& manifest) {
  const BackupEntry entry = repository.make_entry(manifest);
  const Result<Instances> instances = Instances::find_all(repository, manifest);
  RETURN_IF_ERROR(instances);
  std::vector<BackupEntry> replaced;
  for (const auto* backups : {&instances->complete, &instances->incomplete}) {
    for (const StoredBackup& backup : *backups) {
      if (backup.get_instance() < manifest.instance() && backup.entry != entry) {
        replaced.push_back(backup.entry);
      }
    }
  }
  return (replaced.empty() ? collect_garbage(repository, entry)
                           : delete_entries(repository, replaced))
      .get_status();
}

// From here on, a missing manifest is damage.
Status confirm_backup(const Repository& repository, const BackupEntry& entry) {
  const std::string key = entry.make_key(kConfirmedDirectory);
  const std::uint64_t unanswered_count = repository.store.count_unanswered_writes();
  RETURN_IF_ERROR(repository.write_message(key, proto::BackupDeletion()));
  if (repository.store.count_unanswered_writes() != unanswered_count) {
    RETURN_IF_ERROR(write_retry_marker(repository, entry));
  }
  // A concurrent deletion may have ended.
  const Result<bool> has_manifest = repository.has_object(entry.make_key(kCompleteDirectory));
  RETURN_IF_ERROR(has_manifest);
  return *has_manifest ? Status() : repository.store.delete_object(key);
}

// Release 4020294 confirmed no backup.
Status confirm_earlier_backups(const Repository& repository) {
  if (repository.shared_listings != nullptr && repository.shared_listings->has_confirmed_backups) {
    return {};
  }
  const auto entries = repository.select_complete_entries({.may_be_stale = true});
  RETURN_IF_ERROR(entries);
  const auto confirmed_entries =
      repository.select_entries(kConfirmedDirectory, {.may_be_stale = true});
  RETURN_IF_ERROR(confirmed_entries);
  const std::set<BackupEntry> confirmed(confirmed_entries->begin(), confirmed_entries->end());
  TaskPool pool;
  for (const BackupEntry& entry : *entries) {
    if (!confirmed.contains(entry)) {
      RETURN_IF_ERROR(pool.submit_task([&]() -> Status {
        // A creation may withdraw its manifest until it removes this object.
        Result<bool> exists = repository.has_object(entry.make_key(kIncompleteDirectory));
        if (!exists.is_ok() || *exists) {
          return exists.get_status();
        }
        exists = repository.has_object(entry.make_key(kCompleteDirectory));
        return exists.is_ok() && *exists ? confirm_backup(repository, entry) : exists.get_status();
      }));
    }
  }
  RETURN_IF_ERROR(pool.wait_for_tasks());
  if (repository.shared_listings != nullptr) {
    repository.shared_listings->has_confirmed_backups = true;
  }
  return {};
}

// Whoever left the incomplete entry may have a request for the manifest in flight.
Status finish_creation(const Repository& repository, const CreationReport& report) {
  const BackupEntry entry = repository.make_entry(report.manifest);
  const std::string key = entry.make_key(kIncompleteDirectory);
  if (report.was_present) {
    const Result<bool> exists = repository.has_object(key);
    if (!exists.is_ok() || !*exists) {
      return exists.get_status();
    }
    RETURN_IF_ERROR(write_retry_marker(repository, entry));
  }
  RETURN_IF_ERROR(confirm_backup(repository, entry));
  return repository.store.delete_object(key);
}

}  // namespace

Result<CreationReport> create_backup(const Repository& repository, SnapshotSource& source,
                                     bool is_full, const ProgressCallback& report_progress) {
  Result<CreationReport> report =
      find_or_write_backup(repository, source, is_full, report_progress);
  // A concurrent creation with a higher instance cancels this one once it is complete.
  if (report.get_status().get_code() == ErrorCode::kConflict && !is_full) {
    const auto complete = find_instances(repository, source.get_description(), kCompleteDirectory);
    if (complete.is_ok() && !complete->empty()) {
      report = find_or_write_backup(repository, source, is_full, report_progress);
    }
  }
  RETURN_IF_ERROR(report);
  RETURN_IF_ERROR(finish_creation(repository, *report));
  RETURN_IF_ERROR(confirm_earlier_backups(repository));
  // The writer of a manifest that was present may still withdraw it.
  report->collection_error =
      report->was_present
          ? collect_garbage(repository, repository.make_entry(report->manifest)).get_status()
          : remove_replaced_backups(repository, report->manifest);
  return report;
}

}  // namespace twinblk::backup
