#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "metadata/metadata_store.h"
#include "proto/metadata.pb.h"
#include "proto/restore.pb.h"

namespace twinblk {

inline constexpr std::size_t kMaxReplicaNodeCount = 9;
inline constexpr const char* kReplicaNodesKey = "keepers";

using ReplicaNodeSet = std::map<std::string, std::string>;     // Racks by name.
using ReplicaNodeRevisions = std::map<std::string, Revision>;  // By name.

// Returns the storage nodes that should keep a replica of the metadata: up to
// kMaxReplicaNodeCount, spread over the racks and not draining. The managers send each of them
// every change, so the number is bounded.
std::set<std::string> select_replica_nodes(const std::vector<proto::NodeRecord>& nodes);

// Counts some of the replica nodes. Every write quorum intersects every restore quorum and every
// other write quorum.
class ReplicaNodeQuorum {
 public:
  void add_replica_node(const std::string& name, const std::string& rack);
  // Counts one of the replica nodes that were added.
  void count_replica_node(const std::string& name);

  // All replica nodes outside one rack, or a restore quorum. In both, the last name breaks a tie.
  bool is_write_quorum() const;
  // A majority that is not confined to one of several racks.
  bool is_restore_quorum() const;

 private:
  std::map<std::string, std::string> racks_;  // By name.
  std::string last_counted_name_;
  std::multiset<std::string> counted_racks_;
  std::multiset<std::string> other_racks_;
};

// The replica nodes whose replicas count (I22). They follow select_replica_nodes() as in Raft's
// joint consensus, so the quorums before and after a change intersect. It performs no I/O.
class ReplicaNodeConfiguration {
 public:
  // `stored_value` is that of kReplicaNodesKey. Without one, the selected replica nodes count. An
  // unparsable one is not replaced, and a quorum then needs all of them.
  ReplicaNodeConfiguration(const std::optional<std::string>& stored_value,
                           const std::vector<proto::NodeRecord>& nodes);

  // Those that count.
  std::set<std::string> list_members() const;
  // Also the selected replica nodes, which fetch a replica before they count.
  const std::set<std::string>& get_recipients() const { return recipients_; }
  bool needs_change() const;

  // These require a ReplicaNodeQuorum of each set, and are false if there is no replica node.
  bool is_write_quorum(const std::set<std::string>& names) const;
  bool is_restore_quorum(const std::set<std::string>& names) const;
  // The highest revision that a write quorum has reached, or zero.
  Revision find_quorum_revision(const ReplicaNodeRevisions& revisions) const;

  // True if `names` could confirm a command once the change is complete.
  bool is_selected_quorum(const std::set<std::string>& names) const;
  // Returns the next step of a change, given the replica nodes that have stored the current record.
  std::optional<proto::ReplicaNodeRecord> plan_change(const std::set<std::string>& names) const;
  // The result of a complete change.
  proto::ReplicaNodeRecord make_selected_record() const;

 private:
  std::vector<ReplicaNodeSet> sets_;
  ReplicaNodeSet selected_;
  std::set<std::string> recipients_;
  std::set<std::string> lost_names_;  // Those that are is_absent.
  bool is_stored_ = false;
  bool is_unreadable_ = false;
};

// Those that have reached `revision`, which is positive.
std::set<std::string> list_replica_nodes_at(const ReplicaNodeRevisions& revisions,
                                            Revision revision);

}  // namespace twinblk
