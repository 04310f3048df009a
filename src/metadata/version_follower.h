#pragma once

#include "metadata/manager_client.h"

namespace twinblk {

// Asks the managers for the cluster version whenever a frame has shown a later one to any thread of
// the process. Only their answer counts, since they have checked that the node belongs to their
// cluster. It completes when the version is the program's own release. The arguments outlive it.
Future<> follow_cluster_version(EventLoop& loop, ManagerClient& manager);

}  // namespace twinblk
