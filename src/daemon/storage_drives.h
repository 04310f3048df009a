#pragma once

#include <memory>
#include <vector>

#include "daemon/node_device.h"

namespace twinblk {

// Opens config.drives, each as one labelled whole. A drive that is missing or has failed opens as a
// failed device, unless no drive works. One that belongs to someone else is an error.
Result<std::vector<NodeDevice>> open_storage_drives(const ShardedNodeConfig& config);

// Binds all of one shard's drives to their cluster. `bindings` may hold null.
std::unique_ptr<ClusterBinding> combine_cluster_bindings(
    std::vector<std::unique_ptr<ClusterBinding>> bindings);

}  // namespace twinblk
