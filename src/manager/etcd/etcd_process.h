#pragma once

// Runs Debian's etcd. The options have both listen addresses.

#include <filesystem>
#include <string>

#include "base/status.h"
#include "manager/etcd/etcd_member.h"

namespace twinblk {

// etcd's options of the same names. It ignores them if its directory holds a log.
struct InitialCluster {
  std::string members;
  std::string state;
};

// Returns null if `options` does not list its own member.
const EtcdMemberAddress* find_own_address(const EtcdMemberOptions& options);
std::filesystem::path get_etcd_directory(const EtcdMemberOptions& options);
std::filesystem::path get_revocation_list_path(const EtcdMemberOptions& options);
std::string make_member_url(const std::string& address);

// Replaces this process by etcd, and returns only on failure.
Status execute_etcd(const EtcdMemberOptions& options, const InitialCluster& cluster);

// Runs a new learner in a child process until its directory holds the start of the log. Without a
// log, etcd exits if it cannot confirm `cluster` with a peer; that gives kUnavailable.
Status initialize_learner(EtcdMemberOptions options, const InitialCluster& cluster);

}  // namespace twinblk
