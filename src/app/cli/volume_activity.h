#pragma once

#include "app/cli/output.h"
#include "proto/admin.pb.h"

namespace twinblk {

// The fields that `top` and `volume show` share. Those without a measurement are null.
Json describe_activity(const admin::v1::Volume& volume);
// The comma-separated reasons, or null.
Json describe_throttling(const admin::v1::Volume& volume);

}  // namespace twinblk
