#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>

#include "base/types.h"

namespace twinblk {

// Identifies one root of a volume on the stripe backend. The commit number continues across
// epochs. An anchor is such a version, stored outside the storage nodes (B5); the default value
// anchors nothing.
struct RootVersion {
  Epoch epoch{};
  std::uint64_t commit_number = 0;

  // True if a root with this version can be, or descend from, the root that `anchor` names.
  bool satisfies_anchor(const RootVersion& anchor) const {
    return epoch >= anchor.epoch && commit_number >= anchor.commit_number;
  }

  auto operator<=>(const RootVersion&) const = default;
};

// Returns the lowest anchor that implies both.
inline RootVersion merge_anchors(const RootVersion& left, const RootVersion& right) {
  return {std::max(left.epoch, right.epoch), std::max(left.commit_number, right.commit_number)};
}

// `message` has the fields root_epoch and root_commit_number.
template <typename Message>
RootVersion decode_root_anchor(const Message& message) {
  return {Epoch{message.root_epoch()}, message.root_commit_number()};
}

template <typename Message>
void encode_root_anchor(const RootVersion& anchor, Message& message) {
  message.set_root_epoch(to_integer(anchor.epoch));
  message.set_root_commit_number(anchor.commit_number);
}

}  // namespace twinblk
