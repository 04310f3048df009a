#pragma once

#include <string>
#include <vector>

#include "manager/context.h"

namespace twinblk {

// Describes each certificate of a running node or etcd member that expires within 30 days.
Future<std::vector<std::string>> list_expiring_certificates(ManagerContext& context);

}  // namespace twinblk
