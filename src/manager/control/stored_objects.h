#pragma once

#include <string>

#include "manager/context.h"
#include "proto/control.pb.h"

namespace twinblk {

// Fails if the node's device has a volume id or an epoch that etcd has not allocated. Two such
// nodes show a rollback (I21).
Future<Status> verify_stored_objects(ManagerContext& context, std::string node_name,
                                     proto::StoredObjects objects);

}  // namespace twinblk
