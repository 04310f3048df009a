#pragma once

#include <string>
#include <vector>

#include "manager/operation.h"

namespace twinblk {

Future<Result<admin::v1::Volume>> try_encrypt_volume(
    Operation& operation, const admin::v1::EncryptVolumeRequest& request);
Future<Result<admin::v1::ListMasterKeysResponse>> try_list_master_keys(
    Operation& operation, const admin::v1::ListMasterKeysRequest& request);
Future<Result<admin::v1::RotateMasterKeyResponse>> try_rotate_master_key(
    Operation& operation, const admin::v1::RotateMasterKeyRequest& request);

// For the cluster's status: what would keep this manager from unwrapping a volume's keys.
std::vector<std::string> list_master_key_warnings(const ManagerContext& context);

}  // namespace twinblk
