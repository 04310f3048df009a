#include "io/tls/peer_revocations.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <utility>

namespace twinblk {
namespace {

std::chrono::sys_seconds get_wall_time() {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
}

struct WatchedPeer {
  PeerIdentity identity;
  PeerTrust trust;
  std::function<void()> on_revoked;
};

struct Registry {
  bool is_revoked(const PeerIdentity& peer) const {
    return peer.role == "manager" ? !list_serial_number_entries(names, peer.name).empty()
                                  : names.contains(peer.name);
  }

  void end_watch_if_denied(const WatchedPeer& peer) const {
    if (is_revoked(peer.identity) || removed_authority_ids.contains(peer.trust.authority_id) ||
        peer.trust.expiry_time < get_wall_time()) {
      peer.on_revoked();
    }
  }

  void end_denied_watches() {
    const std::chrono::sys_seconds now = get_wall_time();
    next_expiry_time = std::chrono::sys_seconds::max();
    for (const auto& [watch, peer] : watches) {
      end_watch_if_denied(peer);
      if (peer.trust.expiry_time >= now) {
        next_expiry_time = std::min(next_expiry_time, peer.trust.expiry_time);
      }
    }
  }

  std::mutex mutex;
  std::set<std::string> names;
  std::set<std::string> removed_authority_ids;
  std::chrono::sys_seconds next_expiry_time = std::chrono::sys_seconds::max();
  std::map<const RevocationWatch*, WatchedPeer> watches;
};

Registry& get_registry() {
  // Detached threads can still close connections while the process exits.
  static auto* const registry = new Registry();
  return *registry;
}

}  // namespace

std::string make_serial_number_entry(const std::string& name, const std::string& serial_number) {
  return name + kSerialNumberSeparator + serial_number;
}

std::vector<std::string> list_serial_number_entries(const std::set<std::string>& names,
                                                    const std::string& name) {
  const std::string prefix = make_serial_number_entry(name, "");
  std::vector<std::string> entries;
  for (auto entry = names.lower_bound(prefix); entry != names.end() && entry->starts_with(prefix);
       ++entry) {
    entries.push_back(*entry);
  }
  return entries;
}

void set_revoked_names(std::set<std::string> names) {
  Registry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  registry.names = std::move(names);
  registry.end_denied_watches();
}

void end_untrusted_watches(std::set<std::string> removed_authority_ids) {
  Registry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  if (removed_authority_ids != registry.removed_authority_ids ||
      registry.next_expiry_time < get_wall_time()) {
    registry.removed_authority_ids = std::move(removed_authority_ids);
    registry.end_denied_watches();
  }
}

Status check_revocation(const PeerIdentity& peer) {
  Registry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  if (registry.is_revoked(peer)) {
    return make_error(
        peer.role == "manager" ? ErrorCode::kUnavailable : ErrorCode::kPermissionDenied,
        "the certificates of {} are revoked; see `twinblk certificate list-revoked`", peer.name);
  }
  return {};
}

RevocationWatch::RevocationWatch(PeerIdentity peer, PeerTrust trust,
                                 std::function<void()> on_revoked) {
  WatchedPeer watched{std::move(peer), std::move(trust), std::move(on_revoked)};
  Registry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  registry.end_watch_if_denied(watched);
  registry.next_expiry_time = std::min(registry.next_expiry_time, watched.trust.expiry_time);
  registry.watches.try_emplace(this, std::move(watched));
}

RevocationWatch::~RevocationWatch() {
  Registry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  registry.watches.erase(this);
}

}  // namespace twinblk
