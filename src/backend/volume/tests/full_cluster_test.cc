// Collection in a cluster that fills or changes its code (B8).

#include "backend/volume/tests/volume_fixture.h"

namespace twinblk::stripe {
namespace {

using namespace std::chrono_literals;

class FullClusterTest : public VolumeTest {
 protected:
  static constexpr std::uint64_t kBlockCount = 8192;

  void write_volume() {
    open_volume();
    for (std::uint64_t block = 0; block < kBlockCount; block += 512) {
      write_blocks({block, 512}, 2);
    }
    finish_background_work();
  }

  void discard_quarter() {
    for (std::uint64_t block = 0; block < kBlockCount; block += 16) {
      stage_zeroes({block, 4});
    }
    commit_extents();
    finish_background_work();
  }

  double get_stored_ratio() const {
    const VolumeUsage usage = get_volume().get_usage();
    return static_cast<double>(usage.stored_bytes) / static_cast<double>(usage.live_bytes);
  }
};

TEST_F(FullClusterTest, QuietVolumeIsCollectedWhenTheAllowanceFalls) {
  storage.policy.usual_code = {1, 2};
  write_volume();
  discard_quarter();
  ASSERT_GT(get_stored_ratio(), 1.3);
  storage.policy.garbage_allowance = 0.1;
  finish_background_work();
  EXPECT_LT(get_stored_ratio(), 1.15);
  verify_volume();
}

TEST_F(FullClusterTest, RoundThatDoesNotFitReleasesItsSpaceAndShrinks) {
  storage.policy.usual_code = {1, 2};
  write_volume();
  discard_quarter();
  // One stripe fits, and the two of a round do not.
  storage.reserved_limit_bytes = storage.raw_bytes + storage.policy.usual_code.get_raw_bytes(75);
  storage.policy.garbage_allowance = 0.1;
  stage_zeroes({0, 1});
  commit_extents();
  simulator.run_for(60s);
  EXPECT_LT(get_stored_ratio(), 1.15);
  EXPECT_EQ(read_values({3, 2}), (std::vector<std::uint64_t>{kUnwrittenValue, 2}));
  verify_volume();
}

TEST_F(FullClusterTest, ReleaseEndsAlthoughNoRoundFits) {
  storage.policy.usual_code = {1, 2};
  write_volume();
  discard_quarter();
  // A checkpoint fits, and the live blocks of one stripe do not.
  storage.reserved_limit_bytes = storage.raw_bytes + storage.policy.usual_code.get_raw_bytes(30);
  const Future<Status> release = get_volume().collect_before_release();
  ASSERT_TRUE(simulator.run_until([&] { return release.is_ready(); }, 5min));
  EXPECT_GT(get_stored_ratio(), 1.3);
  verify_volume({.is_released = true});
}

TEST_F(FullClusterTest, GuestDoesNotWaitForStripesToGetAWiderCode) {
  storage.policy.usual_code = {1, 2};
  storage.policy.garbage_allowance = 0.1;
  write_volume();
  storage.max_delay = 200ms;
  storage.policy.usual_code = {3, 3};
  const std::uint64_t initial_raw_bytes = storage.raw_bytes;
  for (std::uint64_t block = 0; block < 160; block += 16) {
    const Duration start_time = simulator.get_elapsed_time();
    write_blocks({block, 16}, 3);
    ASSERT_LT(simulator.get_elapsed_time() - start_time, 2s);
    simulator.run_for(500ms);
  }
  simulator.run_for(200s);
  EXPECT_LT(storage.raw_bytes, initial_raw_bytes * 4 / 5);
  verify_volume();
}

}  // namespace
}  // namespace twinblk::stripe
