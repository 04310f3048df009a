#pragma once

#include "manager/operation.h"
#include "manager/status/host_volume_index.h"
#include "proto/admin.pb.h"

namespace twinblk {

// Asks etcd and every node for its state. What cannot be verified counts as a problem.
Future<Result<admin::v1::ClusterStatus>> collect_cluster_status(AdminServices& services,
                                                                HostVolumeIndex& index);

}  // namespace twinblk
