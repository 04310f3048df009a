// A volume whose size is not a multiple of the block size.

#include "simulation/scripted_fixture.h"

namespace twinblk {
namespace {

// No storage node answers, as if the last block were lost.
class VolumeEndTest : public ScriptedFixture {
 protected:
  static constexpr ByteRange kLastBlock{kMiB, 2048};

  void SetUp() override {
    volume_size_bytes = kLastBlock.offset + kLastBlock.size_bytes;
    start_cluster();
    set_storage_paused(true);
  }
};

TEST_F(VolumeEndTest, WriteOfTheWholeLastBlockDoesNotReadIt) {
  ASSERT_OK(run_operation(get_guest(*owner).write_bytes(kLastBlock, 0), 5s));
  set_storage_paused(false);
  ASSERT_OK(run_operation(destage_volume()));
  EXPECT_EQ(read_backend_block(kLastBlock.offset / kBlockSize), 0);
}

TEST_F(VolumeEndTest, DiscardOfTheWholeLastBlockDoesNotReadIt) {
  ASSERT_OK(run_operation(get_guest(*owner).get_volume().write_zeroes(kLastBlock), 5s));
}

}  // namespace
}  // namespace twinblk
