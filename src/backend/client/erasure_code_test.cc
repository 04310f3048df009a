#include "backend/client/erasure_code.h"

#include <gtest/gtest.h>

#include <bit>
#include <random>

namespace twinblk::stripe {
namespace {

Buffer make_random_pages(std::uint32_t page_count) {
  std::mt19937 random(page_count);
  Buffer pages = Buffer::allocate(page_count * kBlockSize);
  std::ranges::generate(pages.get_mutable_bytes(),
                        [&random] { return static_cast<std::byte>(random()); });
  return pages;
}

std::vector<EncodedUnit> encode_units(ErasureCode code, const std::vector<BlockData>& pages) {
  StripeEncoder encoder(code, pages);
  while (!encoder.is_finished()) {
    CHECK(encoder.encode_rows(2).is_ok());
  }
  return encoder.take_units();
}

class ErasureCodeTest : public ::testing::TestWithParam<ErasureCode> {};

TEST_P(ErasureCodeTest, EveryUnitIsDecodedFromEverySetOfSources) {
  const ErasureCode code = GetParam();
  for (const std::uint32_t page_count : {1U, 2 * code.data_count, 2 * code.data_count + 1}) {
    const Buffer input = make_random_pages(page_count);
    const BlockData data = BlockData::from_bytes(input);
    const auto units =
        encode_units(code, {data.get_slice(0, 1), data.get_slice(1, page_count - 1)});
    std::vector<Buffer> contents;
    for (const EncodedUnit& unit : units) {
      contents.push_back(concatenate_buffers(unit.pages));
      ASSERT_EQ(unit.checksums.size(), code.get_unit_page_count(page_count));
      ASSERT_EQ(unit.checksums, BlockData::from_bytes(contents.back()).checksums);
    }
    BufferList expected{input};
    append_zeroes(expected, contents[0].get_size() * code.data_count - input.get_size());
    ASSERT_TRUE(std::ranges::equal(
        concatenate_buffers({contents.begin(), contents.begin() + code.data_count}).get_bytes(),
        concatenate_buffers(expected).get_bytes()));

    for (std::uint32_t mask = 0; mask < 1U << code.get_unit_count(); ++mask) {
      if (static_cast<std::uint32_t>(std::popcount(mask)) != code.data_count) {
        continue;
      }
      std::vector<SourceUnit> sources;
      for (std::uint32_t index = code.get_unit_count(); index-- > 0;) {
        if ((mask >> index & 1) != 0) {
          sources.push_back({index, contents[index]});
        }
      }
      for (std::uint32_t index = 0; index < code.get_unit_count(); ++index) {
        ASSERT_TRUE(std::ranges::equal(decode_unit(code, sources, index).get_bytes(),
                                       contents[index].get_bytes()))
            << "page_count=" << page_count << " mask=" << mask << " unit_index=" << index;
      }
    }
  }
}

TEST_P(ErasureCodeTest, DataUnitsShareTheMemoryOfTheInput) {
  const ErasureCode code = GetParam();
  const Buffer input = make_random_pages(3 * code.data_count);
  const auto units = encode_units(code, {BlockData::from_bytes(input)});
  for (std::uint32_t index = 0; index < (code.data_count == 1 ? 3 : code.data_count); ++index) {
    EXPECT_EQ(units[index].pages.front().get_bytes().data(),
              &input.get_bytes()[3 * kBlockSize * (index % code.data_count)]);
  }
}

TEST_P(ErasureCodeTest, PageThatDiffersFromItsChecksumIsNotEncoded) {
  BlockData data = BlockData::from_bytes(make_random_pages(9));
  data.bytes.get_mutable_bytes()[8 * kBlockSize] ^= std::byte{1};
  EXPECT_EQ(StripeEncoder(GetParam(), {&data, 1}).encode_rows(9).get_code(),
            ErrorCode::kCorruption);
}

INSTANTIATE_TEST_SUITE_P(Codes, ErasureCodeTest,
                         ::testing::Values(ErasureCode{1, 2}, ErasureCode{3, 3}, ErasureCode{8, 3}),
                         [](const auto& parameter) {
                           return fmt::format("{}Plus{}", parameter.param.data_count,
                                              parameter.param.parity_count);
                         });

// Data unit j has a 1 in byte j, so a parity unit starts with its row of the matrix. Byte 8 of data
// unit j is 0xF0 + j, which also fixes the field's polynomial.
std::vector<std::string> encode_test_vector(ErasureCode code) {
  Buffer input = Buffer::allocate_zeroed(code.data_count * kBlockSize);
  for (std::uint32_t index = 0; index < code.data_count; ++index) {
    input.get_mutable_bytes()[index * kBlockSize + index] = std::byte{1};
    input.get_mutable_bytes()[index * kBlockSize + 8] = static_cast<std::byte>(0xF0 + index);
  }
  const auto units = encode_units(code, {BlockData::from_bytes(input)});
  std::vector<std::string> rows;
  for (const EncodedUnit& unit : std::span(units).subspan(code.data_count)) {
    rows.push_back(fmt::format("{:02x}", fmt::join(unit.pages.front().get_bytes().first(9), " ")));
  }
  return rows;
}

// Stored stripes depend on these values. They were computed without ISA-L, from the formula in
// docs/reference/formats/erasure-code.md.
TEST(ErasureCodeFormatTest, ParityMatchesTheFixedVectors) {
  using Rows = std::vector<std::string>;
  EXPECT_EQ(encode_test_vector({1, 2}),
            (Rows{"01 00 00 00 00 00 00 00 f0", "01 00 00 00 00 00 00 00 f0"}));
  EXPECT_EQ(encode_test_vector({3, 3}),
            (Rows{"01 8f 03 00 00 00 00 00 fc", "01 a6 f5 00 00 00 00 00 c1",
                  "01 46 68 00 00 00 00 00 c4"}));
  EXPECT_EQ(encode_test_vector({8, 3}),
            (Rows{"01 9c a6 b4 f5 39 d2 c4 e8", "01 ac 2c 7b 93 c8 52 8f 89",
                  "01 99 46 bb 68 f5 8f 70 dc"}));
}

TEST(ErasureCodeFormatTest, UnsupportedCodesAreRefused) {
  for (const ErasureCode code : {ErasureCode{0, 2}, {1, 0}, {9, 3}, {8, 4}, {UINT32_MAX, 2}}) {
    EXPECT_EQ(validate_code(code).get_code(), ErrorCode::kUnsupported);
  }
}

}  // namespace
}  // namespace twinblk::stripe
