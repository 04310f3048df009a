#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "manager/context.h"
#include "proto/security.pb.h"

namespace twinblk {

// Returns the volumes for which `host` may read `object_id`, an ancestor of theirs (I23). The cache
// is synchronized.
std::vector<proto::Capability::Dependent> find_reader_dependents(const ManagerContext& context,
                                                                 const std::string& host,
                                                                 std::uint64_t object_id);

}  // namespace twinblk
