#pragma once

#include "app/transfer/transfer_client.h"
#include "backup/scheduled_backup.h"

namespace twinblk {

// Returns the snapshot that VOLUME@SNAPSHOT denotes now. Its calls fail if the name later denotes
// another. Destruction ends its transfer. An empty `host` lets the managers choose.
Result<std::unique_ptr<backup::SnapshotSource>> open_cluster_snapshot(TransferSession& session,
                                                                      const std::string& name,
                                                                      const std::string& host);

// Its calls fail once `name` denotes another volume than `id`.
std::unique_ptr<backup::ScheduledVolume> open_scheduled_volume(TransferSession& session,
                                                               const std::string& name,
                                                               std::uint64_t id,
                                                               const std::string& host);

// Takes a snapshot whose name starts with `prefix`, calls `use_snapshot` and deletes the snapshot.
// It first deletes those with that prefix, which killed attempts have left.
Status use_temporary_snapshot(TransferSession& session, const std::string& volume_name,
                              const std::string& prefix,
                              const std::function<Status(const std::string& name)>& use_snapshot);

}  // namespace twinblk
