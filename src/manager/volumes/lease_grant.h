#pragma once

#include <cstdint>

#include "manager/context.h"

namespace twinblk {

// The lease that an attach may grant in its own transaction; see proto/lease_grant.proto.
struct LeaseGrant {
  proto::Copy holder;
  std::uint64_t nonce = 0;  // Zero if the host has to acquire the lease itself.
};

// Calls the volume's shard on `host`, and fails only if that does not answer. The transaction must
// compare the record of `host` (I25).
Future<Result<LeaseGrant>> prepare_attach(ManagerContext& context, const proto::NodeRecord& host,
                                          const proto::VolumeRecord& volume, Duration timeout);

}  // namespace twinblk
