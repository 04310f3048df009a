#pragma once

#include "base/status.h"
#include "manager/etcd/etcd_member.h"
#include "manager/etcd/etcd_process.h"

namespace twinblk {

// Blocks until it is safe to start etcd, and prepares the membership and the directory for it.
// `options` has both listen addresses.
Result<InitialCluster> prepare_member_start(const EtcdMemberOptions& options);

// Blocks until the running member is a voter, and promotes it if it is a learner. Until then it
// also reports the member's log position to the wrappers of the others.
Status promote_own_member(const EtcdMemberOptions& options);

}  // namespace twinblk
