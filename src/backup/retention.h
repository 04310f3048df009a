#pragma once

// Which backups of a volume to keep, and the deletion of the others.

#include "backup/repository.h"

namespace twinblk::backup {

// Each period's count keeps the newest backup of that many periods that have one, in UTC. No rule
// uses a backup's age, so neither a pause nor a clock that jumps ahead deletes more.
struct RetentionPolicy {
  std::uint64_t last_count = 0;
  std::uint64_t hourly_count = 0;
  std::uint64_t daily_count = 0;
  std::uint64_t weekly_count = 0;  // A week begins on Monday.
  std::uint64_t monthly_count = 0;

  bool operator==(const RetentionPolicy&) const = default;
  bool is_empty() const { return *this == RetentionPolicy(); }
};

// A complete backup with an intact manifest.
struct DatedBackup {
  BackupEntry entry;
  std::string name;
  std::string snapshot_time;
  std::time_t time = 0;
  bool is_unfinished = false;  // Its creation may still withdraw it.
  std::string keep_reason;     // Empty if the policy deletes it.
};

// Returns the Unix time of BackupManifest::snapshot_time, and the far future if it is invalid.
std::time_t parse_snapshot_time(const std::string& snapshot_time);

struct PruneReport {
  std::vector<DatedBackup> backups;  // Newest first, with their keep_reason.
  Status damage;  // From prune_group(), that of the kept backup; nothing was deleted.
  bool is_space_freed = true;
};

// Deletes those among one group's `backups` that the non-empty `policy` does not keep. It first
// verifies the newest kept one, which is newer than all of them.
Result<PruneReport> prune_group(const Repository& repository, std::vector<DatedBackup> backups,
                                const RetentionPolicy& policy, bool is_dry_run);

// Prunes each volume, or with a `volume_name` only the backups that have it. One volume's damage
// stops no other, and is in its report.
Result<std::vector<PruneReport>> prune_backups(const Repository& repository,
                                               const std::string& volume_name,
                                               const RetentionPolicy& policy, bool is_dry_run);

}  // namespace twinblk::backup
