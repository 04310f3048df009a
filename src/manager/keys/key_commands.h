#pragma once

#include <string>
#include <vector>

#include "manager/operation.h"

namespace twinblk {

Future<Result<admin::v1::Volume>> try_encrypt_volume(
    Operation& operation, const admin::v1::EncryptVolumeRequest& request);
Future<Result<admin::v1::ListMasterKeysResponse>> try_list_master_keys(
    Operation& operation, const admin::v1::ListMasterKeysRequest& request);

// For the cluster's status: what would keep a manager from unwrapping a volume's keys.
struct MasterKeyReport {
  std::vector<std::string> problems;
  std::vector<std::string> warnings;  // About the keys that the operator has declared lost.
};
Future<MasterKeyReport> check_master_keys(ManagerContext& context);

}  // namespace twinblk
