#pragma once

#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace twinblk {

// Answers a manager's proto::ProbeServersRequest with pings. `rpc_client` outlives `server`.
void register_server_probe(RpcServer& server, RpcClient& rpc_client);

}  // namespace twinblk
