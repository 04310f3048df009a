#include "backup/group_roster.h"

namespace twinblk::backup {
namespace {

// A creation writes its manifest before it removes its incomplete entry.
Result<bool> has_any_object(const Repository& repository, const BackupEntry& entry) {
  Result<bool> exists = repository.has_object(entry.make_key(kIncompleteDirectory));
  if (!exists.is_ok() || *exists) {
    return exists;
  }
  return repository.has_object(entry.make_key(kCompleteDirectory));
}

}  // namespace

Result<std::vector<BackupEntry>> list_group(const Repository& repository, const char* directory,
                                            const std::string& group) {
  auto entries = repository.list_entries(directory);
  RETURN_IF_ERROR(entries);
  std::erase_if(*entries, [&](const BackupEntry& entry) { return entry.group != group; });
  return entries;
}

Result<std::set<BackupEntry>> read_roster(const Repository& repository, const std::string& group) {
  const auto roster = repository.read_message<proto::BackupRoster>(kRosterDirectory + group);
  std::set<BackupEntry> entries;
  const ErrorCode code = roster.get_status().get_code();
  if (code == ErrorCode::kNotFound || code == ErrorCode::kCorruption) {
    return entries;
  }
  RETURN_IF_ERROR(roster);
  for (const std::string& name : roster->entry_names()) {
    if (const auto entry = BackupEntry::parse_name(name)) {
      entries.insert(*entry);
    }
  }
  return entries;
}

Result<std::set<BackupEntry>> list_possible_members(const Repository& repository,
                                                    const std::string& group) {
  Result<std::set<BackupEntry>> members = read_roster(repository, group);
  RETURN_IF_ERROR(members);
  for (const char* directory : {kIncompleteDirectory, kCompleteDirectory}) {
    const auto entries = list_group(repository, directory, group);
    RETURN_IF_ERROR(entries);
    members->insert(entries->begin(), entries->end());
  }
  return members;
}

Status update_roster(const Repository& repository, const std::string& group,
                     const std::set<BackupEntry>& known_entries) {
  const auto listed = list_group(repository, kCompleteDirectory, group);
  RETURN_IF_ERROR(listed);
  const Result<std::set<BackupEntry>> stored = read_roster(repository, group);
  RETURN_IF_ERROR(stored);
  std::set<BackupEntry> candidates = known_entries;
  candidates.insert(stored->begin(), stored->end());
  std::set<BackupEntry> members(listed->begin(), listed->end());
  for (const BackupEntry& entry : candidates) {
    const Result<bool> exists =
        members.contains(entry) ? Result<bool>(true) : has_any_object(repository, entry);
    RETURN_IF_ERROR(exists);
    if (*exists) {
      members.insert(entry);
    }
  }
  if (members == *stored) {
    return {};
  }
  if (members.empty()) {
    return repository.store.delete_object(kRosterDirectory + group);
  }
  proto::BackupRoster roster;
  for (const BackupEntry& entry : members) {
    roster.add_entry_names(entry.make_key(""));
  }
  return repository.write_message(kRosterDirectory + group, roster);
}

}  // namespace twinblk::backup
