#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/loop/event_loop.h"
#include "manager/placement/controller_options.h"
#include "manager/placement/redundancy_report.h"
#include "metadata/metadata_store.h"
#include "metadata/placement/group_table.h"
#include "proto/metadata.pb.h"

namespace twinblk {
class RpcClient;
class RpcServer;
}  // namespace twinblk

namespace twinblk::stripe {

// The manager's records. They may lag behind the store.
struct ClusterInventory {
  std::vector<proto::NodeRecord> storage_nodes;  // Removed ones included.
  std::size_t host_count = 1;
  std::size_t volume_count = 0;
  // It fails once the flags of a node differ from those in `storage_nodes`.
  std::optional<Transaction::Comparison> flag_comparison;
};

struct GroupLoss {
  std::set<std::string> destroyed_nodes;
  bool is_accepted = false;  // Otherwise the groups are only counted.
  // The next volume id, and the comparison that shows that it is still unallocated.
  std::uint64_t first_intact_volume_id = 0;
  Transaction::Comparison allocator_comparison;
};

// Of the groups that cannot be repaired without the destroyed nodes.
struct AbandonedGroupCounts {
  std::uint32_t lost_count = 0;  // The other drives are too few to read them.
  // The others. They lose only stripes that lacked units on the remaining drives already.
  std::uint32_t blocked_count = 0;

  std::uint32_t get_total_count() const { return lost_count + blocked_count; }
};

struct DriveDescription {
  proto::Drive drive;
  // "up", "draining", "removed", "suspended", "failed", "missing" or "down".
  std::string state;
  std::string error;
  proto::DriveStatus status;      // Empty unless it answered and works.
  std::uint32_t group_count = 0;  // Of the groups that need it.
};

// Maintains the drives and groups in etcd, and serves them to hosts and storage servers. Every
// manager runs one; they need no election. It runs until it is destroyed, and outlives its Futures.
class GroupController {
 public:
  virtual ~GroupController() = default;

  // True once groups exist, which needs registered storage nodes in three racks. From then on
  // volumes can be opened.
  virtual bool is_ready() const = 0;

  // Asks every storage shard for its state now. Takes at most about a second.
  virtual Future<RedundancyReport> check_redundancy() = 0;

  // Gives up the groups that depend on the destroyed nodes, and counts them. After kConflict
  // the caller may repeat it.
  virtual Future<Result<AbandonedGroupCounts>> reset_destroyed_groups(GroupLoss loss) = 0;

  // Afterward the table has every change that was committed before the call.
  virtual Future<Status> read_current_table() = 0;

  // The number of groups that still need the node's data. A node that is draining or removed can
  // be switched off once this is zero.
  virtual std::uint32_t count_groups_on_node(const std::string& node_name) const = 0;
  // Those among them whose data is being copied.
  virtual std::uint32_t count_copying_groups_on_node(const std::string& node_name) const = 0;
  // Those among them whose stripes the volumes must rewrite with a narrower code.
  virtual std::uint32_t count_closed_groups_on_node(const std::string& node_name) const = 0;

  // Returns a random root group among those with the most in-sync replicas. Fails with
  // kUnavailable while none can store a root.
  virtual Result<GroupId> choose_root_group() = 0;

  // Asks every server for its state now.
  virtual Future<Result<std::vector<DriveDescription>>> describe_drives() = 0;
  // Stores the operator's flags of a drive of the node. After kConflict the caller may repeat it.
  virtual Future<Status> set_drive_flags(std::string node_name, DriveId drive_id, bool is_draining,
                                         bool is_removed) = 0;

  // This manager's copy. References into it are valid until the next suspension.
  virtual const GroupTable& get_table() const = 0;
};

// Registers its methods on `rpc_server`, which is destroyed first. The other references outlive the
// result.
std::unique_ptr<GroupController> start_group_controller(
    EventLoop& loop, MetadataStore& store, RpcClient& rpc_client, RpcServer& rpc_server,
    std::function<ClusterInventory()> get_inventory, ControllerOptions options);

}  // namespace twinblk::stripe
