#pragma once

#include <memory>

#include "backend/api/server_context.h"

namespace twinblk::stripe {

// Serves the replicas of root groups on the shard's drives. It owns the records whose keys start
// with "root/".
std::unique_ptr<ServerService> start_root_service(ServerContext& context);

}  // namespace twinblk::stripe
