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

// Makes the roster name the group's backups that exist, including `known_entries`, or removes it.
Status update_roster(const Repository& repository, const std::string& group,
                     const std::set<BackupEntry>& known_entries);

}  // namespace twinblk::backup
