#include "io/tls/peer_revocations.h"

#include <map>
#include <mutex>
#include <utility>

namespace twinblk {
namespace {

struct Registry {
  bool is_revoked(const PeerIdentity& peer) const {
    return peer.role != "manager" && names.contains(peer.name);
  }

  std::mutex mutex;
  std::set<std::string> names;
  std::map<const RevocationWatch*, std::pair<PeerIdentity, std::function<void()>>> watches;
};

Registry& get_registry() {
  // Detached threads can still close connections while the process exits.
  static auto* const registry = new Registry();
  return *registry;
}

}  // namespace

void set_revoked_names(std::set<std::string> names) {
  Registry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  registry.names = std::move(names);
  for (const auto& [watch, entry] : registry.watches) {
    if (registry.is_revoked(entry.first)) {
      entry.second();
    }
  }
}

Status check_revocation(const PeerIdentity& peer) {
  Registry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  if (registry.is_revoked(peer)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the certificates of {} are revoked; see `twinblk certificate list-revoked`",
                      peer.name);
  }
  return {};
}

RevocationWatch::RevocationWatch(PeerIdentity peer, std::function<void()> on_revoked) {
  Registry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  if (registry.is_revoked(peer)) {
    on_revoked();
  }
  registry.watches.try_emplace(this, std::move(peer), std::move(on_revoked));
}

RevocationWatch::~RevocationWatch() {
  Registry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  registry.watches.erase(this);
}

}  // namespace twinblk
