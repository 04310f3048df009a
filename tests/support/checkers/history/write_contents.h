#pragma once

// Self-describing data. Each 16-byte cell encodes the write that produced it, its offset and its
// volume, so that stale, misplaced and corrupt bytes are all recognized.

#include <cstdint>
#include <vector>

#include "base/buffer.h"
#include "host/frontend/block_volume.h"

namespace twinblk {

inline constexpr std::uint64_t kCellSize = 16;

// Identifies the data of one write.
using ContentId = std::uint64_t;
inline constexpr ContentId kZeroContentId = 0;
inline constexpr ContentId kCorruptContentId = ~ContentId{0};

// The bytes [begin, end) of a volume hold the data of one write.
struct ContentRun {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
  ContentId content_id = kZeroContentId;

  bool operator==(const ContentRun&) const = default;
};

// A bijection with good bit diffusion.
std::uint64_t mix_bits(std::uint64_t value);

// `range` must be aligned to kCellSize.
Buffer encode_contents(std::uint64_t volume_salt, ContentId content_id, ByteRange range);

// Returns the maximal runs of `data`, which was read at `offset`.
std::vector<ContentRun> decode_contents(std::uint64_t volume_salt, std::uint64_t offset,
                                        const Buffer& data);

}  // namespace twinblk
