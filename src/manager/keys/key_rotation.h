#pragma once

#include "manager/operation.h"

namespace twinblk {

// Rotates one page of volumes. Once no page has a problem, no root needs an older master key or can
// come to need one; docs/reference/formats/keys.md has the rules.
Future<Result<admin::v1::RotateMasterKeyResponse>> try_rotate_master_key(
    Operation& operation, const admin::v1::RotateMasterKeyRequest& request);

}  // namespace twinblk
