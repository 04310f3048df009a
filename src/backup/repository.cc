#include "backup/repository.h"

#include <algorithm>
#include <set>
#include <thread>

#include "base/backoff.h"

namespace twinblk::backup {
namespace {

// A listing of kCompleteDirectory that lacks this object is incomplete.
constexpr const char* kSentinelName = "sentinel";
constexpr int kMaxListingCount = 6;
constexpr Duration kMaxStaleListingAge = std::chrono::minutes(10);

Result<std::vector<std::string>> list_directory(const Repository& repository,
                                                const std::string& directory) {
  Backoff backoff(std::chrono::milliseconds(50), std::chrono::seconds(1));
  for (int listing_count = 1;; ++listing_count) {
    auto names = repository.store.list_objects(directory);
    if (!names.is_ok() || directory != kCompleteDirectory ||
        std::ranges::count(*names, kSentinelName) > 0) {
      return names;
    }
    const Result<bool> has_sentinel = repository.has_object(directory + kSentinelName);
    RETURN_IF_ERROR(has_sentinel);
    if (!*has_sentinel) {
      return names;
    }
    if (listing_count == kMaxListingCount) {
      return make_error(ErrorCode::kUnavailable,
                        "the server's listings of {} omit objects that exist; repeat the command "
                        "once it has recovered",
                        directory);
    }
    std::this_thread::sleep_for(backoff.take_delay());
  }
}

Status add_listed_entries(const Repository& repository, const std::string& directory,
                          const EntryFilter& filter, std::set<BackupEntry>& entries) {
  const std::string prefix = filter.uses_prefix ? filter.name_id : "";
  const auto list_names = [&]() -> Result<SharedListings::Names> {
    auto names = list_directory(repository, directory + prefix);
    RETURN_IF_ERROR(names);
    return std::make_shared<const std::vector<std::string>>(*std::move(names));
  };
  const auto names =
      repository.shared_listings == nullptr || filter.uses_prefix
          ? list_names()
          : repository.shared_listings->get_listing(
                directory, filter.may_be_stale ? kMaxStaleListingAge : Duration::zero(),
                list_names);
  RETURN_IF_ERROR(names);
  for (const std::string& name : **names) {
    // This search spares most names the parsing.
    if (name.find(filter.group) == std::string::npos) {
      continue;
    }
    if (const auto entry = BackupEntry::parse_name(prefix + name);
        entry && entry->name_id.starts_with(filter.name_id) &&
        entry->group.starts_with(filter.group)) {
      entries.insert(*entry);
    }
  }
  return {};
}

EntryFilter make_name_filter(const RepositoryKey& key, std::string_view name) {
  return {.name_id = name.empty() ? "" : key.compute_id(fmt::format("name {}", name))};
}

Status create_sentinel(const Repository& repository) {
  const std::string key = fmt::format("{}{}", kCompleteDirectory, kSentinelName);
  const Result<bool> exists = repository.has_object(key);
  return !exists.is_ok() || *exists ? exists.get_status()
                                    : repository.write_message(key, proto::BackupDeletion());
}

Status create_config(ObjectStore& store, std::string_view password, bool may_create) {
  const auto backups = store.list_objects(kCompleteDirectory);
  RETURN_IF_ERROR(backups);
  if (!backups->empty()) {
    // A new key would hide them. A concurrent command may have created both.
    return store.read_object("config").is_ok() ? Status()
                                               : make_damage_error("config", "is missing");
  }
  if (!may_create) {
    return make_error(ErrorCode::kNotFound,
                      "no repository exists there (object config is missing); check --repository");
  }
  const Result<std::string> config = RepositoryKey::create_config(password, kDefaultCostExponent);
  RETURN_IF_ERROR(config);
  const Status status = store.write_object("config", *config, ExistingFile::kKeep).get_status();
  return status.get_code() == ErrorCode::kAlreadyExists ? Status() : status;
}

}  // namespace

// The temporary files of a directory store have longer names.
std::optional<BackupEntry> BackupEntry::parse_name(std::string_view object_name) {
  if (object_name.size() != 3 * kIdLength + 2) {
    return std::nullopt;
  }
  return BackupEntry{std::string(object_name.substr(0, kIdLength)),
                     std::string(object_name.substr(kIdLength + 1, kIdLength)),
                     std::string(object_name.substr(2 * (kIdLength + 1)))};
}

Result<Repository> Repository::open_repository(ObjectStore& store, std::string_view password,
                                               bool may_create, bool is_for_creation) {
  Result<std::string> config = store.read_object("config");
  if (config.get_status().get_code() == ErrorCode::kNotFound) {
    RETURN_IF_ERROR(create_config(store, password, may_create));
    config = store.read_object("config");
  }
  RETURN_IF_ERROR(config);
  Result<RepositoryKey> key = RepositoryKey::parse_config(*config, password);
  RETURN_IF_ERROR(key);
  Repository repository(store, *std::move(key));
  if (is_for_creation) {
    RETURN_IF_ERROR(create_sentinel(repository));
  }
  return repository;
}

BackupEntry Repository::make_entry(const proto::BackupManifest& manifest) const {
  BackupEntry entry{key.compute_id("name " + manifest.name()),
                    key.compute_id(fmt::format("volume {}", manifest.volume_id())),
                    key.compute_id(fmt::format("snapshot {} {} {}", manifest.volume_id(),
                                               manifest.snapshot_id(), manifest.snapshot_time()))};
  if (manifest.instance() != 0) {
    entry.snapshot_id = fmt::format("{}{:016x}", entry.get_snapshot_part(), manifest.instance());
  }
  return entry;
}

Result<std::vector<BackupEntry>> Repository::list_entries(const char* directory,
                                                          std::string_view name) const {
  return select_entries(directory, make_name_filter(key, name));
}

Result<std::vector<BackupEntry>> Repository::list_complete_entries(std::string_view name) const {
  return select_complete_entries(make_name_filter(key, name));
}

Result<std::vector<BackupEntry>> Repository::select_entries(const char* directory,
                                                            const EntryFilter& filter) const {
  std::set<BackupEntry> entries;
  RETURN_IF_ERROR(add_listed_entries(*this, directory, filter, entries));
  if (std::string_view(directory) == kCompleteDirectory) {
    RETURN_IF_ERROR(add_listed_entries(*this, kConfirmedDirectory, filter, entries));
  }
  return std::vector(entries.begin(), entries.end());
}

Result<std::vector<BackupEntry>> Repository::select_complete_entries(
    const EntryFilter& filter) const {
  auto entries = select_entries(kCompleteDirectory, filter);
  RETURN_IF_ERROR(entries);
  RETURN_IF_ERROR(remove_cancelled_entries(*entries, filter));
  return entries;
}

Status Repository::remove_cancelled_entries(std::vector<BackupEntry>& entries,
                                            EntryFilter filter) const {
  filter.may_be_stale = false;
  const auto cancelled_entries = select_entries(kCancelledDirectory, filter);
  RETURN_IF_ERROR(cancelled_entries);
  for (const BackupEntry& cancelled : *cancelled_entries) {
    if (std::ranges::count(entries, cancelled) > 0) {
      const Result<bool> is_authentic = is_cancelled(cancelled);
      RETURN_IF_ERROR(is_authentic);
      if (*is_authentic) {
        std::erase(entries, cancelled);
      }
    }
  }
  return {};
}

Result<std::vector<StoredBackup>> Repository::read_backups(
    const char* directory, const std::vector<BackupEntry>& entries) const {
  std::vector<StoredBackup> backups;
  for (const BackupEntry& entry : entries) {
    auto manifest = read_manifest(entry, directory);
    if (manifest.is_ok() || manifest.get_status().get_code() == ErrorCode::kCorruption) {
      backups.push_back({entry, std::move(manifest)});
    } else if (manifest.get_status().get_code() != ErrorCode::kNotFound) {
      return manifest.get_status();
    }
  }
  std::ranges::sort(backups, {}, &StoredBackup::get_instance);
  return backups;
}

Result<BackupEntry> Repository::find_backup(std::string_view name, std::string_view id) const {
  auto entries = list_complete_entries(name);
  RETURN_IF_ERROR(entries);
  std::erase_if(*entries,
                [&](const BackupEntry& entry) { return !id.empty() && entry.snapshot_id != id; });
  const auto backups = read_backups(kCompleteDirectory, *entries);
  RETURN_IF_ERROR(backups);
  std::set<std::string> snapshots;
  for (const StoredBackup& backup : *backups) {
    snapshots.insert(backup.entry.get_snapshot_part());
  }
  if (snapshots.size() != 1) {
    return make_error(
        ErrorCode::kNotFound,
        "the repository has {} complete backups named {}; see `twinblk backup list`{}",
        snapshots.size(), name, snapshots.empty() ? "" : ", and pass --id");
  }
  return backups->back().entry;
}

Result<bool> Repository::has_object(const std::string& object_key) const {
  const Status status = store.read_object(object_key).get_status();
  if (status.get_code() == ErrorCode::kNotFound) {
    return false;
  }
  // A corrupt one is too large to be read.
  return status.is_ok() || status.get_code() == ErrorCode::kCorruption ? Result<bool>(true)
                                                                       : status;
}

// Only the password's holder can hide a backup.
Result<bool> Repository::is_cancelled(const BackupEntry& entry) const {
  const Status status = read_contents(entry.make_key(kCancelledDirectory)).get_status();
  if (status.get_code() == ErrorCode::kNotFound || status.get_code() == ErrorCode::kCorruption) {
    return false;
  }
  RETURN_IF_ERROR(status);
  return true;
}

// The confirmation is written after the manifest and removed before it. So it is read on both sides
// of the manifest, which excludes a concurrent creation and a concurrent deletion.
Result<bool> Repository::has_lost_manifest(const BackupEntry& entry) const {
  for (const char* directory : {kConfirmedDirectory, kCompleteDirectory, kConfirmedDirectory}) {
    const Result<bool> exists = has_object(entry.make_key(directory));
    RETURN_IF_ERROR(exists);
    if (*exists != (std::string_view(directory) == kConfirmedDirectory)) {
      return false;
    }
  }
  const Result<bool> is_deleted = is_cancelled(entry);
  RETURN_IF_ERROR(is_deleted);
  return !*is_deleted;
}

Result<bool> Repository::is_complete(const BackupEntry& entry) const {
  const Result<bool> has_manifest = has_object(entry.make_key(kCompleteDirectory));
  RETURN_IF_ERROR(has_manifest);
  if (!*has_manifest) {
    return has_lost_manifest(entry);
  }
  const Result<bool> is_hidden = is_cancelled(entry);
  RETURN_IF_ERROR(is_hidden);
  return !*is_hidden;
}

Result<proto::BackupManifest> Repository::read_manifest(const BackupEntry& entry,
                                                        const char* directory) const {
  auto manifest = read_message<proto::BackupManifest>(entry.make_key(directory));
  if (manifest.get_status().get_code() != ErrorCode::kNotFound ||
      std::string_view(directory) != kCompleteDirectory) {
    return manifest;
  }
  const Result<bool> is_lost = has_lost_manifest(entry);
  RETURN_IF_ERROR(is_lost);
  if (!*is_lost) {
    return manifest;
  }
  // That release's deletion leaves the confirmation, so both causes leave the same objects.
  return make_error(ErrorCode::kCorruption,
                    "object {0} is missing: it is lost, or the program of release 4020294 has "
                    "deleted the backup, which `twinblk backup delete {0}` completes",
                    entry.make_key(directory));
}

Result<std::string> Repository::read_contents(const std::string& object_key,
                                              ReadMethod read) const {
  Result<std::string> encoded = (store.*read)(object_key);
  if (encoded.get_status().get_code() == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kNotFound, "{}", make_damage_error(object_key, "is missing"));
  }
  RETURN_IF_ERROR(encoded);
  return key.decode_object(object_key, *std::move(encoded));
}

Status Repository::write_message(const std::string& object_key,
                                 const google::protobuf::MessageLite& message,
                                 ExistingFile existing_object) const {
  return store
      .write_object(object_key, key.encode_object(object_key, message.SerializeAsString()),
                    existing_object)
      .get_status();
}

}  // namespace twinblk::backup
