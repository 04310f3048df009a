#pragma once

// The attempts of the commands that let a client copy data through a host; see operation.h.

#include "manager/operation.h"

namespace twinblk {

Future<Result<admin::v1::OpenTransferResponse>> try_open_transfer(
    Operation& operation, const admin::v1::OpenTransferRequest& request);
Future<Result<admin::v1::CloseTransferResponse>> try_close_transfer(
    Operation& operation, const admin::v1::CloseTransferRequest& request);
Future<Result<admin::v1::RegisterRepositoryResponse>> try_register_repository(
    Operation& operation, const admin::v1::RegisterRepositoryRequest& request);

// Call it before a volume may lose acknowledged writes. If it is a staging volume, a repeated
// restore then writes everything again.
Future<Status> reset_transfer_cursor(ManagerContext& context, std::string volume_name);

}  // namespace twinblk
