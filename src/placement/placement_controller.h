#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/future.h"
#include "base/status.h"
#include "base/types.h"
#include "io/event_loop.h"
#include "metadata/metadata_store.h"
#include "proto/metadata.pb.h"

namespace twinblk {

class RpcClient;
class RpcServer;

struct PlacementOptions {
  // These two are fixed when the first map is created. A simulation uses about 64 KiB and 8.
  // A power of two from 16 KiB to 16 MiB.
  std::uint64_t chunk_size_bytes = 4 * kMiB;
  // From 1 to 16,384; about 30 for each storage shard that the cluster will have.
  std::uint32_t group_count = 256;
  // A replica that is silent for this long is evicted, so that writes continue. Shards are polled
  // four times in this period.
  Duration eviction_delay = std::chrono::seconds(1);
  // An evicted replica that has not returned after this long is replaced on another node.
  Duration replacement_delay = std::chrono::seconds(15);
};

enum class RedundancyLevel : std::uint8_t {
  kOk,        // Every group has three reachable, caught-up replicas without a known bad block.
  kDegraded,  // Every group is readable and writable, but some lack a copy.
  kCritical,  // There is no map, or some group cannot be read or written.
};

// Sums of the fields of proto::ShardStatus, over the shards that answered.
struct StorageUsage {
  std::uint64_t size_bytes = 0;
  std::uint64_t allocated_bytes = 0;
  std::uint64_t read_bytes = 0;
  std::uint64_t copied_bytes = 0;
};

struct BackendLoad {
  std::map<std::string, StorageUsage> usage_by_node;
  std::uint64_t capacity_iops = 0;
  std::uint64_t completed_io_count = 0;
  std::uint64_t saturated_shard_count = 0;
  bool is_oversubscribed = false;
};

struct RedundancyReport {
  RedundancyLevel level = RedundancyLevel::kCritical;
  std::vector<std::string> problems;  // A few lines for an operator; empty if level is kOk.
  std::vector<std::string> warnings;  // Storage nodes that will soon be full.
  // Stopped nodes that have left a group with bad blocks, and may hold their only intact copy.
  std::set<std::string> required_nodes;
  BackendLoad load;
};

struct GroupLoss {
  std::set<std::string> destroyed_nodes;
  bool is_accepted = false;  // Otherwise the groups are only counted.
  // The next volume id, and the comparison that shows that it is still unallocated.
  std::uint64_t first_intact_volume_id = 0;
  Transaction::Comparison allocator_comparison;
};

// Maintains the placement map under the key prefix "placement/", and serves it to hosts and storage
// nodes through methods that it registers on `rpc_server`. Every manager runs one; they need no
// election. It runs until it is destroyed, and the constructor's references outlive it.
class PlacementController {
 public:
  // `list_storage_nodes` returns the current records of all storage nodes, removed ones included.
  // It may lag behind the store.
  PlacementController(EventLoop& loop, MetadataStore& store, RpcClient& rpc_client,
                      RpcServer& rpc_server,
                      std::function<std::vector<proto::NodeRecord>()> list_storage_nodes,
                      PlacementOptions options);
  ~PlacementController();

  // True once a map exists, which needs registered storage nodes in three racks. From then on
  // volumes can be opened.
  bool is_ready() const;

  // Asks every storage shard for its state now. Takes at most about a second.
  Future<RedundancyReport> check_redundancy();

  // Empties the groups for which placement::is_destroyed_group() holds, and returns their number.
  // After kConflict the caller may repeat it.
  Future<Result<std::uint32_t>> reset_destroyed_groups(GroupLoss loss);

  // True if the loss of a group was accepted after the id of this volume or image was allocated.
  bool may_have_lost_blocks(VolumeId volume_id) const;

  // The number of groups that still need the node's data. A node that is draining or removed can
  // be switched off once this is zero.
  std::uint32_t count_groups_on_node(const std::string& node_name) const;
  // Those among them that have a joining replica.
  std::uint32_t count_copying_groups_on_node(const std::string& node_name) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace twinblk
