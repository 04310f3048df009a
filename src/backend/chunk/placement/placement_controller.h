#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/future.h"
#include "base/status.h"
#include "base/types.h"
#include "io/loop/event_loop.h"
#include "metadata/backend_controller.h"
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

// Maintains the placement map under the key prefix "placement/", and serves it to hosts and storage
// nodes through methods that it registers on `rpc_server`. Every manager runs one; they need no
// election. It runs until it is destroyed, and the constructor's references outlive it.
class PlacementController final : public BackendController {
 public:
  // `list_storage_nodes` returns the current records of all storage nodes, removed ones included.
  // It may lag behind the store.
  PlacementController(EventLoop& loop, MetadataStore& store, RpcClient& rpc_client,
                      RpcServer& rpc_server,
                      std::function<std::vector<proto::NodeRecord>()> list_storage_nodes,
                      PlacementOptions options);
  ~PlacementController() override;

  bool is_ready() const override;
  Future<RedundancyReport> check_redundancy() override;
  // Empties the groups for which placement::is_destroyed_group() holds.
  Future<Result<std::uint32_t>> reset_destroyed_groups(GroupLoss loss) override;
  bool may_have_lost_blocks(VolumeId volume_id) const override;
  std::uint32_t count_groups_on_node(const std::string& node_name) const override;
  std::uint32_t count_copying_groups_on_node(const std::string& node_name) const override;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace twinblk
