#pragma once

// Lifts refusals (I22). The verified records from before a restore that refused every volume are
// added to the current ones, so nothing that either history confirmed is undone. It performs no
// I/O.

#include "manager/restore/plan_values.h"
#include "manager/restore/restore_sources.h"

namespace twinblk {

struct MergeInput {
  const PlanValues& former;
  const RestoreReports& reports;
  std::uint64_t generation = 0;      // That the restore begins.
  Revision refused_revision = 0;     // Of the refusal's source.
  bool has_marked_commands = false;  // As in proto::Refusal.
};

void merge_histories(const MergeInput& input, PlanValues& values);

}  // namespace twinblk
