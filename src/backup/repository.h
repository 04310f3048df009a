#pragma once

// The objects of a repository. docs/reference/formats/backup-repository.md has the layout, and the
// protocol between concurrent commands.

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "backup/region_index.h"
#include "backup/repository_key.h"
#include "backup/shared_listings.h"
#include "backup/store/object_store.h"
#include "base/schedule.h"

namespace twinblk::backup {

inline constexpr const char* kCompleteDirectory = "backups/";
inline constexpr const char* kConfirmedDirectory = "confirmed/";
inline constexpr const char* kIncompleteDirectory = "incomplete/";
inline constexpr const char* kCancelledDirectory = "cancelled/";
inline constexpr const char* kDeletedDirectory = "deleted/";
inline constexpr const char* kRetriedDirectory = "retried/";
inline constexpr const char* kRosterDirectory = "rosters/";
inline constexpr const char* kVerifiedDirectory = "verified/";

// True for the error of an object that is missing or cannot be authenticated.
inline bool is_damage(const Status& status) {
  return status.get_code() == ErrorCode::kCorruption || status.get_code() == ErrorCode::kNotFound;
}

// A backup's name in those directories. Only backups with equal `group` share objects.
struct BackupEntry {
  std::string name_id;
  std::string group;
  // One half denotes the snapshot and the other the instance, so no later backup has the same keys.
  std::string snapshot_id;

  // The inverse of make_key("").
  static std::optional<BackupEntry> parse_name(std::string_view object_name);

  auto operator<=>(const BackupEntry&) const = default;
  // It is equal for all backups of one snapshot.
  std::string get_snapshot_part() const { return snapshot_id.substr(0, kIdLength / 2); }
  std::string make_key(std::string_view directory) const {
    return fmt::format("{}{}-{}-{}", directory, name_id, group, snapshot_id);
  }
  // An empty `id` gives the directory.
  std::string make_data_key(std::string_view id) const {
    return fmt::format("data/{}/{}", group, id);
  }
  std::string make_deletion_key(std::string_view id) const {
    return fmt::format("deletions/{}/{}", group, id);
  }
};

// A backup, and what its object in kCompleteDirectory or kIncompleteDirectory holds.
struct StoredBackup {
  BackupEntry entry;
  Result<proto::BackupManifest> manifest;  // Its error is kCorruption.

  std::uint64_t get_instance() const { return manifest.is_ok() ? manifest->instance() : 0; }
};

// An empty field selects all.
struct EntryFilter {
  std::string name_id;
  std::string group;
  // The store lists only `name_id`. No sentinel then shows that the listing is complete.
  bool uses_prefix = false;
  // The result may be minutes old.
  bool may_be_stale = false;
};

// Thread-safe. The store outlives it.
class Repository {
 public:
  using ReadMethod = Result<std::string> (ObjectStore::*)(const std::string&);

  Repository(ObjectStore& object_store, RepositoryKey repository_key)
      : store(object_store), key(std::move(repository_key)) {}

  // With `is_for_creation`, it adds what the repository of an earlier release lacks.
  static Result<Repository> open_repository(ObjectStore& store, std::string_view password,
                                            bool may_create, bool is_for_creation = false);

  // It uses the name, the volume_id, the snapshot's id and time, and the instance.
  BackupEntry make_entry(const proto::BackupManifest& manifest) const;
  // A non-empty `name` selects the entries of that VOLUME@SNAPSHOT. Those of kCompleteDirectory
  // include the ones that have lost their manifest.
  Result<std::vector<BackupEntry>> list_entries(const char* directory,
                                                std::string_view name = "") const;
  // Omits the manifests that a creation wrote after its deletion.
  Result<std::vector<BackupEntry>> list_complete_entries(std::string_view name = "") const;
  // The same with a filter.
  Result<std::vector<BackupEntry>> select_entries(const char* directory,
                                                  const EntryFilter& filter) const;
  Result<std::vector<BackupEntry>> select_complete_entries(const EntryFilter& filter) const;
  // Removes the manifests that a creation wrote after its deletion.
  Status remove_cancelled_entries(std::vector<BackupEntry>& entries, EntryFilter filter) const;
  // Omits the entries that no longer exist. The result is sorted by instance.
  Result<std::vector<StoredBackup>> read_backups(const char* directory,
                                                 const std::vector<BackupEntry>& entries) const;
  // Returns the highest instance. Fails unless the complete backups with `name` are of exactly one
  // snapshot. A non-empty `id` selects the one with that BackupEntry::snapshot_id.
  Result<BackupEntry> find_backup(std::string_view name, std::string_view id = "") const;

  // These read the objects, and use no listing.
  Result<bool> has_object(const std::string& object_key) const;
  Result<bool> is_cancelled(const BackupEntry& entry) const;
  // True if the manifest is missing, although its creation has ended and no deletion has begun.
  Result<bool> has_lost_manifest(const BackupEntry& entry) const;
  // True also if its manifest is damaged or lost.
  Result<bool> is_complete(const BackupEntry& entry) const;
  // Fails with kCorruption if the manifest is damaged or lost, and with kNotFound if the backup
  // does not exist.
  Result<proto::BackupManifest> read_manifest(const BackupEntry& entry,
                                              const char* directory = kCompleteDirectory) const;

  // Fails with kNotFound or kCorruption, and names the object.
  Result<std::string> read_contents(const std::string& object_key,
                                    ReadMethod read = &ObjectStore::read_object) const;
  template <typename Message>
  Result<Message> read_message(const std::string& object_key,
                               ReadMethod read = &ObjectStore::read_object) const {
    const Result<std::string> contents = read_contents(object_key, read);
    RETURN_IF_ERROR(contents);
    Message message;
    if (!message.ParseFromString(*contents) || !is_valid_message(message)) {
      return make_damage_error(object_key, "is not a valid " + message.GetTypeName());
    }
    return message;
  }
  Status write_message(const std::string& object_key, const google::protobuf::MessageLite& message,
                       ExistingFile existing_object = ExistingFile::kReplace) const;

  ObjectStore& store;
  RepositoryKey key;
  std::shared_ptr<SharedListings> shared_listings;  // May be null.
  std::function<std::time_t()> get_unix_time = [] { return std::time(nullptr); };
};

}  // namespace twinblk::backup
