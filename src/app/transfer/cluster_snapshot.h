#pragma once

#include "app/transfer/transfer_client.h"

namespace twinblk {

// Returns the snapshot that VOLUME@SNAPSHOT denotes now. Its calls fail if the name later denotes
// another. Destruction ends its transfer. An empty `host` lets the managers choose.
Result<std::unique_ptr<backup::SnapshotSource>> open_cluster_snapshot(TransferSession& session,
                                                                      const std::string& name,
                                                                      const std::string& host);

}  // namespace twinblk
