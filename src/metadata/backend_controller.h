#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/future.h"
#include "base/status.h"
#include "base/types.h"
#include "metadata/metadata_store.h"

namespace twinblk {

enum class RedundancyLevel : std::uint8_t {
  kOk,        // Every member of every group is reachable and has all of its data intact.
  kDegraded,  // Every group is readable and writable, but some lack a copy.
  kCritical,  // There are no groups, or some group cannot be read or written.
};

// Sums over the working devices that answered.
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

// What a manager's commands need from the controller of the storage nodes, on either backend.
class BackendController {
 public:
  virtual ~BackendController() = default;

  // True once groups exist, which needs registered storage nodes in three racks. From then on
  // volumes can be opened.
  virtual bool is_ready() const = 0;

  // Asks every storage shard for its state now. Takes at most about a second.
  virtual Future<RedundancyReport> check_redundancy() = 0;

  // Gives up the groups that depend on the destroyed nodes, and returns their number. After
  // kConflict the caller may repeat it.
  virtual Future<Result<std::uint32_t>> reset_destroyed_groups(GroupLoss loss) = 0;

  // True if the loss of a group was accepted after the id of this volume or image was allocated.
  virtual bool may_have_lost_blocks(VolumeId volume_id) const = 0;

  // The number of groups that still need the node's data. A node that is draining or removed can
  // be switched off once this is zero.
  virtual std::uint32_t count_groups_on_node(const std::string& node_name) const = 0;
  // Those among them whose data is being copied.
  virtual std::uint32_t count_copying_groups_on_node(const std::string& node_name) const = 0;
};

}  // namespace twinblk
