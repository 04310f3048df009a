#pragma once

// An incarnation identifies one start of a process (I25). docs/reference/formats/metadata.md has
// the layout.

#include <algorithm>
#include <cstdint>

#include "proto/metadata.pb.h"

namespace twinblk {

inline constexpr int kIncarnationRandomBits = 40;

// `lock_id` is a hash that identifies the exclusive lock that the process holds on its device. It
// is random if there is none.
constexpr std::uint64_t make_incarnation(std::uint64_t lock_id, std::uint64_t random_value) {
  const std::uint64_t incarnation =
      (lock_id << kIncarnationRandomBits) | (random_value >> (64 - kIncarnationRandomBits));
  return std::max<std::uint64_t>(incarnation, 1);
}

// True if the earlier of two processes had ended when the later one started. Otherwise the later
// one may run on another machine with a copy of the disk, while the earlier one continues.
constexpr bool has_same_device_lock(std::uint64_t first, std::uint64_t second) {
  return (first >> kIncarnationRandomBits) == (second >> kIncarnationRandomBits);
}

// True if the process has registered this shard and has not been superseded. A record of the first
// release has incarnations only in its shards.
inline bool is_registered_process(const proto::NodeRecord& node, const proto::ShardRecord& shard,
                                  std::uint64_t incarnation) {
  return shard.incarnation() == incarnation &&
         (node.incarnation() == 0 || node.incarnation() == incarnation);
}

}  // namespace twinblk
