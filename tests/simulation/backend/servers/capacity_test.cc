// Drives of different sizes, full drives and full file systems (B8, I12).

#include "server_fixture.h"

namespace twinblk::stripe::testing {
namespace {

class DriveCapacityTest : public ServerFixture {
 protected:
  static constexpr std::uint64_t kStepBlockCount = 64;

  void install_small_drive(std::size_t index) {
    cluster_->stop_server(get_server(index));
    cluster_->replace_device(get_server(index), 16 * kMiB);
    cluster_->start_server(get_server(index));
  }

  void start_with_small_drive(std::size_t server_count) {
    start_cluster({.server_count = server_count, .drive_size_bytes = 96 * kMiB});
    install_small_drive(1);
    ASSERT_TRUE(wait_until_healthy());
    get_simulator().run_for(2s);
  }

  // Writes as a host admits them. Returns false if its share is zero first.
  bool write_mebibytes(std::uint64_t size_mib) {
    for (; end_block_ < size_mib * kMiB / kBlockSize; end_block_ += kStepBlockCount) {
      if (HasFailure() ||
          !poll_until([&] { return host_->groups->get_space().host_share_bytes > 0; }, 10s)) {
        return false;
      }
      write_blocks({end_block_, kStepBlockCount}, 7, 3s);
      get_simulator().run_for(300ms);
    }
    return true;
  }

  void expect_readable_data() { EXPECT_EQ(read_blocks({0, end_block_}), Stamps(end_block_, 7)); }

  // No member moves back and forth.
  void expect_stable_groups() {
    get_simulator().run_for(60s);
    const std::uint64_t version = get_table().get_version();
    get_simulator().run_for(60s);
    EXPECT_EQ(get_table().get_version(), version);
  }

  void expect_full_storage() {
    const RedundancyReport report = cluster_->check_redundancy();
    EXPECT_EQ(report.level, RedundancyLevel::kCritical);
    EXPECT_THAT(report.problems, Contains(HasSubstr("is full")));
    EXPECT_THAT(report.warnings, Contains(HasSubstr("% full")));
    expect_readable_data();
  }

  void delete_volume() {
    holder_ = nullptr;
    EXPECT_EQ(delete_test_volume(*cluster_, record_).get_message(), "ok");
  }

  void expect_space_for_another_volume() {
    ASSERT_TRUE(wait_until_healthy(30s));
    open_new_volume(VolumeId{9});
    end_block_ = 0;
    EXPECT_TRUE(write_mebibytes(1));
    expect_recovery(Stamps(end_block_, 7));
  }

  void expect_drain_to_leave_space(std::size_t index) {
    get_server(index).record.set_is_draining(true);
    for (int count = 0; count < 40; ++count) {
      get_simulator().run_for(500ms);
      ASSERT_TRUE(wait_until_healthy(5s));
    }
    EXPECT_GT(count_groups(index), 0U);
    expect_readable_data();
  }

  std::uint64_t end_block_ = 0;
};

TEST_F(DriveCapacityTest, SmallDriveDoesNotLimitTheOthers) {
  start_with_small_drive(6);
  EXPECT_TRUE(write_mebibytes(56)) << end_block_;
  expect_stable_groups();
  expect_recovery(Stamps(end_block_, 7));
}

TEST_F(DriveCapacityTest, FullRackStopsAdmissionUntilDataIsDiscarded) {
  start_with_small_drive(3);
  ASSERT_FALSE(write_mebibytes(16));
  expect_full_storage();
  EXPECT_THAT(cluster_->check_redundancy().warnings, ElementsAre(HasSubstr("storage1 is")));
  write_blocks({1, end_block_}, 0);
  expect_recovery({7, 0});
}

TEST_F(DriveCapacityTest, FullDriveIsRelievedByAnAddedServer) {
  start_with_small_drive(3);
  ASSERT_FALSE(write_mebibytes(16));
  cluster_->add_server(0);
  cluster_->add_server(1);
  EXPECT_TRUE(wait_until_healthy());
  expect_stable_groups();
  EXPECT_TRUE(write_mebibytes(20));
  expect_recovery(Stamps(end_block_, 7));
}

TEST_F(DriveCapacityTest, DrainDoesNotFillItsTarget) {
  start_with_small_drive(5);
  ASSERT_TRUE(write_mebibytes(24));
  expect_drain_to_leave_space(4);
}

TEST_F(DriveCapacityTest, DrainDoesNotFillTheFileSystemOfItsTarget) {
  start_cluster({.drive_size_bytes = kGiB});
  get_device(3).get_options().file_system_bytes = 16 * kMiB;
  get_simulator().run_for(2s);
  ASSERT_TRUE(write_mebibytes(16));
  expect_drain_to_leave_space(0);
}

TEST_F(DriveCapacityTest, RebuildThatDoesNotFitLeavesSpaceForWritesAndEndsWithTheOutage) {
  start_cluster({.server_count = 4, .drive_size_bytes = 96 * kMiB});
  install_small_drive(3);
  ASSERT_TRUE(wait_until_healthy());
  ASSERT_TRUE(write_mebibytes(20));
  cluster_->stop_server(get_server(0));
  expect_stable_groups();
  write_blocks({0, 16}, 7, 3s);
  cluster_->start_server(get_server(0));
  expect_recovery(Stamps(end_block_, 7));
}

TEST_F(DriveCapacityTest, ReplacementThatIsTooSmallReadsNoSourceOnceItIsFull) {
  start_cluster({.server_count = 3, .drive_size_bytes = 96 * kMiB});
  ASSERT_TRUE(write_mebibytes(20));
  install_small_drive(1);
  expect_stable_groups();
  EXPECT_GT(get_drive_status(1).copied_bytes(), 3 * kMiB);
  const std::uint64_t read_bytes = get_device(0).get_counters().read_bytes;
  get_simulator().run_for(10s);
  EXPECT_LT(get_device(0).get_counters().read_bytes - read_bytes, 4 * kMiB);
  expect_readable_data();
  write_blocks({1, end_block_}, 0);
  expect_recovery({7, 0});
}

TEST_F(DriveCapacityTest, FullFileSystemIsEmptiedByDiscards) {
  start_three_servers();
  set_file_system_sizes(24 * kMiB);
  get_simulator().run_for(2s);
  ASSERT_FALSE(write_mebibytes(24));
  expect_full_storage();
  write_blocks({1, end_block_}, 0);
  ASSERT_TRUE(wait_until_healthy());
  write_blocks({2, kStepBlockCount}, 10);
  expect_recovery({7, 0, 10});
}

TEST_F(DriveCapacityTest, CommitWaitsWhileOtherFilesFillTheFileSystem) {
  start_three_servers();
  ASSERT_TRUE(write_mebibytes(1));
  set_file_system_sizes(0);
  Future<Status> write = start_write({end_block_, 1}, 0);
  EXPECT_FALSE(completes_within(write, 20s));
  expect_full_storage();
  set_file_system_sizes(std::nullopt);
  expect_completion(std::move(write), 1s);
  expect_recovery(Stamps(end_block_, 7));
}

TEST_F(DriveCapacityTest, FullDrivesDelayACommitUntilAVolumeIsDeleted) {
  start_cluster({.server_count = 3, .drive_size_bytes = 8 * kMiB});
  const BlockRange range{0, 4 * kMiB / kBlockSize};
  write_blocks(range, 7);
  const TestVolumeRecord first_record = record_;
  open_new_volume(VolumeId{2});
  Future<Status> write = start_write(range, 8);
  EXPECT_FALSE(completes_within(write, 20s));
  EXPECT_THAT(cluster_->check_redundancy().problems, Contains(HasSubstr("is full")));
  ASSERT_TRUE(delete_test_volume(*cluster_, first_record).is_ok());
  expect_completion(std::move(write), 20s);
  EXPECT_EQ(read_blocks(range), Stamps(range.count, 8));
  write_blocks({1, range.count}, 0);
  expect_recovery({8, 0});
}

TEST_F(DriveCapacityTest, FullDrivesServeANewHolderAfterARestart) {
  start_cluster({.server_count = 3, .drive_size_bytes = 8 * kMiB});
  ASSERT_FALSE(write_mebibytes(8));
  ASSERT_FALSE(run_operation(start_write({end_block_, 512}, 8)).is_ok());
  restart_running_servers();
  ASSERT_TRUE(take_new_lease(3s).is_ok());
  expect_readable_data();
}

TEST_F(DriveCapacityTest, ManyCommitsOnAFullFileSystemLeaveSpaceForADeletion) {
  start_cluster({.server_count = 3, .drive_size_bytes = 64 * kGiB});
  set_file_system_sizes(24 * kMiB);
  get_simulator().run_for(2s);
  ASSERT_FALSE(write_mebibytes(24));
  for (std::uint64_t count = 0; count < 500 && !HasFailure(); ++count) {
    write_blocks({end_block_ + 2 * count, 1}, 0, 5s);
  }
  delete_volume();
  expect_space_for_another_volume();
}

TEST_F(DriveCapacityTest, DeletionFreesSpaceWithoutAFreeBlock) {
  start_three_servers();
  ASSERT_TRUE(write_mebibytes(8));
  const TestVolumeRecord large_record = record_;
  // The first deletion frees too little.
  open_new_volume(VolumeId{3});
  write_blocks({0, 1}, 7);
  set_file_system_sizes(8 * kMiB);
  delete_volume();
  get_simulator().run_for(20s);
  record_ = large_record;
  delete_volume();
  expect_space_for_another_volume();
}

TEST_F(DriveCapacityTest, RestartDoesNotForgetFreedSpace) {
  start_three_servers();
  set_file_system_sizes(8 * kMiB);
  get_simulator().run_for(2s);
  ASSERT_FALSE(write_mebibytes(8));
  delete_volume();
  const DriveStore& drive = get_drive(0);
  ASSERT_TRUE(get_simulator().run_until([&] { return drive.get_group_summaries().empty(); }, 11s));
  restart_running_servers();
  expect_space_for_another_volume();
}

TEST_F(DriveCapacityTest, ReturningDriveFreesTheStripesThatWereDiscardedMeanwhile) {
  start_cluster({.server_count = 3, .drive_size_bytes = 16 * kMiB});
  ASSERT_FALSE(write_mebibytes(16));
  cluster_->stop_server(get_server(0));
  write_blocks({0, end_block_}, 0);
  get_simulator().run_for(2s);
  write_blocks({1, end_block_ / 2}, 8);
  cluster_->start_server(get_server(0));
  get_simulator().run_for(20s);
  EXPECT_TRUE(find_stamp(0, 7).empty());
  expect_recovery({0, 8});
}

TEST_F(DriveCapacityTest, DiscardsOfALargeThinVolumeAreQuickAndTakeNoSpace) {
  start_three_servers();
  const BlockRange volume_range{0, 500 * kGiB / kBlockSize};
  const BlockRange data_range{300 * kGiB / kBlockSize - 2, 5};
  const auto find_allocated_ranges = [&] {
    return run_operation(holder_->get_volume().find_written_ranges(volume_range), 100ms)->allocated;
  };
  write_blocks(data_range, 7);
  EXPECT_THAT(find_allocated_ranges(), ElementsAre(data_range));
  write_blocks(volume_range, 0, 1s);
  EXPECT_TRUE(find_allocated_ranges().empty());
  std::vector<Extent> discards;
  for (std::uint64_t block = 0; discards.size() < 20'000; block += 32) {
    discards.push_back({{block, 1 + discards.size() % 16}});
  }
  expect_completion(holder_->commit_extents(std::move(discards)), 10s);
  expect_completion(holder_->get_volume().collect_before_release(), 10s);
  EXPECT_LE(holder_->get_volume().get_usage().stored_bytes, 4 * kBlockSize);
}

}  // namespace
}  // namespace twinblk::stripe::testing
