#include "manager/store/replica_nodes.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "manager/store/records.h"

namespace twinblk {
namespace {

constexpr int kMinReplicaNodeCount = 3;
bool is_one_rack(const std::multiset<std::string>& racks) {
  return !racks.empty() && *racks.begin() == *racks.rbegin();
}

// True if `racks` has one rack, and `other_racks` has another.
bool is_confined(const std::multiset<std::string>& racks,
                 const std::multiset<std::string>& other_racks) {
  return is_one_rack(racks) && other_racks.count(*racks.begin()) < other_racks.size();
}

ReplicaNodeQuorum count_replica_nodes(const ReplicaNodeSet& replica_nodes,
                                      const std::set<std::string>& names) {
  ReplicaNodeQuorum quorum;
  for (const auto& [name, rack] : replica_nodes) {
    quorum.add_replica_node(name, rack);
    if (names.contains(name)) {
      quorum.count_replica_node(name);
    }
  }
  return quorum;
}

bool has_write_quorums(const std::vector<ReplicaNodeSet>& sets,
                       const std::set<std::string>& names) {
  return std::ranges::all_of(sets, [&](const ReplicaNodeSet& replica_nodes) {
    return !replica_nodes.empty() && count_replica_nodes(replica_nodes, names).is_write_quorum();
  });
}

proto::ReplicaNodeRecord encode_sets(const std::vector<ReplicaNodeSet>& sets) {
  proto::ReplicaNodeRecord record;
  for (const ReplicaNodeSet& replica_nodes : sets) {
    proto::ReplicaNodeRecord::ReplicaNodeSet& encoded = *record.add_sets();
    for (const auto& [name, rack] : replica_nodes) {
      proto::ReplicaNodeRecord::ReplicaNode& replica_node = *encoded.add_replica_nodes();
      replica_node.set_name(name);
      replica_node.set_rack(rack);
    }
  }
  return record;
}

}  // namespace

void ReplicaNodeQuorum::add_replica_node(const std::string& name, const std::string& rack) {
  racks_[name] = rack;
  other_racks_.insert(rack);
}

void ReplicaNodeQuorum::count_replica_node(const std::string& name) {
  counted_racks_.insert(other_racks_.extract(racks_.at(name)));
  last_counted_name_ = std::max(last_counted_name_, name);
}

bool ReplicaNodeQuorum::is_write_quorum() const {
  const bool has_last_name = racks_.upper_bound(last_counted_name_) == racks_.end();
  const bool is_majority = counted_racks_.size() + (has_last_name ? 1 : 0) > other_racks_.size();
  // With two racks, each one is all replica nodes outside the other.
  const bool lacks_only_one_rack =
      is_confined(other_racks_, counted_racks_) && (has_last_name || !is_one_rack(counted_racks_));
  return other_racks_.empty() || lacks_only_one_rack ||
         (is_majority && !is_confined(counted_racks_, other_racks_));
}

bool ReplicaNodeQuorum::is_restore_quorum() const {
  return counted_racks_.size() > other_racks_.size() && !is_confined(counted_racks_, other_racks_);
}

std::set<std::string> select_replica_nodes(const std::vector<proto::NodeRecord>& nodes) {
  std::map<std::string, std::string> racks_by_name;
  std::map<std::string, std::string> draining_racks_by_name;
  for (const proto::NodeRecord& node : nodes) {
    if (node.role() == proto::NODE_ROLE_STORAGE && !node.is_removed() && !node.is_absent()) {
      (node.is_draining() ? draining_racks_by_name : racks_by_name)[node.name()] = node.rack();
    }
  }
  // A drained node may be switched off, but no drain completes without that many other nodes.
  if (std::ssize(racks_by_name) < kMinReplicaNodeCount) {
    racks_by_name.merge(draining_racks_by_name);
  }
  std::map<std::string, std::size_t> counts_by_rack;
  std::set<std::pair<std::size_t, std::string>> ranked_names;
  for (const auto& [name, rack] : racks_by_name) {
    ranked_names.emplace(counts_by_rack[rack]++, name);
  }
  std::set<std::string> replica_nodes;
  for (const auto& [rank, name] : ranked_names) {
    if (replica_nodes.size() < kMaxReplicaNodeCount) {
      replica_nodes.insert(name);
    }
  }
  return replica_nodes;
}

ReplicaNodeConfiguration::ReplicaNodeConfiguration(const std::optional<std::string>& stored_value,
                                                   const std::vector<proto::NodeRecord>& nodes)
    : recipients_(select_replica_nodes(nodes)) {
  for (const proto::NodeRecord& node : nodes) {
    if (recipients_.contains(node.name())) {
      selected_[node.name()] = node.rack();
    } else if (node.is_absent()) {
      lost_names_.insert(node.name());
    }
  }
  if (const auto record = parse_record<proto::ReplicaNodeRecord>({kReplicaNodesKey, stored_value});
      record.is_ok()) {
    for (const proto::ReplicaNodeRecord::ReplicaNodeSet& encoded : record->sets()) {
      ReplicaNodeSet& replica_nodes = sets_.emplace_back();
      for (const proto::ReplicaNodeRecord::ReplicaNode& replica_node : encoded.replica_nodes()) {
        replica_nodes[replica_node.name()] = replica_node.rack();
        recipients_.insert(replica_node.name());
      }
    }
  } else {
    is_unreadable_ = true;
    for (const auto& replica_node : selected_) {
      sets_.push_back({replica_node});
    }
  }
  std::erase(sets_, ReplicaNodeSet());
  is_stored_ = !sets_.empty();
  if (!is_stored_) {
    sets_ = {selected_};
  }
}

std::set<std::string> ReplicaNodeConfiguration::list_members() const {
  std::set<std::string> names;
  for (const auto& [name, rack] : std::views::join(sets_)) {
    names.insert(name);
  }
  return names;
}

bool ReplicaNodeConfiguration::needs_change() const {
  return !is_unreadable_ && !selected_.empty() &&
         (!is_stored_ || sets_.size() > 1 || sets_[0] != selected_);
}

bool ReplicaNodeConfiguration::is_write_quorum(const std::set<std::string>& names) const {
  return has_write_quorums(sets_, names);
}

bool ReplicaNodeConfiguration::is_restore_quorum(const std::set<std::string>& names) const {
  return std::ranges::all_of(sets_, [&](const ReplicaNodeSet& replica_nodes) {
    return count_replica_nodes(replica_nodes, names).is_restore_quorum();
  });
}

Revision ReplicaNodeConfiguration::find_quorum_revision(
    const ReplicaNodeRevisions& revisions) const {
  Revision quorum_revision = 0;
  for (const auto& [name, revision] : revisions) {
    if (revision > quorum_revision && is_write_quorum(list_replica_nodes_at(revisions, revision))) {
      quorum_revision = revision;
    }
  }
  return quorum_revision;
}

bool ReplicaNodeConfiguration::is_selected_quorum(const std::set<std::string>& names) const {
  return has_write_quorums({selected_}, names);
}

std::optional<proto::ReplicaNodeRecord> ReplicaNodeConfiguration::plan_change(
    const std::set<std::string>& names) const {
  if (!needs_change()) {
    return std::nullopt;
  }
  std::vector<ReplicaNodeSet> sets = sets_;
  if (!is_write_quorum(names)) {
    // Only an operator's statement that a replica node is lost stands in for its answer.
    for (ReplicaNodeSet& replica_nodes : sets) {
      std::erase_if(replica_nodes, [&](const auto& replica_node) {
        return lost_names_.contains(replica_node.first) && !names.contains(replica_node.first);
      });
    }
    std::erase(sets, ReplicaNodeSet());
    if (sets.empty()) {
      sets = {selected_};
    }
  } else if (sets.size() > 1) {
    // A change is never reverted: a history that a rollback has hidden may have completed it.
    sets.erase(sets.begin());
  } else if (is_stored_) {
    sets.push_back(selected_);
  }
  return has_write_quorums(sets, names) ? std::optional(encode_sets(sets)) : std::nullopt;
}

proto::ReplicaNodeRecord ReplicaNodeConfiguration::make_selected_record() const {
  return encode_sets({selected_});
}

std::set<std::string> list_replica_nodes_at(const ReplicaNodeRevisions& revisions,
                                            Revision revision) {
  std::set<std::string> names;
  for (const auto& [name, reached_revision] : revisions) {
    if (reached_revision >= revision) {
      names.insert(name);
    }
  }
  return names;
}

}  // namespace twinblk
