#pragma once

#include <cstdint>

#include "manager/context.h"
#include "proto/stripe_root.pb.h"

namespace twinblk {

// Returns the size of a salvaged copy of `source`, whose root is `root`. An unverified record may
// be older than a growth, so the result then includes the last block that the backend holds.
Future<Result<std::uint64_t>> find_salvage_size(ManagerContext& context, proto::VolumeRecord source,
                                                proto::Root root);

}  // namespace twinblk
