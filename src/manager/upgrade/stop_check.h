#pragma once

#include "manager/operation.h"

namespace twinblk {

// Decides from answers that the nodes give during the call. A silent node counts as down.
Future<Result<admin::v1::ListStopBlockersResponse>> try_list_stop_blockers(
    Operation& operation, const admin::v1::ListStopBlockersRequest& request);

}  // namespace twinblk
