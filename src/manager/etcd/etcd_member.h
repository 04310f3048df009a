#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"
#include "io/tls/tls_network.h"

namespace twinblk {

struct EtcdMemberAddress {
  std::string name;
  std::string client_address;  // HOST:PORT
  std::string peer_address;    // HOST:PORT
};

struct EtcdMemberOptions {
  std::string name;
  // Every member, this one included; the same list on all of them.
  std::vector<EtcdMemberAddress> members;
  // IP:PORT; empty selects this member's entry in `members`.
  std::string listen_client_address;
  std::string listen_peer_address;
  std::filesystem::path data_directory;
  // Used on client and peer links, as server and as client. The certificate's alternative names
  // must include `name` (DNS) and the HOST of both addresses (IP or DNS).
  TlsOptions tls;
  // If set, only certificates with this DNS alternative name may connect. Give it to the members
  // and the managers, so that a host's certificate cannot write to etcd.
  std::string authorized_dns_name;
  std::string etcd_program = "etcd";  // Looked up in PATH.
  // A learner that has no log yet starts again if it receives nothing for this long.
  std::chrono::seconds transfer_stall_timeout{30};
};

// Runs etcd in a child process until SIGTERM or SIGINT, or fails. If the other members have a
// quorum, this one first rejoins as a learner, so that it cannot vote from an empty or old disk. It
// may wait for other members, so start all of them before waiting for any. The process must still
// be single-threaded.
Status run_etcd_member(const EtcdMemberOptions& options);

}  // namespace twinblk
