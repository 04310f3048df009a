#pragma once

#include <memory>

#include "host/frontend/vhost_user/device_state.h"
#include "io/net/socket.h"

namespace twinblk::vhost_user {

// Serves the frontend of `socket`, or the one that a holder hands over on it, until it leaves
// (kUnavailable) or violates the protocol, and returns the cause. `shared` outlives the result.
Future<Status> serve_session(ExportState& shared, std::unique_ptr<Socket> socket);

}  // namespace twinblk::vhost_user
