#pragma once

#include <memory>

#include "backend/backend.h"
#include "io/event_loop.h"
#include "io/network.h"

namespace twinblk {

class ManagerClient;
class RpcClient;

// Returns the client of the storage nodes. It needs a manager to open a volume and to learn of
// placement changes, but not to read or write while the replicas are healthy. It sends nothing
// before the first open_volume(). The arguments outlive the result.
std::unique_ptr<Backend> create_replicated_backend(EventLoop& loop, RpcClient& rpc_client,
                                                   ManagerClient& manager_client);

// The same, with RPC and manager clients of its own.
std::shared_ptr<Backend> connect_to_backend(EventLoop& loop, std::shared_ptr<Network> network,
                                            std::vector<Endpoint> managers);

}  // namespace twinblk
