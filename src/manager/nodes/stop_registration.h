#pragma once

#include <cstdint>
#include <string>

#include "manager/context.h"

namespace twinblk {

// Records that the process is making a planned stop, so that no later transaction opens a fragment
// on it. After success, the cache has every fragment that was opened on it before.
Future<Status> register_planned_stop(ManagerContext& context, std::string host,
                                     std::uint64_t incarnation);

}  // namespace twinblk
