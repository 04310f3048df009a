#pragma once

#include <set>
#include <string>
#include <vector>

#include "proto/metadata.pb.h"

namespace twinblk {

inline constexpr std::size_t kMaxReplicaKeeperCount = 9;

// Returns the storage nodes that keep a replica of the metadata: up to kMaxReplicaKeeperCount,
// spread over the racks and not draining. The managers send each of them every change, so the
// number is bounded.
std::set<std::string> select_replica_keepers(const std::vector<proto::NodeRecord>& nodes);

}  // namespace twinblk
