#include "backup/repository.h"

namespace twinblk::backup {
namespace {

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
  const Status status = store.write_object("config", *config, ExistingFile::kKeep);
  return status.get_code() == ErrorCode::kAlreadyExists ? Status() : status;
}

}  // namespace

Result<Repository> Repository::open_repository(ObjectStore& store, std::string_view password,
                                               bool may_create) {
  Result<std::string> config = store.read_object("config");
  if (config.get_status().get_code() == ErrorCode::kNotFound) {
    RETURN_IF_ERROR(create_config(store, password, may_create));
    config = store.read_object("config");
  }
  RETURN_IF_ERROR(config);
  Result<RepositoryKey> key = RepositoryKey::parse_config(*config, password);
  RETURN_IF_ERROR(key);
  return Repository(store, *std::move(key));
}

BackupEntry Repository::make_entry(const proto::BackupManifest& manifest) const {
  return {key.compute_id("name " + manifest.name()),
          key.compute_id(fmt::format("volume {}", manifest.volume_id())),
          key.compute_id(fmt::format("snapshot {} {} {}", manifest.volume_id(),
                                     manifest.snapshot_id(), manifest.snapshot_time()))};
}

Result<std::vector<BackupEntry>> Repository::list_entries(const char* directory,
                                                          std::string_view name) const {
  const auto object_names = store.list_objects(directory);
  RETURN_IF_ERROR(object_names);
  const std::string prefix = name.empty() ? "" : key.compute_id(fmt::format("name {}", name));
  std::vector<BackupEntry> entries;
  for (const std::string& object_name : *object_names) {
    // The temporary files of a directory store have longer names.
    if (object_name.size() == 3 * kIdLength + 2 && object_name.starts_with(prefix)) {
      entries.push_back({object_name.substr(0, kIdLength),
                         object_name.substr(kIdLength + 1, kIdLength),
                         object_name.substr(2 * (kIdLength + 1))});
    }
  }
  return entries;
}

Result<std::vector<BackupEntry>> Repository::list_complete_entries(std::string_view name) const {
  auto entries = list_entries(kCompleteDirectory, name);
  RETURN_IF_ERROR(entries);
  const auto cancelled_entries = list_entries(kCancelledDirectory, name);
  RETURN_IF_ERROR(cancelled_entries);
  for (const BackupEntry& cancelled : *cancelled_entries) {
    std::erase(*entries, cancelled);
  }
  return entries;
}

Result<BackupEntry> Repository::find_backup(std::string_view name) const {
  const auto entries = list_complete_entries(name);
  RETURN_IF_ERROR(entries);
  if (entries->size() != 1) {
    return make_error(ErrorCode::kNotFound,
                      "the repository has {} complete backups named {}; see `twinblk backup list`",
                      entries->size(), name);
  }
  return entries->front();
}

Result<std::string> Repository::read_contents(const std::string& object_key) const {
  Result<std::string> encoded = store.read_object(object_key);
  if (encoded.get_status().get_code() == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kNotFound, "{}", make_damage_error(object_key, "is missing"));
  }
  RETURN_IF_ERROR(encoded);
  return key.decode_object(object_key, *std::move(encoded));
}

Status Repository::write_message(const std::string& object_key,
                                 const google::protobuf::MessageLite& message,
                                 ExistingFile existing_object) const {
  return store.write_object(object_key, key.encode_object(object_key, message.SerializeAsString()),
                            existing_object);
}

}  // namespace twinblk::backup
