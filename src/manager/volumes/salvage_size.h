#pragma once

#include <cstdint>

#include "backend/api/backend.h"
#include "manager/context.h"
#include "manager/volumes/salvaged_log.h"
#include "proto/stripe_root.pb.h"

namespace twinblk {

// Returns the size of a salvaged copy of `source`, whose root is `root`. An unverified record may
// be older than a growth, so the result then includes the last block that the backend holds.
Future<Result<std::uint64_t>> find_salvage_size(ManagerContext& context, proto::VolumeRecord source,
                                                proto::Root root);

// The same for a source whose map or root is lost. `stripes` may be null. The result also includes
// the blocks of `log`.
Future<Result<std::uint64_t>> find_full_copy_size(proto::VolumeRecord source,
                                                  BackendVolume& stripes, const SalvagedLog& log);

}  // namespace twinblk
