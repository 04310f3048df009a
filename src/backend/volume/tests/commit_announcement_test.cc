#include "backend/volume/tests/volume_fixture.h"

namespace twinblk::stripe {
namespace {

using CommitAnnouncementTest = VolumeTest;

Future<std::uint64_t> count_plaintext_after_commit(StripeVolume& volume) {
  std::ignore = co_await volume.wait_for_commit(volume.get_commit_state().version);
  co_return volume.get_plaintext_bytes().value_or(0);
}

TEST_F(CommitAnnouncementTest, AnnouncedVersionIsReflectedByTheStripeTable) {
  constexpr std::uint64_t kBlockCount = 1024;
  open_volume();
  finish_background_work();
  // Each block is an entry of its own, so applying the commit takes several slices.
  for (std::uint64_t index = 0; index < kBlockCount; ++index) {
    stage_blocks({2 * index, 1}, 10);
  }
  Future<std::uint64_t> count = count_plaintext_after_commit(get_volume());
  commit_extents();
  EXPECT_EQ(run_operation(std::move(count)), kBlockCount * kBlockSize);
}

}  // namespace
}  // namespace twinblk::stripe
