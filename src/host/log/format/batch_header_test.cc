#include "host/log/format/batch_header.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace twinblk::log_internal {
namespace {

// Returns the size of the header.
std::size_t write_header(std::span<std::byte> page, std::size_t unstamped_bytes,
                         std::uint32_t block_count, std::byte value) {
  std::vector<Fingerprint> fingerprints((block_count + 2) * kPageSectorCount, kNoFingerprint);
  BatchHeaderWriter writer(page, fingerprints, unstamped_bytes);
  EncodedEntry entry;
  std::ranges::fill(std::as_writable_bytes(std::span(entry)), value);
  BlockData data{.bytes = Buffer::allocate_zeroed(block_count * kBlockSize)};
  data.checksums.assign(block_count, std::to_integer<std::uint32_t>(value));
  writer.add_entry(entry, data);
  writer.finish_header({FrameType::kBatchHeader, 1, 1, 1, block_count});
  return writer.get_size_bytes();
}

// Replay compares the unused sectors with the stamp's fingerprint, so no stale byte may remain.
TEST(BatchHeaderTest, ReusedPageEqualsFullyStampedPage) {
  for (std::uint32_t earlier_count = 0; earlier_count <= kMaxRecordDataBlocks; ++earlier_count) {
    for (const std::uint32_t block_count : {0U, 1U, 2U, 11U, 64U}) {
      std::vector<std::byte> reused_page(kBlockSize, std::byte{0xEE});
      const std::size_t size_bytes =
          write_header(reused_page, kBlockSize, earlier_count, std::byte{0xAA});
      write_header(reused_page, size_bytes, block_count, std::byte{0x55});

      std::vector<std::byte> expected_page(kBlockSize);
      write_header(expected_page, kBlockSize, block_count, std::byte{0x55});
      ASSERT_EQ(reused_page, expected_page)
          << "earlier_count=" << earlier_count << " block_count=" << block_count;
    }
  }
}

}  // namespace
}  // namespace twinblk::log_internal
