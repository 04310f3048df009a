#pragma once

// The process's set of revoked certificate names. Every function is thread-safe.

#include <functional>
#include <set>
#include <string>

#include "base/status.h"
#include "io/net/network.h"

namespace twinblk {

// Replaces the set, and calls the watches of the peers in it.
void set_revoked_names(std::set<std::string> names);

// Fails with kPermissionDenied if the peer is revoked. A manager never is, because only a manager
// could end its revocation.
Status check_revocation(const PeerIdentity& peer);

// Calls `on_revoked` if the peer is or becomes revoked while this object exists. That call is on
// any thread, and must not use this file's functions.
class RevocationWatch {
 public:
  RevocationWatch(PeerIdentity peer, std::function<void()> on_revoked);
  RevocationWatch(const RevocationWatch&) = delete;
  RevocationWatch& operator=(const RevocationWatch&) = delete;
  ~RevocationWatch();
};

}  // namespace twinblk
