#pragma once

#include <algorithm>
#include <cstdint>

#include "base/types.h"

namespace twinblk {

// For parity and for the blocks that collection moves. `device_bytes` is that of the thread's
// shards.
inline std::uint64_t compute_back_thread_reserve_bytes(std::uint64_t device_bytes) {
  return std::clamp(device_bytes / 16, 16 * kMiB, 256 * kMiB);
}

// For a host shard's buffers, and for its read cache's index, which would otherwise displace them.
inline std::uint64_t compute_shard_reserve_bytes(std::uint64_t shard_device_bytes) {
  return std::min(shard_device_bytes / 16, 96 * kMiB) + shard_device_bytes / 500;
}

// Gives the calling thread a heap of its own whose first `size_bytes` are resident huge pages, for
// the life of the process. Requests then take fewer TLB misses and no page faults, and direct I/O
// gets contiguous buffers. A heap that instead grew by huge pages would stall the thread for
// milliseconds (journal/decisions/device-path.md). It does nothing in a program without jemalloc.
void reserve_thread_heap(std::uint64_t size_bytes);

}  // namespace twinblk
