#pragma once

// The choice of the host that commits to a volume's root; see docs/design/snapshots.md.

#include <cstddef>

#include "manager/operation.h"

namespace twinblk {

// A host gets a root lease only while it holds fewer leases of volumes that are not attached to it.
// So long copies cannot delay collection, and neither delays a command.
inline constexpr std::size_t kMaxLeaseCountForFlattening = 2;
inline constexpr std::size_t kMaxLeaseCountForCollection = 8;
inline constexpr std::size_t kMaxLeaseCountForCommand = 64;

// Waits until no restore can undo a record that this manager has read (I22). Call it before a
// change of a root that is safe only under such a record.
Future<Status> wait_for_durable_records(Operation& operation);

// Returns false only if other hosts or the storage nodes of the volume's root answer, and none of
// them reaches its lease holder.
Future<bool> check_holder_may_run(ManagerContext& context, const proto::VolumeView& view);

// Succeeds if the volume's lease holder answers, or once a host has a root lease, which updates
// `view`. Gives kTimeout while one of the volume's own hosts is expected to take the lease.
Future<Status> ensure_lease_holder(Operation& operation, proto::VolumeView& view,
                                   std::size_t max_lease_count);

}  // namespace twinblk
