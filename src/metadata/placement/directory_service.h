#pragma once

#include <memory>

#include "backend/api/server_context.h"
#include "metadata/placement/group_cache.h"

namespace twinblk::stripe {

// A server shard's part in the placement: it passes its copy of the table on, refreshes it at a
// manager's request, lists the groups that its drives store, and probes other servers. `cache` is
// context.groups.
std::unique_ptr<ServerService> start_directory_service(ServerContext& context, GroupCache& cache);

// Call it on each response to `request`. It keeps the polls of an unchanged server small.
void omit_known_groups(const proto::GetStripeServerStatusRequest& request,
                       proto::StripeServerStatus& status);

}  // namespace twinblk::stripe
