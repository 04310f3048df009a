#pragma once

// Merges the effects of the commands about revoked names and drives in a lift (I22).

#include "manager/restore/history_merger.h"

namespace twinblk {

// For each name or drive, these keep the current state if a command has set it since the refusal,
// and otherwise take the former one. Call them before the nodes' records are merged.
void merge_revocations(const MergeInput& input, PlanValues& values);
void merge_drive_flags(const MergeInput& input, PlanValues& values);

}  // namespace twinblk
