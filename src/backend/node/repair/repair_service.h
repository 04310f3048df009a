#pragma once

#include <memory>

#include "backend/api/exclusion_checker.h"
#include "backend/api/server_context.h"

namespace twinblk::stripe {

// Rebuilds the units that the shard's drives lack or hold damaged, erases those of groups that they
// have left, and reports the GroupStatus of their unit groups (B11).
std::unique_ptr<ServerService> start_repair_service(ServerContext& context,
                                                    ExclusionChecker& exclusions);

}  // namespace twinblk::stripe
