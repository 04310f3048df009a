#pragma once

#include "rpc/rpc_server.h"

namespace twinblk {

// Answers proto::ProbeLinkRequest within a second. `loop` and `network` outlive `server`.
void register_link_probe(RpcServer& server, EventLoop& loop, Network& network);

}  // namespace twinblk
