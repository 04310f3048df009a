#pragma once

#include "manager/operation.h"
#include "proto/admin.pb.h"

namespace twinblk {

// Creates the target as a clone of a snapshot of the source's destaged sequence. Unreadable blocks
// become zeroes, and the target's record lists them.
Future<Result<admin::v1::Volume>> try_salvage_volume(
    Operation& operation, const admin::v1::SalvageVolumeRequest& request);

}  // namespace twinblk
