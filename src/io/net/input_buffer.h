#pragma once

#include <cstddef>

#include "base/buffer.h"
#include "base/types.h"

namespace twinblk {

// Returns at least `size_bytes`. Up to kMaxSmallBytes, it chooses a size that Buffer takes from a
// pool of this thread, so consecutive messages use the same cache lines.
inline Buffer allocate_input_buffer(std::size_t size_bytes) {
  constexpr std::size_t kMaxUnroundedBytes = 2000;
  if (size_bytes > kMaxUnroundedBytes && size_bytes < kMaxSmallBytes) {
    size_bytes = divide_rounding_up(size_bytes, kBlockSize) * kBlockSize;
  }
  return Buffer::allocate(size_bytes);
}

}  // namespace twinblk
