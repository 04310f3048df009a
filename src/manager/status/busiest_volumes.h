#pragma once

#include "manager/operation.h"
#include "proto/admin.pb.h"

namespace twinblk {

// Asks each selected host shard once. It reads only the manager's cache, so it works without etcd.
Future<Result<admin::v1::ListBusiestVolumesResponse>> find_busiest_volumes(
    ManagerContext& context, admin::v1::ListBusiestVolumesRequest request);

}  // namespace twinblk
