#pragma once

#include "backend/api/server_context.h"
#include "backend/node/unit_service.h"

namespace twinblk::stripe {

// Registers GetDriveSpaceRequest. The arguments outlive the RPC server.
void register_space_method(ServerContext& context, const ServedDrives& drives);

}  // namespace twinblk::stripe
