#include "manager/etcd/start_decision.h"

namespace twinblk {

StartDecision decide_start(const std::string& name, const MemberCensus& census,
                           bool is_election_overdue) {
  if (!census.is_complete()) {
    return StartDecision::kWait;
  }
  const RaftLogPosition position = census.waiting_members.at(name);
  bool is_cluster_empty = census.running_count == 0;
  bool is_most_current = census.running_count == 0;
  std::size_t preceding_count = census.running_count;
  for (const auto& [other_name, other_position] : census.waiting_members) {
    is_cluster_empty = is_cluster_empty && other_position.is_empty();
    is_most_current = is_most_current && other_position <= position;
    if (other_position > position || (other_position == position && other_name < name)) {
      ++preceding_count;
    }
  }
  if (position.is_empty()) {
    return is_cluster_empty ? StartDecision::kBootstrap : StartDecision::kWait;
  }
  // In a set of exactly a quorum, a leader needs the vote of the most current member.
  const bool is_needed_for_quorum = preceding_count < census.member_count / 2 + 1;
  return is_most_current || is_needed_for_quorum || is_election_overdue
             ? StartDecision::kStartFromDisk
             : StartDecision::kWait;
}

}  // namespace twinblk
