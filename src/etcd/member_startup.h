#pragma once

#include <filesystem>
#include <string>

#include "base/status.h"
#include "etcd/etcd_member.h"

namespace twinblk {

// etcd's options of the same names. It ignores them if its directory holds a log.
struct InitialCluster {
  std::string members;
  std::string state;
};

// Returns null if `options` does not list its own member.
const EtcdMemberAddress* find_own_address(const EtcdMemberOptions& options);
std::filesystem::path get_etcd_directory(const EtcdMemberOptions& options);
std::string make_member_url(const std::string& address);

// Blocks until it is safe to start etcd, and prepares the membership and the directory for it.
// `options` has both listen addresses.
Result<InitialCluster> prepare_member_start(const EtcdMemberOptions& options);

// Blocks until the running member is a voter, and promotes it if it is a learner. Until then it
// also reports the member's log position to the wrappers of the others.
Status promote_own_member(const EtcdMemberOptions& options);

}  // namespace twinblk
