#pragma once

#include <cstdint>

#include "base/paid_io.h"

namespace twinblk::placement {

// The paid I/Os for zeroing a part of a chunk. Each block has an entry in the journal and one in
// the block table, which is read and written as a whole, and a few such parts fill a commit round.
constexpr std::uint64_t count_partial_discard_ios(std::uint64_t block_count) {
  constexpr std::uint64_t kDeviceBytesPerBlock = 128;
  return count_paid_ios(block_count * kDeviceBytesPerBlock);
}

}  // namespace twinblk::placement
