#pragma once

// A group's roster names its backups, so that one which a listing omits keeps its data. Concurrent
// updates can lose a name, so the listings still count.

#include <set>

#include "backup/repository.h"

namespace twinblk::backup {

// The entries of `group` in `directory`.
Result<std::vector<BackupEntry>> list_group(const Repository& repository, const char* directory,
                                            const std::string& group);

// Some may no longer exist. A missing or damaged roster has none.
Result<std::set<BackupEntry>> read_roster(const Repository& repository, const std::string& group);

// The roster, and then the listings of the incomplete and of the complete backups.
Result<std::set<BackupEntry>> list_possible_members(const Repository& repository,
                                                    const std::string& group);

// The roster and a recent listing, without cancelled backups. Some may be incomplete or deleted,
// and one may be missing, so no collection relies on it.
Result<std::vector<BackupEntry>> list_backup_candidates(const Repository& repository,
                                                        const std::string& group);

// It also adds the group's recently listed backups, which a concurrent update may have lost.
Status add_to_roster(const Repository& repository, const BackupEntry& entry);
// Makes the roster name `members` and those of its other backups that exist, or removes it.
Status rewrite_roster(const Repository& repository, const std::string& group,
                      std::set<BackupEntry> members);

}  // namespace twinblk::backup
