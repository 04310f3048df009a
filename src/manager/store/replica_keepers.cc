#include "manager/store/replica_keepers.h"

#include <algorithm>
#include <map>
#include <utility>

#include "placement/placement_map.h"

namespace twinblk {
namespace {

bool is_one_rack(const std::multiset<std::string>& racks) {
  return !racks.empty() && *racks.begin() == *racks.rbegin();
}

// True if `racks` has one rack, and `other_racks` has another.
bool is_confined(const std::multiset<std::string>& racks,
                 const std::multiset<std::string>& other_racks) {
  return is_one_rack(racks) && other_racks.count(*racks.begin()) < other_racks.size();
}

}  // namespace

void KeeperQuorum::add_keeper(const std::string& name, const std::string& rack) {
  racks_[name] = rack;
  other_racks_.insert(rack);
}

void KeeperQuorum::count_keeper(const std::string& name) {
  counted_racks_.insert(other_racks_.extract(racks_.at(name)));
  last_counted_name_ = std::max(last_counted_name_, name);
}

bool KeeperQuorum::is_write_quorum() const {
  const bool has_last_name = racks_.upper_bound(last_counted_name_) == racks_.end();
  const bool is_majority = counted_racks_.size() + (has_last_name ? 1 : 0) > other_racks_.size();
  return other_racks_.empty() || is_confined(other_racks_, counted_racks_) ||
         (is_majority && !is_confined(counted_racks_, other_racks_));
}

bool KeeperQuorum::is_restore_quorum() const {
  return counted_racks_.size() > other_racks_.size() && !is_confined(counted_racks_, other_racks_);
}

std::set<std::string> select_replica_keepers(const std::vector<proto::NodeRecord>& nodes) {
  std::map<std::string, std::string> racks_by_name;
  std::map<std::string, std::string> draining_racks_by_name;
  for (const proto::NodeRecord& node : nodes) {
    if (node.role() == proto::NODE_ROLE_STORAGE && !node.is_removed() && !node.is_absent()) {
      (node.is_draining() ? draining_racks_by_name : racks_by_name)[node.name()] = node.rack();
    }
  }
  // A drained node may be switched off, but no drain completes without that many other nodes.
  if (std::ssize(racks_by_name) < placement::kReplicaCount) {
    racks_by_name.merge(draining_racks_by_name);
  }
  std::map<std::string, std::size_t> counts_by_rack;
  std::set<std::pair<std::size_t, std::string>> ranked_names;
  for (const auto& [name, rack] : racks_by_name) {
    ranked_names.emplace(counts_by_rack[rack]++, name);
  }
  std::set<std::string> keepers;
  for (const auto& [rank, name] : ranked_names) {
    if (keepers.size() < kMaxReplicaKeeperCount) {
      keepers.insert(name);
    }
  }
  return keepers;
}

}  // namespace twinblk
