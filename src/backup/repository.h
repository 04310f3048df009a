#pragma once

// The objects of a repository. docs/reference/formats/backup-repository.md has the layout, and the
// protocol between concurrent commands.

#include <string>
#include <vector>

#include "backup/region_index.h"
#include "backup/repository_key.h"
#include "backup/store/object_store.h"

namespace twinblk::backup {

inline constexpr const char* kCompleteDirectory = "backups/";
inline constexpr const char* kIncompleteDirectory = "incomplete/";
inline constexpr const char* kCancelledDirectory = "cancelled/";
inline constexpr const char* kDeletedDirectory = "deleted/";

// A backup's name in those directories. Only backups with equal `group` share objects.
struct BackupEntry {
  std::string name_id;
  std::string group;
  std::string snapshot_id;

  bool operator==(const BackupEntry&) const = default;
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

// Thread-safe. The store outlives it.
class Repository {
 public:
  Repository(ObjectStore& object_store, RepositoryKey repository_key)
      : store(object_store), key(std::move(repository_key)) {}

  static Result<Repository> open_repository(ObjectStore& store, std::string_view password,
                                            bool may_create);

  // It uses the name, the volume_id and the snapshot's id and time.
  BackupEntry make_entry(const proto::BackupManifest& manifest) const;
  // A non-empty `name` selects the entries of that VOLUME@SNAPSHOT.
  Result<std::vector<BackupEntry>> list_entries(const char* directory,
                                                std::string_view name = "") const;
  // Omits the manifests that a creation wrote after its deletion, and has not checked since.
  Result<std::vector<BackupEntry>> list_complete_entries(std::string_view name = "") const;
  // Fails unless exactly one complete backup has `name`.
  Result<BackupEntry> find_backup(std::string_view name) const;

  // Fails with kNotFound or kCorruption, and names the object.
  Result<std::string> read_contents(const std::string& object_key) const;
  template <typename Message>
  Result<Message> read_message(const std::string& object_key) const {
    const Result<std::string> contents = read_contents(object_key);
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
};

}  // namespace twinblk::backup
