#pragma once

#include "manager/operation.h"

namespace twinblk {

Future<Result<admin::v1::UpgradeStatus>> try_get_upgrade_status(
    Operation& operation, const admin::v1::GetUpgradeStatusRequest& request);
Future<Result<admin::v1::UpgradeStatus>> try_finalize_upgrade(
    Operation& operation, const admin::v1::FinalizeUpgradeRequest& request);

}  // namespace twinblk
