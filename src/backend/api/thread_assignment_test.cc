#include "backend/api/thread_assignment.h"

#include <gtest/gtest.h>

#include <array>
#include <vector>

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

// Adds volumes of 1,000 paid IOPS to the shards in turn. Returns how many stay on each shard.
std::vector<int> count_shard_volumes(std::uint32_t shard_count, std::uint32_t volume_count) {
  ThreadAssignment assignment(1);
  std::vector<int> counts(shard_count);
  for (std::uint32_t id = 0; id < volume_count; ++id) {
    const std::size_t index = assignment.add_volume(VolumeId{id}, 900, {id % shard_count, true});
    counts[id % shard_count] += index == ThreadAssignment::kOwnShard ? 1 : 0;
    EXPECT_EQ(assignment.find_payer_thread(VolumeId{id}), 0);
  }
  return counts;
}

TEST(ThreadAssignmentTest, ShardsShareOnlyTheExcessOfAFullThread) {
  EXPECT_EQ(count_shard_volumes(3, 64), (std::vector{0, 0, 0}));
  EXPECT_EQ(count_shard_volumes(3, 76), (std::vector{3, 3, 3}));
  EXPECT_EQ(count_shard_volumes(3, 120), (std::vector{14, 14, 14}));
}

TEST(ThreadAssignmentTest, ShardThatIsBusierThanTheThreadGetsNoBackendWork) {
  EXPECT_EQ(count_shard_volumes(1, 120), (std::vector{0}));
}

TEST(ThreadAssignmentTest, RemovalFreesTheShardsShare) {
  ThreadAssignment assignment(1);
  ASSERT_EQ(assignment.add_volume(VolumeId{1}, 66'000, {0, true}), 0);
  ASSERT_EQ(assignment.add_volume(VolumeId{2}, 9'000, {1, true}), ThreadAssignment::kOwnShard);
  ASSERT_EQ(assignment.add_volume(VolumeId{3}, 0, {1, true}), 0);
  assignment.remove_volume(VolumeId{2});
  EXPECT_EQ(assignment.add_volume(VolumeId{4}, 0, {1, true}), ThreadAssignment::kOwnShard);
}

}  // namespace
}  // namespace twinblk
