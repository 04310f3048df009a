#include "base/buffer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/types.h"

namespace twinblk {
namespace {

// A pooled allocation is reused for a larger size of its list.
TEST(BufferTest, ReusedBuffersAreAlignedAndDoNotOverlap) {
  for (std::size_t block_count = 1; block_count <= 70; ++block_count) {
    std::vector<Buffer> buffers;
    for (std::uint8_t index = 0; index < 8; ++index) {
      Buffer& buffer = buffers.emplace_back(Buffer::allocate(block_count * kBlockSize));
      ASSERT_TRUE(buffer.is_block_aligned());
      ASSERT_EQ(buffer.get_retained_size(), block_count * kBlockSize);
      std::ranges::fill(buffer.get_mutable_bytes(), std::byte{index});
    }
    for (std::uint8_t index = 0; index < 8; ++index) {
      ASSERT_EQ(std::ranges::count(buffers[index].get_bytes(), std::byte{index}),
                block_count * kBlockSize);
    }
  }
}

}  // namespace
}  // namespace twinblk
