// Admission and collection count only the space that existing groups can use (B8).

#include "server_fixture.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk::stripe::testing {
namespace {

class UnevenDrivesTest : public ServerFixture, public ::testing::WithParamInterface<std::uint64_t> {
 protected:
  static constexpr std::uint64_t kStepBlockCount = 256;

  // One server of each rack has four times the space of the other.
  void start_unequal_servers() {
    start_cluster({.seed = GetParam(), .server_count = 6, .drive_size_bytes = 128 * kMiB});
    for (std::size_t index = 0; index < 3; ++index) {
      cluster_->stop_server(get_server(index));
      cluster_->replace_device(get_server(index), 32 * kMiB);
      cluster_->start_server(get_server(index));
      ASSERT_TRUE(wait_until_healthy());
    }
    get_simulator().run_for(10s);
  }

  bool wait_for_share(Duration timeout) {
    return poll_until([&] { return host_->groups->get_space().host_share_bytes > 0; }, timeout);
  }

  // Every write that a host would admit must be stored.
  void fill_cluster() {
    for (; !HasFailure() && wait_for_share(10s); end_block_ += kStepBlockCount) {
      write_blocks({end_block_, kStepBlockCount}, 7);
    }
    EXPECT_THAT(cluster_->check_redundancy().problems, Contains(HasSubstr("is full")));
  }

  // No stripe becomes empty, and replicas of the rest would be larger than a coded stripe.
  void expect_partial_discards_to_resume_writes() {
    std::vector<Extent> discards;
    Stamps stamps(end_block_, 7);
    for (std::uint64_t block = 0; block < end_block_; block += 32) {
      discards.push_back({{block, 8}});
      std::fill_n(stamps.begin() + static_cast<std::ptrdiff_t>(block), 8, 0);
    }
    expect_completion(holder_->commit_extents(std::move(discards)), 20s);
    ASSERT_TRUE(wait_for_share(60s));
    const auto is_within_allowance = [&] {
      const VolumeUsage usage = holder_->get_volume().get_usage();
      return usage.stored_bytes < usage.live_bytes * 112 / 100;
    };
    EXPECT_TRUE(poll_until(is_within_allowance, 120s));
    write_blocks({end_block_, kStepBlockCount}, 8);
    expect_recovery(stamps);
  }

  std::uint64_t end_block_ = 0;
};

TEST_P(UnevenDrivesTest, UnequalServersStopAdmissionAndCollectGarbage) {
  ASSERT_NO_FATAL_FAILURE(start_unequal_servers());
  ASSERT_NO_FATAL_FAILURE(fill_cluster());
  expect_partial_discards_to_resume_writes();
}

TEST_P(UnevenDrivesTest, GrownClusterStopsAdmissionAndCollectsGarbage) {
  start_cluster(
      {.seed = GetParam(), .server_count = 11, .rack_count = 6, .drive_size_bytes = 16 * kMiB});
  ASSERT_NO_FATAL_FAILURE(fill_cluster());
  const std::uint64_t first_end_block = end_block_;
  for (std::size_t rack_index = 0; rack_index < 3; ++rack_index) {
    cluster_->add_server(rack_index);
  }
  ASSERT_NO_FATAL_FAILURE(fill_cluster());
  EXPECT_GT(end_block_, first_end_block);
  expect_partial_discards_to_resume_writes();
}

TEST_P(UnevenDrivesTest, FullClusterOfThreeServersGainsSpaceFromTwoMore) {
  start_cluster({.seed = GetParam(), .server_count = 3, .drive_size_bytes = 32 * kMiB});
  ASSERT_NO_FATAL_FAILURE(fill_cluster());
  const auto first_end_block = static_cast<double>(end_block_);
  cluster_->add_server(/*rack_index=*/3);
  cluster_->add_server(/*rack_index=*/4);
  get_simulator().run_for(60s);
  ASSERT_NO_FATAL_FAILURE(fill_cluster());
  // Five drives can hold 5/3 of the data. A ratio of one means that the new ones stay empty.
  expect_at_least("capacity_ratio", static_cast<double>(end_block_) / first_end_block, 1.5,
                  ExpectedFailure{.regression_limit = 1.02});

  // The remedy in docs/known-issues.md.
  cluster_->add_server(/*rack_index=*/5);
  get_simulator().run_for(60s);
  ASSERT_NO_FATAL_FAILURE(fill_cluster());
  expect_at_least("capacity_ratio_of_six_drives", static_cast<double>(end_block_) / first_end_block,
                  1.5);
}

// A drive holds few units, so the ratio's standard deviation between seeds is 0.022.
TEST_P(UnevenDrivesTest, GrownClusterFillsItsNewDrives) {
  constexpr std::size_t kOldServerCount = 6;
  constexpr std::size_t kNewServerCount = 3;
  constexpr std::uint64_t kSeedCount = 8;
  const auto compute_mean_allocated_bytes = [this](std::size_t first_index, std::size_t count) {
    std::uint64_t total_bytes = 0;
    for (std::size_t index = first_index; index < first_index + count; ++index) {
      total_bytes += get_drive_status(index).allocated_bytes();
    }
    return static_cast<double>(total_bytes) / static_cast<double>(count);
  };
  double ratio_sum = 0;
  for (std::uint64_t index = 0; index < kSeedCount; ++index) {
    const std::uint64_t seed = (GetParam() - 1) * kSeedCount + index + 1;
    SCOPED_TRACE(seed);
    start_cluster({.seed = seed, .server_count = kOldServerCount, .drive_size_bytes = 32 * kMiB});
    end_block_ = 0;
    ASSERT_NO_FATAL_FAILURE(fill_cluster());
    for (std::size_t rack_index = 0; rack_index < kNewServerCount; ++rack_index) {
      cluster_->add_server(rack_index);
    }
    get_simulator().run_for(60s);
    ASSERT_NO_FATAL_FAILURE(fill_cluster());
    const double ratio = compute_mean_allocated_bytes(kOldServerCount, kNewServerCount) /
                         compute_mean_allocated_bytes(0, kOldServerCount);
    EXPECT_GE(ratio, 0.94);
    ratio_sum += ratio;
  }
  expect_at_least("mean_new_to_old_drive_usage_ratio", ratio_sum / kSeedCount, 0.993);
}

TEST_P(UnevenDrivesTest, ConcurrentCollectionOfAFullClusterCompletes) {
  constexpr std::uint64_t kBlockCount = 2 * kStepBlockCount;
  start_cluster({.seed = GetParam(), .server_count = 3, .drive_size_bytes = 64 * kMiB});
  std::deque<TestVolumeRecord> records;
  std::deque<TestHolder> holders;
  for (std::uint64_t volume_id = 2; volume_id < 22; ++volume_id) {
    records.push_back(create_test_volume(*cluster_, VolumeId{volume_id}));
    TestHolder& holder = holders.emplace_back(*host_, records.back());
    expect_completion(holder.acquire_root(), 20s);
    expect_completion(holder.commit_extents({make_extent({0, kBlockCount}, 7)}), 20s);
  }
  ASSERT_NO_FATAL_FAILURE(fill_cluster());
  std::vector<Future<Status>> commits;
  for (TestHolder& holder : holders) {
    std::vector<Extent> discards;
    for (std::uint64_t block = 0; block < kBlockCount; block += 32) {
      discards.push_back({{block, 5}});
    }
    commits.push_back(holder.commit_extents(std::move(discards)));
  }
  for (Future<Status>& commit : commits) {
    expect_completion(std::move(commit), 20s);
  }
  get_simulator().run_for(60s);
  EXPECT_TRUE(wait_for_share(10s));
  ASSERT_TRUE(wait_until_healthy());
  for (const TestVolumeRecord& record : records) {
    EXPECT_EQ(check_test_volume(*cluster_, record).get_message(), "ok");
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, UnevenDrivesTest, ::testing::Range<std::uint64_t>(1, 4));

class ChangingDrivesTest : public ServerFixture {
 protected:
  // Returns the lost device.
  std::unique_ptr<SimulatedDevice> lose_second_drive() {
    start_cluster({.server_count = 4, .drives_per_server = 2});
    write_blocks({0, 256}, 7);
    cluster_->stop_server(get_server(1));
    std::unique_ptr<SimulatedDevice> device = std::move(get_server(1).devices.back());
    get_server(1).devices.pop_back();
    cluster_->start_server(get_server(1));
    get_simulator().run_for(20s);
    EXPECT_TRUE(wait_until_healthy());
    return device;
  }
};

TEST_F(ChangingDrivesTest, DriveThatReplacesARebuiltOneGetsGroups) {
  std::unique_ptr<SimulatedDevice> device = lose_second_drive();
  device->wipe_contents();
  cluster_->stop_server(get_server(1));
  get_server(1).devices.push_back(std::move(device));
  cluster_->start_server(get_server(1));
  get_simulator().run_for(60s);
  const proto::StripeServerStatus status = get_server(1).get_server().create_status();
  ASSERT_EQ(status.drives_size(), 2);
  for (const proto::DriveStatus& drive : status.drives()) {
    EXPECT_GE(get_table().list_groups_of_drive(DriveId{drive.id()}).size(), 4U);
  }
  expect_recovery(Stamps(256, 7));
}

TEST_F(ChangingDrivesTest, RebuiltDriveDoesNotEndTheDeferralOfAPlannedStop) {
  lose_second_drive();
  const std::uint32_t group_count = count_groups(0);
  get_server(0).record.mutable_shards(0)->set_incarnation(1);
  get_server(0).record.set_stopping_incarnation(1);
  cluster_->stop_server(get_server(0));
  get_simulator().run_for(60s);
  EXPECT_EQ(count_groups(0), group_count);
}

TEST_F(ChangingDrivesTest, RemovalOfALostDriveCanBeRepeated) {
  lose_second_drive();
  const std::vector<DriveId> drive_ids = cluster_->list_drives(get_server(1));
  const DriveId lost_id = *std::ranges::find_if(drive_ids, [&](DriveId drive_id) {
    return to_integer(drive_id) != get_drive_status(1).id();
  });
  const auto remove_drive = [&](DriveId drive_id) {
    return run_operation(
        cluster_->get_controller().set_drive_flags("storage1", drive_id, true, true));
  };
  ASSERT_TRUE(remove_drive(lost_id).is_ok());
  ASSERT_TRUE(poll_until([&] { return get_table().find_drive(lost_id) == nullptr; }, 20s));
  EXPECT_EQ(remove_drive(lost_id).get_message(), "ok");
  EXPECT_EQ(remove_drive(DriveId{2}).get_code(), ErrorCode::kNotFound);
}

TEST_F(ChangingDrivesTest, OtherFilesOnTheFileSystemDoNotChangeTheTable) {
  start_cluster({.server_count = 3, .drive_size_bytes = kGiB});
  set_file_system_sizes(256 * kMiB);
  get_simulator().run_for(5s);
  const std::uint64_t version = get_table().get_version();
  for (std::uint64_t count = 1; count <= 20; ++count) {
    set_file_system_sizes(256 * kMiB - count * 40 * kKiB);
    get_simulator().run_for(500ms);
  }
  EXPECT_EQ(get_table().get_version(), version);
  set_file_system_sizes(128 * kMiB);
  get_simulator().run_for(5s);
  EXPECT_LE(get_table().get_drives().begin()->second.size_bytes(), 128 * kMiB);
}

}  // namespace
}  // namespace twinblk::stripe::testing
