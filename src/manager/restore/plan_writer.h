#pragma once

#include "manager/restore/restore_plan.h"

namespace twinblk {

// Replaces the contents of `store` by `values`, and so ends the restore. `generation` is the
// restore's record with etcd's own revision. It fails with kConflict once another call has begun.
// With `is_staged`, it changes no other key before read_staged_plan() would return `values`. The
// references outlive the result.
Future<Status> write_restore_plan(MetadataStore& store, proto::GenerationRecord generation,
                                  const PlanValues& values, bool is_staged);

// Returns no value unless that restore has staged its whole plan.
Future<Result<PlanValues>> read_staged_plan(MetadataStore& store, std::uint64_t restore_id);

}  // namespace twinblk
