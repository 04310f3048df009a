#pragma once

#include "manager/operation.h"
#include "proto/admin.pb.h"

namespace twinblk {

// Creates the target volume if necessary, and copies the source's backend data into it. Each
// attempt writes under a new epoch of the target, which fences earlier attempts (I14).
// Blocks without an intact replica become zeroes, and the target's record lists them.
Future<Result<admin::v1::Volume>> try_salvage_volume(
    Operation& operation, const admin::v1::SalvageVolumeRequest& request);

}  // namespace twinblk
