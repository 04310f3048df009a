#pragma once

// The parent of a new clone, and its reference (B10).

#include "manager/operation.h"
#include "proto/admin.pb.h"

namespace twinblk {

// The id of the snapshot that a salvage takes for its target. It differs from every volume id,
// since a host's saved cache has one id space for both.
constexpr std::uint64_t make_salvage_snapshot_id(std::uint64_t target_id) { return ~target_id; }

proto::ParentSnapshot make_parent(const proto::VolumeRecord& volume, std::uint64_t snapshot_id,
                                  std::uint64_t size_bytes);

// Fails with kTimeout while the volume is a clone whose reference does not protect its inherited
// data yet. Nothing may depend on such a volume.
Status require_complete_clone(const proto::VolumeRecord& volume);
// Fails with kFailedPrecondition if `volume` has too many keys for another generation of clones.
Future<Status> require_key_capacity(ManagerContext& context, proto::VolumeRecord volume);

// Makes the new `volume` a clone, if the request names an image or a snapshot. Its size defaults to
// the parent's. The result has the comparisons that fail once that name is deleted.
Future<Result<Transaction>> set_clone_parent(ManagerContext& context,
                                             const admin::v1::CreateVolumeRequest& request,
                                             proto::VolumeRecord& volume);

// Adds the reference of a stored, incomplete clone that has a root, and marks its record complete.
// If the snapshot is gone, it deletes the clone and fails with kNotFound. It does nothing for other
// volumes.
Future<Status> complete_clone(Operation& operation, proto::VolumeView& view);

}  // namespace twinblk
