#pragma once

#include <set>

#include "backup/repository.h"

namespace twinblk::backup {

// The data objects of one group, by id.
struct GroupInventory {
  std::set<std::string> reserved_ids;  // A deletion may remove these, now or later.
  std::set<std::string> stored_ids;

  bool is_usable(const std::string& id) const {
    return stored_ids.contains(id) && !reserved_ids.contains(id);
  }
};

// A listing of the group's data that follows it completes the inventory.
Result<std::set<std::string>> read_reserved_ids(const Repository& repository,
                                                const BackupEntry& entry);
// The usable objects remain while an incomplete entry of the group that precedes the call exists.
Result<GroupInventory> read_inventory(const Repository& repository, const BackupEntry& entry);

// Removes the objects that only deleted backups of the entry's group used. Returns false, and
// removes none, while the group has an incomplete backup.
Result<bool> collect_garbage(const Repository& repository, const BackupEntry& entry);

// Returns the keys of the group's orphaned indexes, which a collection keeps with their packs. It
// finds none while the group has an incomplete or unreadable backup.
Result<std::vector<std::string>> list_orphaned_indexes(const Repository& repository,
                                                       const std::string& group);

struct DeletionReport {
  bool was_present = false;
  bool is_space_freed = true;
};

// Deletes these entries of one group, complete or not, and collects the garbage.
Result<bool> delete_entries(const Repository& repository, const std::vector<BackupEntry>& entries);

// Deletes one backup, even if it is incomplete or damaged, or the repository is full. `name` is
// VOLUME@SNAPSHOT or the key of a damaged manifest. It fails if several backups have the name,
// unless `id` is the BackupEntry::snapshot_id of one.
Result<DeletionReport> delete_backup(const Repository& repository, const std::string& name,
                                     std::string_view id = "");

}  // namespace twinblk::backup
