#pragma once

// A cluster of detached processes on this machine. These functions block, and exclude each other
// across processes.

#include <filesystem>
#include <string>

#include "app/local_cluster/cluster_state.h"
#include "app/local_cluster/node_launcher.h"
#include "base/status.h"
#include "base/types.h"
#include "proto/admin.pb.h"

namespace twinblk {

// Creates the cluster or extends it, and starts every stopped node. Returns when it is healthy, or
// when every node is up and a problem has persisted for a while. After a failure the nodes that it
// started are stopped, and a cluster that it created is deleted except for its logs.
Result<admin::v1::ClusterStatus> start_cluster(const std::filesystem::path& directory,
                                               const ClusterOptions& requested_options,
                                               Duration timeout,
                                               const ProgressCallback& report_progress);

// Returns when the node listens and, if the managers answer, they report it as running and a
// host's volumes as exported.
Status start_cluster_node(const std::filesystem::path& directory, const std::string& node_name,
                          Duration timeout, const ProgressCallback& report_progress);

// Keeps the data.
Status stop_cluster(const std::filesystem::path& directory, Duration timeout);

}  // namespace twinblk
