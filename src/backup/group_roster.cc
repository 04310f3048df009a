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

Status add_recently_listed_entries(const Repository& repository, const std::string& group,
                                   std::set<BackupEntry>& entries) {
  const auto listed =
      repository.select_entries(kCompleteDirectory, {.group = group, .may_be_stale = true});
  RETURN_IF_ERROR(listed);
  entries.insert(listed->begin(), listed->end());
  return {};
}

Status write_roster(const Repository& repository, const std::string& group,
                    const std::set<BackupEntry>& members) {
  if (members.empty()) {
    return repository.store.delete_object(kRosterDirectory + group);
  }
  proto::BackupRoster roster;
  for (const BackupEntry& entry : members) {
    roster.add_entry_names(entry.make_key(""));
  }
  return repository.write_message(kRosterDirectory + group, roster);
}

}  // namespace

Result<std::vector<BackupEntry>> list_group(const Repository& repository, const char* directory,
                                            const std::string& group) {
  return repository.select_entries(directory, {.group = group});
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

Result<std::vector<BackupEntry>> list_backup_candidates(const Repository& repository,
                                                        const std::string& group) {
  Result<std::set<BackupEntry>> members = read_roster(repository, group);
  RETURN_IF_ERROR(members);
  RETURN_IF_ERROR(add_recently_listed_entries(repository, group, *members));
  std::vector entries(members->begin(), members->end());
  RETURN_IF_ERROR(repository.remove_cancelled_entries(entries, {.group = group}));
  return entries;
}

Status add_to_roster(const Repository& repository, const BackupEntry& entry) {
  std::set<BackupEntry> members{entry};
  RETURN_IF_ERROR(add_recently_listed_entries(repository, entry.group, members));
  const Result<std::set<BackupEntry>> stored = read_roster(repository, entry.group);
  RETURN_IF_ERROR(stored);
  members.insert(stored->begin(), stored->end());
  return members == *stored ? Status() : write_roster(repository, entry.group, members);
}

Status rewrite_roster(const Repository& repository, const std::string& group,
                      std::set<BackupEntry> members) {
  const Result<std::set<BackupEntry>> stored = read_roster(repository, group);
  RETURN_IF_ERROR(stored);
  for (const BackupEntry& entry : *stored) {
    const Result<bool> exists =
        members.contains(entry) ? Result<bool>(true) : has_any_object(repository, entry);
    RETURN_IF_ERROR(exists);
    if (*exists) {
      members.insert(entry);
    }
  }
  return members == *stored ? Status() : write_roster(repository, group, members);
}

}  // namespace twinblk::backup
