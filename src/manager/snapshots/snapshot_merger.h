#pragma once

#include <cstdint>
#include <set>

#include "manager/restore/plan_values.h"

namespace twinblk {

// Keeps every export from being served before a lift, also that of a deleted volume.
void refuse_exports(PlanValues& values);

// Gives the volumes whose refusal a restore lifts the snapshots, exports and schedules of the
// verified history `former`. No command has changed those while the volumes were refused.
void replace_snapshot_records(const PlanValues& former, const std::set<std::uint64_t>& volume_ids,
                              PlanValues& values);

// Ends the exports of deleted volumes that `former` has ended, and verifies the others. A refusal
// has taken them from an older source, and no command can have created one since.
void merge_remaining_exports(const PlanValues& former, const proto::ClusterRecord& former_cluster,
                             PlanValues& values);

}  // namespace twinblk
