#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "manager/context.h"
#include "proto/stripe_root.pb.h"

namespace twinblk {

// The parent is first. A record keeps its parent until the root has lost it, so the result includes
// every volume that a read of `volume` may need.
std::vector<std::uint64_t> list_ancestor_ids(const MetadataCache& cache,
                                             const proto::VolumeRecord& volume);

// Stores in the new `clone` the ancestors that the roots name beyond the first one without a
// record.
Future<Status> add_unlisted_ancestors(ManagerContext& context, proto::Root parent_root,
                                      proto::VolumeRecord& clone);

// Returns the volumes without a record that a listed volume may need, and their ancestors. It reads
// their roots, and fails if one is missing. The result can only shrink until the next restore.
Future<Result<std::set<std::uint64_t>>> find_unlisted_ancestors(ManagerContext& context);

}  // namespace twinblk
