#pragma once

// The commands that wait for a volume's hosts.

#include "manager/operation.h"
#include "proto/admin.pb.h"

namespace twinblk {

Future<Result<admin::v1::AttachVolumeResponse>> try_attach_volume(
    Operation& operation, const admin::v1::AttachVolumeRequest& request);
Future<Result<admin::v1::Volume>> try_detach_volume(Operation& operation,
                                                    const admin::v1::DetachVolumeRequest& request);
Future<Result<admin::v1::Volume>> try_destage_volume(
    Operation& operation, const admin::v1::DestageVolumeRequest& request);

}  // namespace twinblk
