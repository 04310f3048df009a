#pragma once

#include <algorithm>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"

namespace twinblk::stripe {

using Bytes = std::vector<std::byte>;

// The values of varints with up to five bytes.
inline constexpr int kShortVarintBits = 35;

// Appends little-endian integers and LEB128 varints.
class ByteWriter {
 public:
  static constexpr std::size_t kMaxVarintSize = 10;

  explicit ByteWriter(std::size_t expected_size = 0) : bytes_(expected_size) {}

  template <typename Integer>
  void write_fixed(Integer value) {
    value = boost::endian::native_to_little(value);
    std::memcpy(reserve_bytes(sizeof(value)), &value, sizeof(value));
    size_ += sizeof(value);
  }
  [[gnu::always_inline]] void write_varint(std::uint64_t value) {
    std::byte* const output = reserve_bytes(kMaxVarintSize);
    if (value >> kShortVarintBits == 0) [[likely]] {
      // The lengths of a map's varints are unpredictable, so this has no branch on them.
      const auto size = static_cast<std::uint32_t>(std::bit_width(value | 1) + 6) / 7;
      const std::uint64_t word = (value & 0x7f) | (value << 1 & 0x7f00) | (value << 2 & 0x7f0000) |
                                 (value << 3 & 0x7f000000) | (value << 4 & 0x7f00000000) |
                                 std::uint64_t{0x80808080} >> (40 - 8 * size);
      boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(output), word);
      size_ += size;
      return;
    }
    std::size_t count = 0;
    for (; value >= 0x80; value >>= 7) {
      output[count++] = static_cast<std::byte>(value | 0x80);
    }
    output[count] = static_cast<std::byte>(value);
    size_ += count + 1;
  }
  // Writes `value - base`, modulo 2^64, in zigzag encoding.
  void write_delta(std::uint64_t value, std::uint64_t base) {
    const std::uint64_t delta = value - base;
    write_varint((delta << 1) ^ (0 - (delta >> 63)));
  }
  void write_bytes(std::span<const std::byte> bytes) {
    std::copy_n(bytes.data(), bytes.size(), reserve_bytes(bytes.size()));
    size_ += bytes.size();
  }

  std::size_t get_size() const { return size_; }
  Bytes take_bytes() {
    bytes_.resize(std::exchange(size_, 0));
    return std::move(bytes_);
  }

 private:
  // Returns space for `count` bytes after the written ones.
  std::byte* reserve_bytes(std::size_t count) {
    if (size_ + count > bytes_.size()) [[unlikely]] {
      bytes_.resize(2 * size_ + count);
    }
    return bytes_.data() + size_;
  }

  Bytes bytes_;
  std::size_t size_ = 0;  // Of the written prefix of bytes_.
};

// Reads what a ByteWriter wrote. After invalid input, is_valid() is false and every value is zero.
class ByteReader {
 public:
  explicit ByteReader(std::span<const std::byte> bytes) : bytes_(bytes) {}

  template <typename Integer>
  Integer read_fixed() {
    Integer value = 0;
    if (const std::span<const std::byte> bytes = read_bytes(sizeof(value)); !bytes.empty()) {
      std::memcpy(&value, bytes.data(), sizeof(value));
    }
    return boost::endian::little_to_native(value);
  }
  [[gnu::always_inline]] std::uint64_t read_varint(std::uint64_t max_value = UINT64_MAX) {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64 && !bytes_.empty(); shift += 7) {
      const auto byte = static_cast<std::uint64_t>(bytes_.front());
      bytes_ = bytes_.subspan(1);
      value |= (byte & 0x7f) << shift;
      if (byte < 0x80) {
        return require_condition(value <= max_value) ? value : 0;
      }
    }
    require_condition(false);
    return 0;
  }
  std::uint32_t read_varint32(std::uint32_t max_value) {
    return static_cast<std::uint32_t>(read_varint(max_value));
  }
  [[gnu::always_inline]] std::uint64_t read_delta(std::uint64_t base) {
    const std::uint64_t value = read_varint_of_any_length();
    return base + ((value >> 1) ^ (0 - (value & 1)));
  }
  // The length of a list, which cannot exceed the remaining input.
  std::size_t read_count(std::size_t min_item_size) {
    return read_varint(bytes_.size() / min_item_size);
  }
  std::span<const std::byte> read_bytes(std::size_t size) {
    if (!require_condition(size <= bytes_.size())) {
      return {};
    }
    const std::span<const std::byte> bytes = bytes_.first(size);
    bytes_ = bytes_.subspan(size);
    return bytes;
  }

  // Returns `condition`, and invalidates the input if it is false.
  bool require_condition(bool condition) {
    if (!condition) {
      is_valid_ = false;
      bytes_ = {};
    }
    return condition;
  }
  // The same for a field that only a later version of the program sets.
  void require_support(bool is_supported) {
    is_unsupported_ = is_unsupported_ || (is_valid_ && !is_supported);
    require_condition(is_supported);
  }

  bool is_valid() const { return is_valid_; }
  std::size_t get_remaining_size() const { return bytes_.size(); }
  bool is_at_end() const { return bytes_.empty(); }
  // Returns kUnsupported or kCorruption unless is_valid().
  Status get_status(std::string_view structure_name) const {
    if (is_unsupported_) {
      return make_error(ErrorCode::kUnsupported,
                        "a {} uses a feature that needs a later version of twinblk",
                        structure_name);
    }
    return is_valid_ ? Status{}
                     : make_error(ErrorCode::kCorruption, "a {} is malformed", structure_name);
  }

 private:
  // Like read_varint(), but without a branch on the length of a short varint.
  [[gnu::always_inline]] std::uint64_t read_varint_of_any_length() {
    if (bytes_.size() >= sizeof(std::uint64_t)) [[likely]] {
      std::uint64_t word =
          boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(bytes_.data()));
      if (const std::uint64_t end_bits = ~word & 0x8080808080; end_bits != 0) [[likely]] {
        bytes_ = bytes_.subspan(static_cast<std::size_t>(std::countr_zero(end_bits)) / 8 + 1);
        word &= end_bits ^ (end_bits - 1);
        return (word & 0x7f) | (word & 0x7f00) >> 1 | (word & 0x7f0000) >> 2 |
               (word & 0x7f000000) >> 3 | (word & 0x7f00000000) >> 4;
      }
    }
    return read_varint();
  }

  std::span<const std::byte> bytes_;
  bool is_valid_ = true;
  bool is_unsupported_ = false;
};

}  // namespace twinblk::stripe
