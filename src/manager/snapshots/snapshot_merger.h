#pragma once

#include <cstdint>
#include <set>

#include "manager/restore/plan_values.h"

namespace twinblk {

// Gives the volumes whose refusal a restore lifts the snapshots, exports and schedules of the
// verified history `former`. No command has changed those while the volumes were refused.
void replace_snapshot_records(const PlanValues& former, const std::set<std::uint64_t>& volume_ids,
                              PlanValues& values);

}  // namespace twinblk
