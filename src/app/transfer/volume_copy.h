#pragma once

// Whole volumes, copied between the cluster and files or repositories.

#include "app/transfer/disk_image.h"
#include "app/transfer/staging_volume.h"

namespace twinblk {

// These two set the size in `options`.
Status import_image(TransferSession& session, DiskImage& image, StagingOptions& options,
                    const backup::ProgressCallback& report_progress);
// Returns the size of the data that this call copied.
Result<std::uint64_t> restore_backup(TransferSession& session, const backup::Repository& repository,
                                     const backup::BackupEntry& entry, StagingOptions& options,
                                     const backup::ProgressCallback& report_progress);
Status export_snapshot(backup::SnapshotSource& snapshot, DiskImage& image,
                       const backup::ProgressCallback& report_progress);

}  // namespace twinblk
