#include "backend/api/thread_assignment.h"

#include <gtest/gtest.h>

#include <array>

namespace twinblk {
namespace {

TEST(ThreadAssignmentTest, NewVolumeGetsThreadWithLowestPaidRate) {
  ThreadAssignment assignment(2);
  EXPECT_EQ(assignment.add_volume(VolumeId{1}, 20'000), 0);
  for (std::uint64_t id = 2; id < 6; ++id) {
    EXPECT_EQ(assignment.add_volume(VolumeId{id}, 5'000), 1);
  }
  EXPECT_EQ(assignment.add_volume(VolumeId{6}, 5'000), 0);
}

TEST(ThreadAssignmentTest, VolumesWithoutPaidRateAreDividedEvenly) {
  ThreadAssignment assignment(3);
  std::array<int, 3> volume_counts{};
  for (std::uint64_t id = 1; id <= 9; ++id) {
    ++volume_counts.at(assignment.add_volume(VolumeId{id}, 0));
  }
  EXPECT_EQ(volume_counts, (std::array{3, 3, 3}));
}

TEST(ThreadAssignmentTest, ChangedRateAndRemovalAffectLaterVolumes) {
  ThreadAssignment assignment(2);
  ASSERT_EQ(assignment.add_volume(VolumeId{1}, 1'000), 0);
  ASSERT_EQ(assignment.add_volume(VolumeId{2}, 500), 1);
  assignment.set_paid_iops(VolumeId{2}, 8'000);
  EXPECT_EQ(assignment.add_volume(VolumeId{3}, 500), 0);
  assignment.remove_volume(VolumeId{2});
  EXPECT_EQ(assignment.add_volume(VolumeId{4}, 500), 1);
}

TEST(ThreadAssignmentTest, OverlappingLeasesOfVolumeShareThreadAndCountOnce) {
  ThreadAssignment assignment(2);
  ASSERT_EQ(assignment.add_volume(VolumeId{1}, 1'000), 0);
  EXPECT_EQ(assignment.add_volume(VolumeId{1}, 1'000), 0);
  ASSERT_EQ(assignment.add_volume(VolumeId{2}, 1'500), 1);
  EXPECT_EQ(assignment.add_volume(VolumeId{3}, 1), 0);
  assignment.remove_volume(VolumeId{1});
  EXPECT_EQ(assignment.find_payer_thread(VolumeId{1}), 0);
  assignment.remove_volume(VolumeId{1});
  EXPECT_EQ(assignment.find_payer_thread(VolumeId{1}), assignment.get_default_thread());
}

}  // namespace
}  // namespace twinblk
