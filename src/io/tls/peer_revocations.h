#pragma once

// The process's revoked certificate names and removed authorities. Every function is thread-safe.

#include <chrono>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "io/net/network.h"

namespace twinblk {

// What a handshake's verification of the peer's certificate depended on.
struct PeerTrust {
  std::string authority_id;  // compute_public_key_id() of the chain's root.
  std::chrono::sys_seconds expiry_time = std::chrono::sys_seconds::max();  // Of any in the chain.
};

// Replaces the set of removed authorities, and calls the watches of their peers and of expired
// ones.
void end_untrusted_watches(std::set<std::string> removed_authority_ids);

// Replaces the set of names, and calls the watches of the peers in it.
void set_revoked_names(std::set<std::string> names);

// etcd knows certificates only by their serial numbers, so the revoked names include such entries
// for managers and etcd members. No certificate's name has the separator.
inline constexpr char kSerialNumberSeparator = '/';
std::string make_serial_number_entry(const std::string& name, const std::string& serial_number);
std::vector<std::string> list_serial_number_entries(const std::set<std::string>& names,
                                                    const std::string& name);

// Fails with kPermissionDenied if the peer is revoked. A manager is only by an entry with a serial
// number, and gives kUnavailable, so that its clients use another one.
Status check_revocation(const PeerIdentity& peer);

// Calls `on_revoked` if the peer is or becomes revoked or untrusted while this object exists. That
// call is on any thread, and must not use this file's functions.
class RevocationWatch {
 public:
  RevocationWatch(PeerIdentity peer, PeerTrust trust, std::function<void()> on_revoked);
  RevocationWatch(const RevocationWatch&) = delete;
  RevocationWatch& operator=(const RevocationWatch&) = delete;
  ~RevocationWatch();
};

}  // namespace twinblk
