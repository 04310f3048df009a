#pragma once

// Changes of a volume's snapshots and references. docs/design/snapshots.md has the rules.

#include <cstdint>

#include "manager/operation.h"
#include "proto/snapshot.pb.h"

namespace twinblk {

struct RootChangeOptions {
  // The holder first destages every write that was acknowledged before the operation began.
  bool should_destage = false;
  // The holder first destages through this record, such as that of a snapshot.
  Sequence min_destaged_sequence{};
};

// Makes one attempt to commit `changes`, which may be empty, and returns the catalog once that
// commit is anchored (B5). It calls the lease holder, or gives a host a root lease, so the volume
// may be detached, refused or hidden. The volume's record may change.
//
// kTimeout, kConflict and kUnavailable ask for another attempt, and the changes may take effect.
// kNotFound: the volume's record is gone, or a reference names a snapshot that the root lacks.
// kRefused: the root is refused, or `options` need a log that is.
Future<Result<proto::SnapshotCatalog>> change_root(Operation& operation, std::uint64_t volume_id,
                                                   proto::RootChanges changes,
                                                   RootChangeOptions options = {});

}  // namespace twinblk
