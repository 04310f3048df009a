#pragma once

#include <cstdint>

#include "host/frontend/block_volume.h"

namespace twinblk {

// Writes the first `size_bytes`, because reads of unwritten blocks would not reach the backend's
// devices.
inline Future<> prefill_volume(BlockVolume& volume, std::uint64_t size_bytes) {
  const Buffer data = Buffer::allocate_zeroed(256 * kKiB);
  for (std::uint64_t offset = 0; offset < size_bytes; offset += data.get_size()) {
    const Status status = co_await volume.write(offset, data);
    CHECK(status.is_ok(), "{}", status);
  }
}

}  // namespace twinblk
