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

// Counts some of the keepers. Every write quorum intersects every restore quorum.
class KeeperQuorum {
 public:
  void add_keeper(const std::string& rack);
  // Counts one of the keepers that were added.
  void count_keeper(const std::string& rack);

  // Half of the keepers, or all outside one rack. So the loss of any one rack leaves one.
  bool is_write_quorum() const;
  // A majority that is not confined to one of several racks.
  bool is_restore_quorum() const;

 private:
  std::multiset<std::string> counted_racks_;
  std::multiset<std::string> other_racks_;
};

}  // namespace twinblk
