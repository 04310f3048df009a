#pragma once

#include <functional>

#include "base/status.h"
#include "manager/etcd/etcd_member.h"

namespace twinblk {

// Calls `run_member` in a child process, which is killed if this one ends. On SIGTERM or SIGINT it
// moves the leadership to another member, kills the child and succeeds. It fails if the child ends
// by itself. Meanwhile it keeps the member's revocations current. The process must be
// single-threaded.
//
// etcd itself never gets those signals. During its own shutdown, version 3.4 sends the leader a
// response that ends only with the connection, and the leader stops applying entries if it removes
// the member meanwhile (journal/bugs/etcd-rejoin-stalls-quorum.md).
Status supervise_member(const EtcdMemberOptions& options,
                        const std::function<Status()>& run_member);

}  // namespace twinblk
