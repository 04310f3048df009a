#pragma once

#include "manager/operation.h"
#include "proto/admin.pb.h"

namespace twinblk {

// Has the lease holder copy the volume, or copies it here if it has none. A build that is
// interrupted, or whose volume changes its lease, is replaced by one with a new id and a new cut.
Future<Result<admin::v1::Image>> try_create_image(Operation& operation,
                                                  const admin::v1::CreateImageRequest& request);

}  // namespace twinblk
