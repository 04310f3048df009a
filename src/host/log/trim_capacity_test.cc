// Replay of more trim points than a checkpoint holds.

#include "host/log/testing/assertions.h"
#include "host/log/testing/log_harness.h"

namespace twinblk::log_internal {
namespace {

class TrimCapacityTest : public testing::Test, protected LogHarness {
 protected:
  static constexpr std::uint64_t kLiveVolume = 1000000;

  TrimCapacityTest() : LogHarness(2048 * kGiB) { options.initial_limit_bytes = kGiB; }
};

TEST_F(TrimCapacityTest, LogOpensWithTrimPointsOfManyRemovedVolumes) {
  ASSERT_TRUE(is_ok(open_log()));
  ASSERT_TRUE(is_ok(append_record(make_key(kLiveVolume, 1))));
  const std::uint64_t volume_count = get_geometry().get_trim_capacity() + 10;
  for (std::uint64_t volume = 1; volume <= volume_count; ++volume) {
    ASSERT_TRUE(is_ok(trim_volume(volume, 1)));
    log->remove_volume(VolumeId{volume});
  }
  ASSERT_TRUE(is_ok(restart()));
  const std::uint64_t mark = log->get_high_water_mark() + 100;
  simulator.run_until_ready(log->raise_high_water_mark(mark));
  ASSERT_TRUE(is_ok(restart()));
  EXPECT_EQ(log->get_high_water_mark(), mark);
  EXPECT_TRUE(is_ok(verify_record(make_key(kLiveVolume, 1))));

  Future<Status> append = log->append(make_record(make_key(kLiveVolume, 2)));
  simulator.run_for(std::chrono::seconds(1));
  for (std::uint64_t volume = 1; volume <= volume_count; ++volume) {
    ASSERT_EQ(log->get_trim_sequence(VolumeId{volume}), Sequence{1});
    log->remove_volume(VolumeId{volume});
  }
  ASSERT_TRUE(is_ok(simulator.run_until_ready(std::move(append))));
  ASSERT_TRUE(is_ok(restart()));
  EXPECT_TRUE(is_ok(verify_record(make_key(kLiveVolume, 2))));
}

}  // namespace
}  // namespace twinblk::log_internal
