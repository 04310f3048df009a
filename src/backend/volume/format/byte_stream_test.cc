#include "backend/volume/format/byte_stream.h"

#include <gtest/gtest.h>

namespace twinblk::stripe {
namespace {

Bytes encode_leb128(std::uint64_t value) {
  Bytes bytes;
  do {
    bytes.push_back(static_cast<std::byte>(value % 128 + (value >= 128 ? 128 : 0)));
    value /= 128;
  } while (value != 0);
  return bytes;
}

// The values next to each power of two, and those with alternating bits of each width.
std::vector<std::uint64_t> list_boundary_values() {
  std::vector<std::uint64_t> values{UINT64_MAX};
  for (int shift = 0; shift < 64; ++shift) {
    const std::uint64_t power = std::uint64_t{1} << shift;
    values.insert(values.end(), {power - 1, power, power + 1, 0xaaaaaaaaaaaaaaaa >> shift});
  }
  return values;
}

TEST(ByteStreamTest, VarintOfEachLengthIsShortestLeb128) {
  for (const std::uint64_t value : list_boundary_values()) {
    ByteWriter writer;
    writer.write_varint(value);
    EXPECT_EQ(writer.take_bytes(), encode_leb128(value)) << "value=" << value;
  }
}

TEST(ByteStreamTest, DeltaOfEachLengthIsReadWhateverFollowsIt) {
  for (const std::uint64_t value : list_boundary_values()) {
    for (std::size_t suffix_size = 0; suffix_size <= 8; ++suffix_size) {
      for (const std::byte suffix : {std::byte{0}, std::byte{0x7f}, std::byte{0xff}}) {
        Bytes bytes = encode_leb128(value);
        bytes.insert(bytes.end(), suffix_size, suffix);
        ByteReader reader(bytes);
        EXPECT_EQ(reader.read_delta(0), value % 2 == 0 ? value / 2 : ~(value / 2));
        EXPECT_TRUE(reader.is_valid());
        EXPECT_EQ(reader.get_remaining_size(), suffix_size) << "value=" << value;
      }
    }
  }
}

TEST(ByteStreamTest, DeltaWithoutLastByteIsInvalid) {
  for (std::size_t size = 0; size <= 12; ++size) {
    const Bytes bytes(size, std::byte{0x80});
    ByteReader reader(bytes);
    reader.read_delta(0);
    EXPECT_FALSE(reader.is_valid()) << "size=" << size;
  }
}

}  // namespace
}  // namespace twinblk::stripe
