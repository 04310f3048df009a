#pragma once

// Block contents that are determined by one integer, the stamp. Stamp zero is a block of zeroes.

#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "backend/api/backend.h"

namespace twinblk::testing {

using Stamps = std::vector<std::uint64_t>;

// The stamp of a block that no write has produced, such as a torn one.
inline constexpr std::uint64_t kInvalidStamp = ~std::uint64_t{0};

inline BlockData make_blocks(std::span<const std::uint64_t> stamps) {
  Buffer bytes = Buffer::allocate(stamps.size() * kBlockSize);
  auto* words = reinterpret_cast<std::uint64_t*>(bytes.get_mutable_bytes().data());
  for (const std::uint64_t stamp : stamps) {
    words = std::fill_n(words, kBlockSize / sizeof(stamp), stamp);
  }
  return BlockData::from_bytes(std::move(bytes));
}

inline Extent make_extent(BlockRange range, std::uint64_t stamp) {
  return {range, stamp == 0 ? BlockData() : make_blocks(Stamps(range.count, stamp))};
}

inline Stamps decode_stamps(const Buffer& blocks) {
  Stamps stamps;
  for (std::size_t offset = 0; offset < blocks.get_size(); offset += kBlockSize) {
    const std::byte* block = blocks.get_bytes().data() + offset;
    std::uint64_t stamp = 0;
    std::memcpy(&stamp, block, sizeof(stamp));
    const bool is_uniform =
        std::memcmp(block, block + sizeof(stamp), kBlockSize - sizeof(stamp)) == 0;
    stamps.push_back(is_uniform ? stamp : kInvalidStamp);
  }
  return stamps;
}

inline Stamps decode_stamps(const std::vector<Extent>& extents) {
  Stamps stamps;
  for (const Extent& extent : extents) {
    const Stamps part =
        extent.is_zero() ? Stamps(extent.range.count) : decode_stamps(extent.data.bytes);
    stamps.insert(stamps.end(), part.begin(), part.end());
  }
  return stamps;
}

}  // namespace twinblk::testing
