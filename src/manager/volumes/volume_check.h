#pragma once

#include "manager/operation.h"

namespace twinblk {

// Verifies a volume on the stripe backend from this manager. It changes nothing.
Future<Result<admin::v1::VolumeCheck>> try_check_volume(
    Operation& operation, const admin::v1::CheckVolumeRequest& request);

}  // namespace twinblk
