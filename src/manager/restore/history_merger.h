#pragma once

// Lifts refusals (I22). The proven records from before a restore that refused every volume are
// added to the current ones, so nothing that either history confirmed is undone. It performs no
// I/O.

#include "manager/restore/plan_values.h"
#include "manager/restore/restore_sources.h"

namespace twinblk {

struct MergeInput {
  const PlanValues& former;
  const RestoreReports& reports;
  std::uint64_t generation = 0;  // That the restore begins.
  bool is_map_outdated = false;  // A node has seen a later one than the current map.
  bool has_every_storage_journal = false;
  Revision refused_revision = 0;  // Of the refusal's source.
};

// Returns false, and lifts no refusal, while the in-sync replicas of a placement group are not
// known to hold the former history's writes.
bool merge_histories(const MergeInput& input, PlanValues& values);

}  // namespace twinblk
