#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/types.h"
#include "manager/store/metadata_history.h"
#include "metadata/replica/metadata_replica.h"

namespace twinblk {

// Decides whether a node's state directory and device belong to this cluster (I25), and remembers
// the recent refusals. It performs no I/O. Its errors have kRefused and name the next step.
class ClusterMembership {
 public:
  // `replica` is the manager's copy of etcd, and outlives this object.
  explicit ClusterMembership(const MetadataReplica& replica) : replica_(replica) {}

  // Compares the cluster ids of the node's journal and device label with `generation`.
  Status check_cluster_ids(const proto::GenerationRecord& generation, const std::string& node_name,
                           const proto::MetadataPosition& position, TimePoint now);
  // Judges a device by its contents, since its label may not name a cluster yet.
  Status check_device_contents(std::uint64_t cluster_id, const std::string& node_name,
                               const proto::DeviceOrigin& device, TimePoint now);
  // For a claim of a rollback that no manager has signed, such as a position from an earlier
  // release or authority. It fails with `error` only until a second node makes one too.
  Status check_unverified_claim(const std::string& node_name, Status error, TimePoint now);
  // Records that a node of this cluster is refused because of its position, and returns `error`.
  Status refuse_member(const std::string& node_name, Status error, TimePoint now);

  // True if the recently refused nodes of `cluster_id` show that etcd was emptied: it has no
  // placement map, and they are at least two, not all provisional, and outnumber the nodes that it
  // lists.
  bool is_etcd_emptied(std::uint64_t cluster_id, TimePoint now) const;
  std::vector<std::string> list_recent_refusals(TimePoint now) const;
  bool is_refused_member(const std::string& node_name, TimePoint now) const;
  // True if a refused node shows `cluster_id`. A node without an id could belong to any cluster, so
  // otherwise one must have registered or been refused, and so must each of `required_names`.
  bool has_possible_member(std::uint64_t cluster_id, const std::set<std::string>& required_names,
                           TimePoint now) const;

 private:
  struct Refusal {
    Status error;
    std::uint64_t journal_cluster_id = 0;  // Zero if only the device is foreign.
    bool is_provisional = false;
    TimePoint expiry;
    Revision node_revision = 0;  // A registration changes it, and so ends the refusal.
    bool is_member = false;
    std::uint64_t device_cluster_id = 0;
  };

  bool is_current(const std::string& node_name, const Refusal& refusal, TimePoint now) const;
  std::set<std::string> list_members() const;
  Status record_refusal(const std::string& node_name, Status error,
                        const proto::MetadataPosition& journal_position, TimePoint now);
  std::uint64_t find_map_id(std::uint64_t cluster_id);
  bool has_foreign_log(const std::string& node_name, const proto::DeviceOrigin& device) const;

  const MetadataReplica& replica_;
  std::map<std::string, Refusal> refusals_;          // By node name.
  std::map<std::string, TimePoint> claim_expiries_;  // By node name.
  std::map<std::uint64_t, std::uint64_t> map_ids_;   // By cluster id.
};

// A cluster without a placement map holds no guest data, and may be an emptied etcd.
bool has_placement_map(const MetadataReplica& replica);

}  // namespace twinblk
