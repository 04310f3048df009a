#pragma once

#include <set>
#include <string>
#include <vector>

#include "manager/operation.h"
#include "manager/placement/comparison_tracker.h"

namespace twinblk {

// Polls the storage nodes, and describes the groups of `stopping_nodes` that would be left without
// a spare unit or a quorum of their roots. A member counts only if the poll shows it complete.
// `comparisons` lasts from one call to the next.
Future<Result<std::vector<std::string>>> list_backend_stop_blockers(
    AdminServices& services, stripe::ComparisonTracker& comparisons,
    const std::set<std::string>& stopping_nodes);

}  // namespace twinblk
