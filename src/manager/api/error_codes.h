#pragma once

#include <grpcpp/support/status.h>

#include <optional>

#include "base/status.h"

namespace twinblk {

// Uses the nearest gRPC code, and puts the exact ErrorCode in the trailer's details.
grpc::Status encode_admin_status(const Status& status);

// Returns nothing for a failure that came from the transport instead of a manager.
std::optional<Status> decode_admin_status(const grpc::Status& status);

}  // namespace twinblk
