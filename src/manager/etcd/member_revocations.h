#pragma once

#include <sys/types.h>

#include <optional>
#include <set>
#include <string>

#include "manager/etcd/etcd_member.h"
#include "manager/etcd/member_client.h"

namespace twinblk {

// Copies the revoked serial numbers from etcd into the list that the member checks at each
// handshake. Its functions block. `options` outlives it.
class MemberRevocations {
 public:
  explicit MemberRevocations(const EtcdMemberOptions& options) : options_(options) {}

  // etcd accepts no connection without a valid list. It starts no thread.
  Status prepare_list();
  // Does nothing without a quorum. After a new revocation it closes the connections that
  // `etcd_process_id` has accepted, so that their certificates are checked again.
  void update_list(pid_t etcd_process_id);

 private:
  std::optional<std::set<std::string>> read_serial_numbers();

  const EtcdMemberOptions& options_;
  std::set<std::string> serial_numbers_;  // In the list.
  std::optional<MemberClient> client_;
  bool has_working_client_ = false;
};

}  // namespace twinblk
