#pragma once

#include "manager/operation.h"
#include "proto/admin_drive.pb.h"

namespace twinblk {

// Both fail with kFailedPrecondition on the replicated backend.
Future<Result<admin::v1::ListDrivesResponse>> try_list_drives(
    Operation& operation, const admin::v1::ListDrivesRequest& request);
Future<Result<admin::v1::Drive>> try_update_drive(Operation& operation,
                                                  const admin::v1::UpdateDriveRequest& request);

}  // namespace twinblk
