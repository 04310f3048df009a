#pragma once

#include <map>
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

// Counts some of the keepers. Every write quorum intersects every restore quorum and, with
// three racks, every other write quorum.
class KeeperQuorum {
 public:
  void add_keeper(const std::string& name, const std::string& rack);
  // Counts one of the keepers that were added.
  void count_keeper(const std::string& name);

  // All keepers outside one rack, or a restore quorum in which the last name breaks a tie.
  bool is_write_quorum() const;
  // A majority that is not confined to one of several racks.
  bool is_restore_quorum() const;

 private:
  std::map<std::string, std::string> racks_;  // By name.
  std::string last_counted_name_;
  std::multiset<std::string> counted_racks_;
  std::multiset<std::string> other_racks_;
};

}  // namespace twinblk
