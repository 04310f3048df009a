#pragma once

#include <string>

#include "manager/context.h"
#include "proto/security.pb.h"

namespace twinblk {

// The version of the volume's current capabilities. The release of a lease raises the epoch, and so
// does the next grant.
inline std::uint64_t get_access_version(const proto::VolumeRecord& volume) {
  return volume.lease().host().empty() ? volume.epoch() : volume.lease().epoch();
}

// Signs a capability if `host` holds the volume's lease, and, if the request includes it, a reader
// capability if one of the host's volumes descends from that volume (I23).
Future<Result<proto::SignedCapability>> issue_capability(ManagerContext& context, std::string host,
                                                         proto::GetCapabilityRequest request);

// Adds one to a current view, if `host` holds the lease.
Status add_capability(ManagerContext& context, const std::string& host, proto::VolumeView& view);

}  // namespace twinblk
