#pragma once

#include <memory>

#include "backend/api/server_context.h"

namespace twinblk::stripe {

// Periodically loads the checkpoint and the commit records of the volumes whose root group has its
// first in-sync member on this shard, and reports those that are lost. Repair compares the members
// of a group, so it cannot find a stripe that none of them has.
std::unique_ptr<ServerService> start_map_audit(ServerContext& context);

}  // namespace twinblk::stripe
