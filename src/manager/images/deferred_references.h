#pragma once

// The references of clones whose parent could commit nothing, because its map was lost. The
// parent's record holds them, and a lease holder commits them before any deletion (B10).

#include <cstdint>

#include "manager/operation.h"

namespace twinblk {

// Stores the reference of an incomplete `clone`. Fails with `refusal`, the error of its commit,
// unless the parent's snapshot exists and is readable without the lost part of the map.
Future<Status> defer_clone_reference(Operation& operation, proto::VolumeRecord clone,
                                     Status refusal);
// Call it before the reference is removed from the root. The parent need not have it, or exist.
Future<Status> remove_deferred_reference(ManagerContext& context, std::uint64_t parent_id,
                                         std::uint64_t clone_id);

}  // namespace twinblk
