#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/buffer.h"
#include "base/status.h"

namespace twinblk {

// CRC32C (Castagnoli). Pass an earlier result as `previous` to continue it.
std::uint32_t compute_crc32c(std::span<const std::byte> bytes, std::uint32_t previous = 0);

// A block's checksum is the low half of its XXH3-64. A CRC is unsuitable for guest data: all blocks
// that end in their own CRC have the same one (journal/decisions/block-checksum.md). Stored blocks
// do not say which function they use, and those written with format version 1 have kCrc32c.
enum class BlockChecksumType : std::uint8_t { kXxh3, kCrc32c };
inline constexpr BlockChecksumType kBlockChecksumTypes[] = {BlockChecksumType::kXxh3,
                                                            BlockChecksumType::kCrc32c};

std::uint32_t compute_block_checksum(std::span<const std::byte> block,
                                     BlockChecksumType type = BlockChecksumType::kXxh3);
// Accepts either type.
bool matches_block_checksum(std::span<const std::byte> block, std::uint32_t checksum);

using BlockChecksums = absl::InlinedVector<std::uint32_t, 4>;

// Whole blocks with the checksum of each. The checksums are computed once, when a write enters the
// host, and accompany the data to every device.
struct BlockData {
  Buffer bytes;
  BlockChecksums checksums;
  // The volume key that encrypts `bytes`, or zero for plaintext. The checksums cover the
  // ciphertext.
  std::uint32_t key_id = 0;

  // Computes the checksums. The size of `bytes` must be a multiple of kBlockSize.
  static BlockData from_bytes(Buffer bytes, BlockChecksumType type = BlockChecksumType::kXxh3);

  BlockData get_slice(std::size_t first_block, std::size_t block_count) const;
  // Returns kCorruption if the size or any checksum does not match.
  Status verify_checksums() const;
};

}  // namespace twinblk
