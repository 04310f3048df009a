#pragma once

#include <string>

#include "manager/context.h"
#include "proto/security.pb.h"

namespace twinblk {

inline constexpr std::uint64_t kCompleteImageVersion = 1;

// Signs a capability if `host` holds the volume's lease, or builds or needs the image (I23).
Future<Result<proto::SignedCapability>> issue_capability(ManagerContext& context, std::string host,
                                                         std::uint64_t object_id);

// Adds one to a current view, if `host` holds the lease.
Status add_capability(ManagerContext& context, const std::string& host, proto::VolumeView& view);

}  // namespace twinblk
