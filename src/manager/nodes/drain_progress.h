#pragma once

#include <string>

#include "manager/operation.h"
#include "proto/admin.pb.h"

namespace twinblk {

// What still depends on a node whose record is draining. The hosts and the placement controller
// move the data on their own; this only observes them.
Future<Result<admin::v1::DrainProgress>> measure_drain(AdminServices& services,
                                                       proto::NodeRecord node);

// An error with the remaining amounts and the reasons, unless the drain is complete. It is
// kFailedPrecondition if the drain is blocked, and otherwise kTimeout.
Status validate_drain_complete(const std::string& name, const admin::v1::DrainProgress& progress);

}  // namespace twinblk
