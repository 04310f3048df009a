#include "manager/store/replica_keepers.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "manager/store/records.h"

namespace twinblk {
namespace {

constexpr int kMinKeeperCount = 3;
bool is_one_rack(const std::multiset<std::string>& racks) {
  return !racks.empty() && *racks.begin() == *racks.rbegin();
}

// True if `racks` has one rack, and `other_racks` has another.
bool is_confined(const std::multiset<std::string>& racks,
                 const std::multiset<std::string>& other_racks) {
  return is_one_rack(racks) && other_racks.count(*racks.begin()) < other_racks.size();
}

KeeperQuorum count_keepers(const KeeperSet& keepers, const std::set<std::string>& names) {
  KeeperQuorum quorum;
  for (const auto& [name, rack] : keepers) {
    quorum.add_keeper(name, rack);
    if (names.contains(name)) {
      quorum.count_keeper(name);
    }
  }
  return quorum;
}

bool has_write_quorums(const std::vector<KeeperSet>& sets, const std::set<std::string>& names) {
  return std::ranges::all_of(sets, [&](const KeeperSet& keepers) {
    return !keepers.empty() && count_keepers(keepers, names).is_write_quorum();
  });
}

proto::KeeperRecord encode_sets(const std::vector<KeeperSet>& sets) {
  proto::KeeperRecord record;
  for (const KeeperSet& keepers : sets) {
    proto::KeeperRecord::KeeperSet& encoded = *record.add_sets();
    for (const auto& [name, rack] : keepers) {
      proto::KeeperRecord::Keeper& keeper = *encoded.add_keepers();
      keeper.set_name(name);
      keeper.set_rack(rack);
    }
  }
  return record;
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
  // With two racks, each one is all keepers outside the other.
  const bool lacks_only_one_rack =
      is_confined(other_racks_, counted_racks_) && (has_last_name || !is_one_rack(counted_racks_));
  return other_racks_.empty() || lacks_only_one_rack ||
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
  if (std::ssize(racks_by_name) < kMinKeeperCount) {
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

KeeperConfiguration::KeeperConfiguration(const std::optional<std::string>& stored_value,
                                         const std::vector<proto::NodeRecord>& nodes)
    : recipients_(select_replica_keepers(nodes)) {
  for (const proto::NodeRecord& node : nodes) {
    if (recipients_.contains(node.name())) {
      selected_[node.name()] = node.rack();
    } else if (node.is_absent()) {
      lost_names_.insert(node.name());
    }
  }
  if (const auto record = parse_record<proto::KeeperRecord>({kKeepersKey, stored_value});
      record.is_ok()) {
    for (const proto::KeeperRecord::KeeperSet& encoded : record->sets()) {
      KeeperSet& keepers = sets_.emplace_back();
      for (const proto::KeeperRecord::Keeper& keeper : encoded.keepers()) {
        keepers[keeper.name()] = keeper.rack();
        recipients_.insert(keeper.name());
      }
    }
  }
  std::erase(sets_, KeeperSet());
  is_stored_ = !sets_.empty();
  if (!is_stored_) {
    sets_ = {selected_};
  }
}

std::set<std::string> KeeperConfiguration::list_members() const {
  std::set<std::string> names;
  for (const auto& [name, rack] : std::views::join(sets_)) {
    names.insert(name);
  }
  return names;
}

bool KeeperConfiguration::needs_change() const {
  return !selected_.empty() && (!is_stored_ || sets_.size() > 1 || sets_[0] != selected_);
}

bool KeeperConfiguration::is_write_quorum(const std::set<std::string>& names) const {
  return has_write_quorums(sets_, names);
}

bool KeeperConfiguration::is_restore_quorum(const std::set<std::string>& names) const {
  return std::ranges::all_of(sets_, [&](const KeeperSet& keepers) {
    return count_keepers(keepers, names).is_restore_quorum();
  });
}

Revision KeeperConfiguration::find_quorum_revision(const KeeperRevisions& revisions) const {
  Revision quorum_revision = 0;
  for (const auto& [name, revision] : revisions) {
    if (revision > quorum_revision && is_write_quorum(list_keepers_at(revisions, revision))) {
      quorum_revision = revision;
    }
  }
  return quorum_revision;
}

bool KeeperConfiguration::is_selected_quorum(const std::set<std::string>& names) const {
  return has_write_quorums({selected_}, names);
}

std::optional<proto::KeeperRecord> KeeperConfiguration::plan_change(
    const std::set<std::string>& names) const {
  if (!needs_change()) {
    return std::nullopt;
  }
  std::vector<KeeperSet> sets = sets_;
  if (!is_write_quorum(names)) {
    // Only an operator's statement that a keeper is lost stands in for its answer.
    for (KeeperSet& keepers : sets) {
      std::erase_if(keepers, [&](const auto& keeper) {
        return lost_names_.contains(keeper.first) && !names.contains(keeper.first);
      });
    }
    std::erase(sets, KeeperSet());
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

proto::KeeperRecord KeeperConfiguration::make_selected_record() const {
  return encode_sets({selected_});
}

std::set<std::string> list_keepers_at(const KeeperRevisions& revisions, Revision revision) {
  std::set<std::string> names;
  for (const auto& [name, reached_revision] : revisions) {
    if (reached_revision >= revision) {
      names.insert(name);
    }
  }
  return names;
}

}  // namespace twinblk
