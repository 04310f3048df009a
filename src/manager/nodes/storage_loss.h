#pragma once

#include "manager/operation.h"
#include "proto/admin.pb.h"

namespace twinblk {

// Lets the other replicas of the metadata form a quorum without the storage node, unless it
// answers. If it returns after a rollback of etcd, two quorums can exist (I22).
Future<Status> mark_absent_if_silent(ManagerContext& context, std::string name);

Future<Result<admin::v1::AbandonStorageResponse>> try_abandon_storage(
    Operation& operation, const admin::v1::AbandonStorageRequest& request);

}  // namespace twinblk
