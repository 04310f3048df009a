#pragma once

#include <functional>

#include "backup/repository.h"
#include "base/buffer.h"

namespace twinblk::backup {

// Called from several threads.
using ProgressCallback = std::function<void(std::uint64_t done_bytes, std::uint64_t total_bytes)>;

// One snapshot. A manifest without regions describes it and the others of its volume.
class SnapshotSource {
 public:
  virtual ~SnapshotSource() = default;

  virtual const proto::BackupManifest& get_description() const = 0;
  virtual Result<std::vector<proto::BackupManifest>> list_volume_snapshots() = 0;
  // Sorted and disjoint. A null `base` compares with zeroes.
  virtual Result<std::vector<VolumeExtent>> list_changes(const proto::BackupManifest* base) = 0;
  // Returns their concatenation, of at most kMaxPackBytes. Called from several threads.
  virtual Result<Buffer> read_extents(const std::vector<VolumeExtent>& extents) = 0;
};

struct CreationReport {
  proto::BackupManifest manifest;
  bool was_present = false;
  std::string parent_name;  // Empty for a full backup.
  std::uint64_t read_bytes = 0;
  std::uint64_t stored_bytes = 0;   // Of the packs that this call wrote.
  std::uint64_t checked_bytes = 0;  // Of the reused objects that it had to read.
  Status collection_error;          // Of the deletions that waited for this backup.
};

// Stores what differs from the nearest snapshot of the volume that has a backup, unless `is_full`.
// It keeps the packs that an interrupted call for the same snapshot has written. It checks each
// object that it reuses, as ObjectVerifier does, and stores the data of a damaged one again. The
// snapshot's existing backup is replaced if `is_full`, or if it is damaged.
Result<CreationReport> create_backup(const Repository& repository, SnapshotSource& source,
                                     bool is_full, const ProgressCallback& report_progress);

}  // namespace twinblk::backup
