#pragma once

#include <chrono>
#include <cstdint>
#include <map>

#include "base/types.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// The nonces of a shard's answers to PrepareAttachRequest. A request with a valid one carries a
// lease that no session has used, and a record that is not older than any that the shard has
// forgotten.
class AttachNonces {
 public:
  static constexpr Duration kLifetime = std::chrono::seconds(10);

  explicit AttachNonces(EventLoop& loop) : loop_(loop) {}

  // It replaces the volume's earlier nonce.
  std::uint64_t issue_nonce(VolumeId volume_id) {
    const Entry entry{loop_.generate_random() | 1, loop_.get_time() + kLifetime};
    entries_.insert_or_assign(volume_id, entry);
    return entry.nonce;
  }

  // Returns whether it was valid.
  bool consume_nonce(VolumeId volume_id, std::uint64_t nonce) {
    const auto entry = entries_.find(volume_id);
    if (entry == entries_.end() || entry->second.nonce != nonce) {
      return false;
    }
    entries_.erase(entry);
    return true;
  }

  void remove_nonce(VolumeId volume_id) { entries_.erase(volume_id); }

  void remove_expired_nonces() {
    std::erase_if(entries_,
                  [this](const auto& entry) { return entry.second.expiry < loop_.get_time(); });
  }

 private:
  struct Entry {
    std::uint64_t nonce = 0;
    TimePoint expiry;
  };

  EventLoop& loop_;
  std::map<VolumeId, Entry> entries_;
};

}  // namespace twinblk
