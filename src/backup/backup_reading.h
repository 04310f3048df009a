#pragma once

#include "backup/backup_creation.h"

namespace twinblk::backup {

// Bytes of a volume, and their position.
struct DataExtent {
  std::uint64_t offset_bytes = 0;
  std::string_view data;
};

struct ReadOptions {
  // Called from several threads with the extents of one pack, which are at most kMaxPackBytes.
  std::function<Status(const std::vector<DataExtent>&)> write_extents;
  // The number of packs that an earlier call has reported to save_cursor. They are not read.
  std::uint64_t cursor = 0;
  std::function<Status(std::uint64_t cursor)> save_cursor;
  ProgressCallback report_progress;
};

// Reads and authenticates a backup's data. What it does not pass on is zeroes.
Status read_backup(const Repository& repository, const proto::BackupManifest& manifest,
                   const ReadOptions& options);

struct BackupListing {
  std::string state;  // "complete", "incomplete" or "damaged".
  proto::BackupManifest
      manifest;    // Without regions. If it is damaged, its name is the object's key.
  std::string id;  // BackupEntry::snapshot_id.
};

// An empty `name` selects all backups, and one without '@' those of a volume.
Result<std::vector<BackupListing>> list_backups(const Repository& repository,
                                                const std::string& name);

struct VerificationReport {
  std::uint64_t backup_count = 0;
  std::uint64_t verified_bytes = 0;
  std::vector<std::string> problems;  // Each names an object, and the backup that needs it.
  // Why the results could not be recorded for later commands, as in a read-only repository.
  Status recording_error;
};

// Reads every object of the backup `name`, or of all complete backups if it is empty.
Result<VerificationReport> verify_backups(const Repository& repository, const std::string& name,
                                          const ProgressCallback& report_progress);

}  // namespace twinblk::backup
