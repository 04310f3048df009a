#pragma once

#include "manager/restore/restore_plan.h"

namespace twinblk {

// Replaces the contents of `store` by `plan`, and so ends the restore. `generation` is the
// restore's record with etcd's own revision. It fails with kConflict once another call has begun.
// The references outlive the result.
Future<Status> write_restore_plan(MetadataStore& store, proto::GenerationRecord generation,
                                  const RestorePlan& plan);

}  // namespace twinblk
