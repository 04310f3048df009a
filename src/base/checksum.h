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

using BlockChecksums = absl::InlinedVector<std::uint32_t, 4>;

// Whole blocks with the CRC32C of each. The checksums are computed once, when a write enters the
// host, and accompany the data to every device.
struct BlockData {
  Buffer bytes;
  BlockChecksums checksums;

  // Computes the checksums. The size of `bytes` must be a multiple of kBlockSize.
  static BlockData from_bytes(Buffer bytes);

  BlockData get_slice(std::size_t first_block, std::size_t block_count) const;
  // Returns kCorruption if the size or any checksum does not match.
  Status verify_checksums() const;
};

}  // namespace twinblk
