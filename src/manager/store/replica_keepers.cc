#include "manager/store/replica_keepers.h"

#include <map>
#include <utility>

#include "placement/placement_map.h"

namespace twinblk {

std::set<std::string> select_replica_keepers(const std::vector<proto::NodeRecord>& nodes) {
  std::map<std::string, std::string> racks_by_name;
  std::map<std::string, std::string> draining_racks_by_name;
  for (const proto::NodeRecord& node : nodes) {
    if (node.role() == proto::NODE_ROLE_STORAGE && !node.is_removed()) {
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
