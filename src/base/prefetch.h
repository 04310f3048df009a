#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

#include "base/types.h"

namespace twinblk {

// Starts loading a range into the processor's cache, so that its misses overlap other work.
inline void prefetch_bytes(const void* address, std::size_t size_bytes) {
  constexpr std::size_t kCacheLineBytes = 64;
  for (std::size_t offset = 0; offset < size_bytes; offset += kCacheLineBytes) {
    __builtin_prefetch(static_cast<const std::byte*>(address) + offset);
    // g++ 12 otherwise infers that the function has no effect, and removes its calls.
    asm volatile("");
  }
}

// Call one step ahead of reading scattered buffers. The processor's own prefetcher then continues
// from the start of `bytes` (journal/decisions/back-thread.md).
inline void prefetch_start(std::span<const std::byte> bytes) {
  constexpr std::size_t kMaxPrefetchedBytes = 512;
  prefetch_bytes(bytes.data(), std::min(bytes.size(), kMaxPrefetchedBytes));
}

// Returns block `index` of `bytes`, and starts loading the next one. The processor's own prefetcher
// stops at each page's end (journal/decisions/shard-cpu-time.md).
inline std::span<const std::byte> get_block_and_prefetch_next(std::span<const std::byte> bytes,
                                                              std::size_t index) {
  bytes = bytes.subspan(index * kBlockSize);
  prefetch_bytes(bytes.data() + kBlockSize, std::min(bytes.size() - kBlockSize, kBlockSize));
  return bytes.first(kBlockSize);
}

}  // namespace twinblk
