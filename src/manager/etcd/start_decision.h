#pragma once

// Decides whether an etcd member may start from its own disk while the others have no quorum.
//
// A restarted member cannot prove that its disk was not rolled back. But if at most one disk was,
// the most current log of all members holds every committed entry. So a member waits until it has
// heard from all others, and then only a set starts whose election that log must win.

#include <cstdint>
#include <map>
#include <string>

#include "manager/etcd/raft_log.h"

namespace twinblk {

// The members that are known to be alive.
struct MemberCensus {
  std::map<std::string, RaftLogPosition> waiting_members;  // Includes the one that decides.
  std::size_t running_count = 0;                           // Those that already run etcd.
  std::size_t member_count = 0;

  bool is_complete() const { return waiting_members.size() + running_count == member_count; }
};

enum class StartDecision : std::uint8_t { kWait, kBootstrap, kStartFromDisk };

// `is_election_overdue` means that the census has been complete for longer than an election takes.
// The members that started then include a learner, so the rest start too.
StartDecision decide_start(const std::string& name, const MemberCensus& census,
                           bool is_election_overdue);

}  // namespace twinblk
