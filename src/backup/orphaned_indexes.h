#pragma once

// Release 4020294 wrote no confirmation. If one of its manifests is removed, the only evidence is
// an *orphaned* index: one of that release, which no backup references and no deletion explains.

#include <set>
#include <string>
#include <vector>

#include "backup/repository.h"

namespace twinblk::backup {

// Returns the contents of the entry's object in kDeletedDirectory: an id for each index that its
// deletion is known to free.
proto::BackupDeletion make_deletion_marker(const Repository& repository, const BackupEntry& entry);

// Omits those that no longer exist. A damaged one is empty.
Result<std::vector<proto::BackupDeletion>> read_deletion_markers(
    const Repository& repository, const std::vector<BackupEntry>& entries);

// Returns those among the `unreferenced_ids` of the entry's group.
Result<std::set<std::string>> select_orphaned_indexes(
    const Repository& repository, const BackupEntry& entry,
    const std::vector<std::string>& unreferenced_ids,
    const std::vector<proto::BackupDeletion>& markers);

}  // namespace twinblk::backup
