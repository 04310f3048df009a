#pragma once

// One run of a backup schedule for one volume. The snapshots and backups of the schedule are its
// only state, so a run may be killed at any point.

#include "backup/backup_creation.h"
#include "backup/retention.h"

namespace twinblk::backup {

// Names are those of snapshots, without the volume's.
class ScheduledVolume {
 public:
  virtual ~ScheduledVolume() = default;

  virtual std::uint64_t get_id() const = 0;
  virtual Result<std::vector<std::string>> list_snapshot_names() = 0;
  // These two succeed if they have nothing to do.
  virtual Status create_snapshot(const std::string& name) = 0;
  virtual Status delete_snapshot(const std::string& name) = 0;
  virtual Result<std::unique_ptr<SnapshotSource>> open_snapshot(const std::string& name) = 0;
};

inline constexpr std::size_t kScheduleTagLength = 8;
inline constexpr std::size_t kMaxScheduleNameLength =
    64 - kScheduledTimePattern.size() - kScheduleTagLength - std::string_view("backup--").size();

struct BackupSchedule {
  std::string name = "default";
  std::uint64_t interval_seconds = 0;
  RetentionPolicy retention;  // An empty one keeps all.

  // Returns the time in the name if the schedule has made `backup_name`, a VOLUME@SNAPSHOT.
  std::optional<std::time_t> parse_backup_name(const Repository& repository,
                                               std::uint64_t volume_id,
                                               std::string_view backup_name) const;
  // The start of the volume's snapshot names. Its tag differs between repositories and volumes, so
  // no other schedule, and no later volume with the name, has the same names. The CSI
  // driver recognizes the pattern.
  std::string make_name_prefix(const Repository& repository, std::uint64_t volume_id) const;
};

// It is valid also after a failure.
struct ScheduledRunReport {
  // Of the schedule's finished backups, if the run has read them.
  std::optional<std::vector<std::time_t>> snapshot_times;
  std::vector<CreationReport> creations;  // Their manifests have no regions.
  std::uint64_t pruned_count = 0;
};

// Finishes an interrupted backup, makes that of the current interval unless it exists, deletes the
// schedule's earlier snapshots, and prunes its backups.
Status run_scheduled_backup(const Repository& repository, ScheduledVolume& volume,
                            const BackupSchedule& schedule, ScheduleTimer& timer,
                            ScheduledRunReport& report);

}  // namespace twinblk::backup
