#pragma once

#include <algorithm>
#include <cstdint>

#include "base/types.h"

namespace twinblk {

// The threads for backend traffic that a host has even if no core is left for them.
inline std::uint32_t count_min_back_threads(std::uint64_t shard_count) {
  return static_cast<std::uint32_t>(divide_rounding_up(shard_count, 4));
}

// The default for a host with `core_count` cores. A busy shard causes about half a core of backend
// work, and a thread without a core of its own delays reads (journal/decisions/back-threads.md).
inline std::uint32_t count_back_threads(std::uint64_t shard_count, std::uint64_t core_count) {
  return static_cast<std::uint32_t>(std::clamp<std::uint64_t>(
      core_count - std::min(core_count, shard_count), count_min_back_threads(shard_count),
      divide_rounding_up(shard_count, 2)));
}

}  // namespace twinblk
