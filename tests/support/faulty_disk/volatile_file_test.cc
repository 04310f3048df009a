#include "volatile_file.h"

#include <gtest/gtest.h>

#include <set>

namespace twinblk {
namespace {

class VolatileFileTest : public testing::Test {
 public:
  VolatileFile file;
  std::mt19937_64 generator{1};
};

TEST_F(VolatileFileTest, PowerLossKeepsOnlySyncedUpdates) {
  file.write_bytes(0, "aaaa", /*is_synced=*/false);
  file.sync_file();
  file.write_bytes(1, "bbbbbb", /*is_synced=*/false);
  file.write_bytes(2, "c", /*is_synced=*/true);
  file.punch_hole(0, 1);
  EXPECT_EQ(file.read_bytes(0, 100), std::string("\0bcbbbb", 7));
  file.lose_power(0, generator);
  EXPECT_EQ(file.read_bytes(0, 100), "aaca");
}

TEST_F(VolatileFileTest, PowerLossTearsAWriteAtSectorBoundaries) {
  file.write_bytes(0, std::string(65536, 'a'), /*is_synced=*/true);
  file.write_bytes(0, std::string(65536, 'b'), /*is_synced=*/false);
  file.lose_power(0.5, generator);
  std::set<std::string> sectors;
  for (std::uint64_t offset = 0; offset < 65536; offset += 512) {
    sectors.insert(file.read_bytes(offset, 512));
  }
  EXPECT_EQ(sectors, (std::set{std::string(512, 'a'), std::string(512, 'b')}));
}

TEST_F(VolatileFileTest, TruncatedBytesAreZeroAfterGrowth) {
  file.write_bytes(4094, "abcd", /*is_synced=*/true);
  file.resize_file(4095);
  file.resize_file(4097);
  EXPECT_EQ(file.read_bytes(4094, 10), std::string("a\0\0", 3));
  EXPECT_EQ(file.read_bytes(5000, 10), "");
}

}  // namespace
}  // namespace twinblk
