#pragma once

#include <memory>
#include <vector>

#include "app/daemon/node_device.h"

namespace twinblk {

// Opens config.drives, each as one labelled whole. A drive that is missing or has failed opens as a
// failed device, unless no drive works. One that belongs to someone else is an error.
Result<std::vector<NodeDevice>> open_storage_drives(const ShardedNodeConfig& config);

// Returns one of `drives`, for the thread of `loop`. Sparse files in one file system each report an
// equal part of its free space, so that the managers do not count it several times.
std::unique_ptr<Device> create_drive_device(UringEventLoop& loop, const ShardedNodeConfig& config,
                                            const std::vector<NodeDevice>& drives,
                                            std::size_t drive_index);

// Binds all of one shard's drives to their cluster. `bindings` may hold null.
std::unique_ptr<ClusterBinding> combine_cluster_bindings(
    std::vector<std::unique_ptr<ClusterBinding>> bindings);

}  // namespace twinblk
