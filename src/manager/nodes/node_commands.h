#pragma once

#include "manager/operation.h"
#include "proto/admin.pb.h"

namespace twinblk {

// The state is "removed", "draining" or "registered".
admin::v1::Node describe_node(const proto::NodeRecord& record);

Future<Result<admin::v1::Node>> try_drain_node(Operation& operation,
                                               const admin::v1::DrainNodeRequest& request);
Future<Result<admin::v1::Node>> try_undrain_node(Operation& operation,
                                                 const admin::v1::UndrainNodeRequest& request);
Future<Result<admin::v1::Node>> try_remove_node(Operation& operation,
                                                const admin::v1::RemoveNodeRequest& request);

}  // namespace twinblk
