// The order in which one volume's small and large writes commit.

#include <gmock/gmock.h>

#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class WriteOrderTest : public ScriptedFixture {
 protected:
  // Starts a write of 64 blocks in a volume that has just had a small one.
  Future<Status> start_large_write() {
    options.cache_size_bytes = 64 * kMiB;
    options.storage_size_bytes = kLargeDriveBytes;
    start_cluster();
    EXPECT_TRUE(write_block(*owner, 100, 1).is_ok());
    return get_guest(*owner).write_blocks({0, 64}, 2);
  }
};

TEST_F(WriteOrderTest, SmallWritePassesLargeOneThatItDoesNotOverlap) {
  Future<Status> large_write = start_large_write();
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({64, 1}, 3)));
  EXPECT_FALSE(large_write.is_ready());
  ASSERT_OK(run_operation(std::move(large_write)));
  EXPECT_EQ(read_block(*owner, 63), 2);
  EXPECT_EQ(read_block(*owner, 64), 3);
}

TEST_F(WriteOrderTest, SmallWriteReplacesLastBlockOfEarlierLargeOne) {
  Future<Status> large_write = start_large_write();
  ASSERT_OK(run_operation(get_guest(*owner).write_blocks({63, 1}, 3)));
  ASSERT_OK(run_operation(std::move(large_write)));
  EXPECT_EQ(read_block(*owner, 62), 2);
  EXPECT_EQ(read_block(*owner, 63), 3);
}

}  // namespace
}  // namespace twinblk
