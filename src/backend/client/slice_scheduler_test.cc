#include "backend/client/slice_scheduler.h"

#include <deque>

#include "io/test_fixture.h"

namespace twinblk::stripe {
namespace {

class SliceSchedulerTest : public LoopTest {
 protected:
  struct Volume {
    VolumeLoop loop;
    int slice_count = 0;
    std::vector<Future<>> tasks;
  };

  Volume& start_volume(std::uint64_t paid_iops, int task_count) {
    Volume& volume = volumes.emplace_back(Volume{VolumeLoop(*loop, &scheduler)});
    volume.loop.set_paid_iops(paid_iops);
    for (int index = 0; index < task_count; ++index) {
      volume.tasks.push_back(run_slices(volume, INT32_MAX));
    }
    return volume;
  }

  static Future<> run_slices(Volume& volume, int slice_count) {
    for (int index = 0; index < slice_count; ++index) {
      co_await volume.loop.yield_to_requests();
      ++volume.slice_count;
    }
  }

  SliceScheduler scheduler{*loop};
  std::deque<Volume> volumes;
};

TEST_F(SliceSchedulerTest, SharesFollowPaidRatesInsteadOfTaskCounts) {
  const Volume& slow_volume = start_volume(500, 20);
  wait_for(run_slices(start_volume(19'500, 0), 2000));
  EXPECT_NEAR(slow_volume.slice_count, 100, 2);
}

TEST_F(SliceSchedulerTest, IdleVolumeAccumulatesNoCredit) {
  Volume& idle_volume = start_volume(500, 0);
  Volume& busy_volume = start_volume(500, 1);
  wait_for(run_slices(busy_volume, 1000));
  busy_volume.slice_count = 0;
  wait_for(run_slices(idle_volume, 100));
  EXPECT_NEAR(busy_volume.slice_count, 100, 2);
}

TEST_F(SliceSchedulerTest, ClosedVolumeDoesNotStopOthers) {
  start_volume(20'000, 5);
  volumes.clear();
  Volume& volume = start_volume(500, 0);
  wait_for(run_slices(volume, 10));
  EXPECT_EQ(volume.slice_count, 10);
}

}  // namespace
}  // namespace twinblk::stripe
