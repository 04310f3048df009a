#pragma once

// Stored structures, which consist of unaligned little-endian fields.

#include <boost/endian/buffers.hpp>
#include <cstdint>
#include <cstring>
#include <span>

namespace twinblk::storage {

using LittleUint16 = boost::endian::little_uint16_buf_t;
using LittleUint32 = boost::endian::little_uint32_buf_t;
using LittleUint64 = boost::endian::little_uint64_buf_t;

// "TKBSTORE" and "TKBDRIVE". Each backend recognizes the other's superblock, and refuses it.
inline constexpr std::uint64_t kChunkSuperblockMagic = 0x45524f5453424b54;
inline constexpr std::uint64_t kStripeSuperblockMagic = 0x4556495244424b54;

template <typename T>
std::span<const std::byte> get_object_bytes(const T& object) {
  return std::as_bytes(std::span(&object, 1));
}

// Copies an object from the start of `input` and advances it. Returns false if it is too short.
template <typename T>
bool read_object(std::span<const std::byte>& input, T& object) {
  if (input.size() < sizeof(T)) {
    return false;
  }
  std::memcpy(static_cast<void*>(&object), input.data(), sizeof(T));
  input = input.subspan(sizeof(T));
  return true;
}

}  // namespace twinblk::storage
