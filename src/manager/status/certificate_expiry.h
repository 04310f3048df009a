#pragma once

#include <string>
#include <vector>

#include "manager/context.h"

namespace twinblk {

// Describes each certificate of a running node or etcd member that expires within 30 days.
// It asks the nodes that are not in `lifetimes`.
Future<std::vector<std::string>> list_expiring_certificates(
    ManagerContext& context, std::map<std::string, std::chrono::seconds> lifetimes);

}  // namespace twinblk
