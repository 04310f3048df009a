#include "base/checksum.h"

#include <isa-l/crc.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>
#else
#include <xxhash.h>
#endif

#include <algorithm>
#include <utility>

#include "base/prefetch.h"
#include "base/types.h"

namespace twinblk {

std::uint32_t compute_crc32c(std::span<const std::byte> bytes, std::uint32_t previous) {
  // ISA-L omits the initial and final inversion, and does not modify its non-const input.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
}

std::uint32_t compute_block_checksum(std::span<const std::byte> block, BlockChecksumType type) {
  return type == BlockChecksumType::kXxh3
             ? static_cast<std::uint32_t>(XXH3_64bits(block.data(), block.size()))
             : compute_crc32c(block);
}

bool matches_block_checksum(std::span<const std::byte> block, std::uint32_t checksum) {
  return std::ranges::any_of(kBlockChecksumTypes, [&](BlockChecksumType type) {
    return compute_block_checksum(block, type) == checksum;
  });
}

BlockData BlockData::from_bytes(Buffer bytes, BlockChecksumType type) {
  CHECK(bytes.get_size() % kBlockSize == 0, "size={} is not whole blocks", bytes.get_size());
  BlockData data{.bytes = std::move(bytes)};
  data.checksums.reserve(data.bytes.get_size() / kBlockSize);
  for (std::size_t index = 0; index < data.bytes.get_size() / kBlockSize; ++index) {
    data.checksums.push_back(
        compute_block_checksum(get_block_and_prefetch_next(data.bytes.get_bytes(), index), type));
  }
  return data;
}

BlockData BlockData::get_slice(std::size_t first_block, std::size_t block_count) const {
  return {bytes.get_slice(first_block * kBlockSize, block_count * kBlockSize),
          BlockChecksums(checksums.begin() + first_block,
                         checksums.begin() + first_block + block_count),
          key_id};
}

Status BlockData::verify_checksums() const {
  if (bytes.get_size() != checksums.size() * kBlockSize) {
    return make_error(ErrorCode::kCorruption, "size_bytes={} does not match checksum_count={}",
                      bytes.get_size(), checksums.size());
  }
  for (std::size_t index = 0; index < checksums.size(); ++index) {
    const std::span<const std::byte> block = get_block_and_prefetch_next(bytes.get_bytes(), index);
    if (!matches_block_checksum(block, checksums[index])) {
      return make_error(ErrorCode::kCorruption,
                        "block_offset={} has checksum={:#010x}, expected {:#010x}", index,
                        compute_block_checksum(block), checksums[index]);
    }
  }
  return {};
}

}  // namespace twinblk
