#pragma once

#include <string>

#include "manager/operation.h"
#include "proto/admin.pb.h"

namespace twinblk {

// Revokes the certificates of a removed node, or ends that for one that is used again.
Future<Status> update_node_revocation(Operation& operation, const proto::NodeRecord& node);

Future<Result<admin::v1::Revocations>> try_update_revocation(
    Operation& operation, const admin::v1::UpdateRevocationRequest& request);
Future<Result<admin::v1::Revocations>> try_list_revocations(
    Operation& operation, const admin::v1::ListRevocationsRequest& request);

// Completes once the cache's observer has received the record that etcd had at the call.
// Returns whether it has synchronized the cache.
Future<Result<bool>> load_current_revocations(AdminServices& services, Duration timeout);

}  // namespace twinblk
