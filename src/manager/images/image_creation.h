#pragma once

#include "manager/operation.h"
#include "proto/admin.pb.h"

namespace twinblk {

// Destages the volume, and names a snapshot of it whose id is the image's (I18). Another command
// replaces an incomplete image by one with a new id and a new snapshot.
Future<Result<admin::v1::Image>> try_create_image(Operation& operation,
                                                  const admin::v1::CreateImageRequest& request);

}  // namespace twinblk
