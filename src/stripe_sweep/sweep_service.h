#pragma once

#include <memory>

#include "stripe/exclusion_checker.h"
#include "stripe/server_context.h"

namespace twinblk::stripe {

// Periodically deletes the units of the shard's drives that positive evidence excludes (B7), until
// it is destroyed. Destroy its users first.
std::unique_ptr<ExclusionChecker> start_sweep_service(ServerContext& context);

}  // namespace twinblk::stripe
