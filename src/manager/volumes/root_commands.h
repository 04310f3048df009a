#pragma once

// The commands whose work a lease holder does on the volume's root.

#include "manager/operation.h"
#include "proto/admin.pb.h"

namespace twinblk {

Future<Result<admin::v1::Volume>> try_revert_volume(Operation& operation,
                                                    const admin::v1::RevertVolumeRequest& request);
Future<Result<admin::v1::Volume>> try_flatten_volume(
    Operation& operation, const admin::v1::FlattenVolumeRequest& request);

}  // namespace twinblk
