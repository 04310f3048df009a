#include "host/read_cache/tenant_keys.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/types.h"

namespace twinblk {
namespace {

TEST(TenantKeysTest, EachBlockReturnsItsKeyAndAcceptsAtMostTwo) {
  constexpr std::uint32_t kKeyCount = 9;
  const BlockData data = BlockData::from_bytes(Buffer::allocate_zeroed(kBlockSize));
  const std::uint32_t checksum = data.checksums[0];
  TenantKeys keys;
  for (std::uint32_t index = 0; index < 1000; ++index) {
    const std::uint64_t block = index % 100;
    const std::uint32_t stored = keys.encode_checksum(block, checksum, index % kKeyCount);
    EXPECT_EQ(keys.find_key_id(block, data.bytes.get_bytes(), stored), index % kKeyCount);
    int accepted_count = 0;
    for (std::uint32_t key_id = 0; key_id < 2 * kKeyCount; ++key_id) {
      accepted_count += keys.find_key_id(block, data.bytes.get_bytes(), checksum ^ key_id) ? 1 : 0;
    }
    EXPECT_LE(accepted_count, 2);
  }
}

}  // namespace
}  // namespace twinblk
