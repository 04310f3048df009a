#pragma once

#include "base/future.h"
#include "manager/context.h"

namespace twinblk {

// Slowly connects to every host shard of a large fleet, and keeps those connections from going
// idle. A burst of commands or a `status` then does not wait for thousands of TLS handshakes on the
// manager's thread. Never completes.
Future<> keep_host_connections(ManagerContext& context);

}  // namespace twinblk
