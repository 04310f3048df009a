// The garbage that a volume keeps, by its writes and by the cluster's free space.

#include "backend/volume/tests/volume_fixture.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

class GarbageAllowanceTest : public VolumeTest {
 protected:
  static constexpr std::uint64_t kBlockCount = 32768;

  GarbageAllowanceTest() {
    storage.policy.garbage_allowance = 1;
    storage.policy.usual_code = {1, 2};
    storage.shares_equal_pages = true;
    open_volume();
    for (std::uint64_t block = 0; block < kBlockCount; ++block) {
      stage_extents({{{block, 1}, block_}});
    }
    commit_extents();
    finish_background_work();
  }

  // Each commit overwrites `block_count` random blocks, and is followed by a pause.
  void overwrite_blocks(int commit_count, std::uint64_t block_count, Duration pause = 1s) {
    const std::uint64_t stride = kBlockCount / block_count;
    for (int commit = 0; commit < commit_count; ++commit) {
      std::vector<Extent> extents;
      for (std::uint64_t index = 0; index < block_count; ++index) {
        const std::uint64_t block = index * stride + simulator.get_random().generate_below(stride);
        extents.push_back({{block, 1}, block_});
      }
      stage_extents(std::move(extents));
      commit_extents();
      simulator.run_for(pause);
    }
  }
  void make_volume_busy() { overwrite_blocks(400, 128); }

  // Dead pages for each live page. The summaries and the map add about 0.03.
  double get_garbage() const {
    return static_cast<double>(storage.raw_bytes) / (3 * kBlockCount * kBlockSize) - 1;
  }

  const BlockData block_ = create_extent({0, 1}, 10).data;
};

TEST_F(GarbageAllowanceTest, BusyVolumeFollowsTheClustersAllowance) {
  make_volume_busy();
  EXPECT_NEAR(get_garbage(), 1, 0.08);
  storage.policy.garbage_allowance = 0.4;
  overwrite_blocks(20, 128);
  EXPECT_NEAR(get_garbage(), 0.42, 0.04);
  storage.policy.garbage_allowance = 0.03;
  overwrite_blocks(20, 128);
  EXPECT_LT(get_garbage(), 0.08);
  verify_volume({.reads_data = false});
}

TEST_F(GarbageAllowanceTest, VolumeThatWritesItsSizeInFiveDaysKeepsAFifth) {
  overwrite_blocks(600, 23, 5min);
  EXPECT_NEAR(get_garbage(), 0.22, 0.04);
}

TEST_F(GarbageAllowanceTest, CollectionDoesNotWaitForTheNextCheckpoint) {
  options.stripe_data_page_count = 16;
  crash_and_reopen();
  make_volume_busy();
  int early_round_count = 0;
  for (int commit = 0; commit < 64; ++commit) {
    const std::uint64_t checkpoint_count = get_probe_count("checkpoint");
    const std::uint64_t round_count = get_probe_count("collection");
    overwrite_blocks(1, 128);
    early_round_count += static_cast<int>(get_probe_count("checkpoint") == checkpoint_count &&
                                          get_probe_count("collection") > round_count);
  }
  EXPECT_GE(early_round_count, 4);
}

TEST_F(GarbageAllowanceTest, NextHolderKeepsTheAllowanceOfABusyVolume) {
  make_volume_busy();
  crash_and_reopen();
  overwrite_blocks(20, 128);
  EXPECT_GT(get_garbage(), 0.9);
}

TEST_F(GarbageAllowanceTest, ReleaseCollectsToTheIdleAllowance) {
  make_volume_busy();
  // A detach takes a new lease.
  crash_and_reopen();
  release_volume();
  EXPECT_LT(get_garbage(), 0.15);
  verify_volume({.reads_data = false, .is_released = true});
}

}  // namespace
}  // namespace twinblk::stripe
