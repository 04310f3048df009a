#pragma once

#include <algorithm>
#include <cstdint>

#include "base/paid_io.h"

namespace twinblk::placement {

// Zeroing a whole chunk only adds to a journal entry that many extents share.
inline constexpr std::uint64_t kDiscardedChunksPerIo = 16;

// The paid I/Os for zeroing a part of a chunk. Each block has an entry in the journal and one in
// the block table, which is read and written as a whole, and a few such parts fill a commit round.
constexpr std::uint64_t count_partial_discard_ios(std::uint64_t block_count) {
  constexpr std::uint64_t kDeviceBytesPerBlock = 128;
  return count_paid_ios(block_count * kDeviceBytesPerBlock);
}

// What destaging a discard costs with the default chunk size, in paid I/Os, beyond the one that
// every record counts as.
constexpr std::uint64_t estimate_extra_discard_ios(BlockRange range) {
  constexpr std::uint64_t kChunkBlockCount = 4 * kMiB / kBlockSize;
  const std::uint64_t first_chunk = divide_rounding_up(range.first, kChunkBlockCount);
  const std::uint64_t chunk_count =
      std::max((range.first + range.count) / kChunkBlockCount, first_chunk) - first_chunk;
  return chunk_count / kDiscardedChunksPerIo +
         count_partial_discard_ios(range.count - chunk_count * kChunkBlockCount) - 1;
}
static_assert(estimate_extra_discard_ios({0, 1}) == 0);
static_assert(estimate_extra_discard_ios({0, kGiB / kBlockSize}) == 16);

}  // namespace twinblk::placement
