#pragma once

#include <string>
#include <vector>

#include "support/cluster/simulated_cluster.h"

namespace twinblk {

// What one shard of a node has stored.
struct ShardState {
  SimulatedDevice::Snapshot device;
  std::string journal;
  std::uint64_t format_id = 0;  // Set only in a ForeignState.
  // A drive's label names its cluster. That of a cache device of the first release does not.
  std::uint64_t label_cluster_id = 0;
};

// What a host with dirty data and a storage node of another cluster leave after a power loss.
struct ForeignState {
  const ShardState& get_shard_state(NodeType type) const {
    return type == NodeType::kHost ? host : storage;
  }

  ShardState host;
  ShardState storage;
};

// As `twinblk drive list` prints it.
inline std::string format_drive_id(const SimulatedDevice::Snapshot& contents) {
  return fmt::format("{:016x}", read_drive_id(contents));
}

// Runs another cluster, in a simulator of its own, whose devices have the sizes of `cluster`'s.
ForeignState create_foreign_state(SimulatedCluster& cluster);

}  // namespace twinblk
