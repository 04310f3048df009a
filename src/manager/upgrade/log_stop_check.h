#pragma once

#include <set>
#include <string>
#include <vector>

#include "manager/context.h"

namespace twinblk {

// Surveys the hosts that share a volume with `stopping_nodes`. Describes each volume whose write
// log would be left without a verified copy, or whose guest on another host would find no mirror.
// Fails with kConflict if such a volume has changed during the survey.
Future<Result<std::vector<std::string>>> list_log_stop_blockers(
    ManagerContext& context, const std::set<std::string>& stopping_nodes);

}  // namespace twinblk
