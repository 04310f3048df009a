// Groups whose drives an operator has declared destroyed.

#include "server_fixture.h"

namespace twinblk::stripe::testing {
namespace {

class AbandonedDriveTest : public ServerFixture {
 protected:
  static constexpr std::uint64_t kBlockCount = 30;

  void start_and_overwrite(std::uint64_t seed = 1) {
    start_cluster({.seed = seed, .server_count = 3});
    write_blocks({0, kBlockCount}, 6);
    old_images_ = copy_drives();
    write_blocks({0, kBlockCount}, 7);
  }

  void destroy_and_abandon_drives() {
    empty_drives({0, 1, 2});
    get_simulator().run_for(3s);
    EXPECT_THAT(cluster_->check_redundancy().problems, Contains(HasSubstr("twinblk node abandon")));
    ASSERT_EQ(abandon_nodes(node_names_), 2U);
    EXPECT_EQ(abandon_nodes(node_names_), 0U);
  }

  void inject_power_losses() {
    RandomSource& random = get_simulator().get_random();
    for (int count = 0; count < 12; ++count) {
      get_simulator().run_for(random.generate_duration(0ms, count == 0 ? 2ms : 150ms));
      TestServer& server = get_server(random.generate_between(0, 2));
      cluster_->stop_server(server, CrashMode::kPowerLoss);
      cluster_->start_server(server);
    }
  }

  const std::set<std::string> node_names_{"storage0", "storage1", "storage2"};
  Drives old_images_;
};

TEST_F(AbandonedDriveTest, VolumeStaysRefusedWhenOldImagesReturn) {
  start_and_overwrite();
  destroy_and_abandon_drives();
  for (std::size_t index = 0; index <= 3; ++index) {
    ASSERT_TRUE(wait_until_healthy()) << index;
    EXPECT_EQ(take_new_lease().get_code(), ErrorCode::kRefused) << index;
    if (index < 3) {
      exchange_drives({{index, old_images_.at(index)}});
    }
  }
}

TEST_F(AbandonedDriveTest, AbandonmentOfRolledBackDrivesServesNoOldData) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    start_and_overwrite(seed);
    exchange_drives(old_images_);
    get_simulator().run_for(3s);
    abandon_nodes(node_names_);
    EXPECT_EQ(take_new_lease().get_code(), ErrorCode::kRefused);
    inject_power_losses();
    EXPECT_EQ(take_new_lease().get_code(), ErrorCode::kRefused);
    open_new_volume(VolumeId{2});
    Future<Status> write = start_write({0, 1}, 8);
    inject_power_losses();
    expect_completion(std::move(write), 60s);
    expect_recovery({8, 0});
  }
}

TEST_F(AbandonedDriveTest, RunningHolderEndsAfterTheAbandonmentOfRolledBackDrives) {
  start_and_overwrite();
  exchange_drives(old_images_);
  get_simulator().run_for(3s);
  abandon_nodes(node_names_);
  Future<Status> write = start_write({0, 1}, 8);
  ASSERT_TRUE(completes_within(write, 30s));
  EXPECT_EQ(write.get_value().get_code(), ErrorCode::kFenced);
  EXPECT_EQ(take_new_lease().get_code(), ErrorCode::kRefused);
}

TEST_F(AbandonedDriveTest, HolderWaitsForDrivesThatWereRolledBackAfterAnAbandonment) {
  start_and_overwrite();
  abandon_nodes(node_names_);
  get_simulator().run_for(10s);
  write_blocks({0, kBlockCount}, 7);
  exchange_drives(old_images_);
  Future<Status> write = start_write({0, 1}, 8);
  ASSERT_FALSE(completes_within(write, 30s));
  EXPECT_THAT(cluster_->check_redundancy().problems, Contains(HasSubstr("rolled back")));
  abandon_nodes(node_names_, /*is_accepted=*/false);
  ASSERT_FALSE(completes_within(write, 30s));
  abandon_nodes(node_names_);
  ASSERT_TRUE(completes_within(write, 30s));
  EXPECT_EQ(write.get_value().get_code(), ErrorCode::kFenced);
}

TEST_F(AbandonedDriveTest, SecondLossAlsoRefusesAVolumeThatFollowedTheFirst) {
  start_and_overwrite();
  destroy_and_abandon_drives();
  ASSERT_TRUE(wait_until_healthy());
  open_new_volume(VolumeId{2});
  write_blocks({0, 1}, 8);
  expect_recovery({8, 0});
  destroy_and_abandon_drives();
  EXPECT_EQ(take_new_lease().get_code(), ErrorCode::kRefused);
}

// The drives that held the later holder's fence are gone.
TEST_F(AbandonedDriveTest, SupersededHolderCannotCommitToTheEmptiedGroup) {
  start_and_overwrite();
  const std::unique_ptr<TestHolder> superseded = std::move(holder_);
  ASSERT_TRUE(take_new_lease().is_ok());
  write_blocks({0, 1}, 9);
  destroy_and_abandon_drives();
  EXPECT_EQ(run_operation(superseded->commit_extents({make_extent({0, 1}, 8)})).get_code(),
            ErrorCode::kFenced);
  EXPECT_EQ(take_new_lease().get_code(), ErrorCode::kRefused);
}

TEST_F(AbandonedDriveTest, DriveThatAnswersIsNotAbandoned) {
  start_and_overwrite();
  EXPECT_EQ(abandon_nodes(node_names_), 0U);
  cluster_->stop_server(get_server(2));
  empty_drives({0, 1});
  get_simulator().run_for(3s);
  EXPECT_EQ(abandon_nodes(node_names_, /*is_accepted=*/false), 2U);
  cluster_->start_server(get_server(2));
  get_simulator().run_for(50ms);
  abandon_nodes(node_names_);
  expect_recovery(Stamps(kBlockCount, 7));
}

TEST_F(AbandonedDriveTest, SilentDriveThatIsNotNamedIsKept) {
  start_and_overwrite();
  cluster_->stop_server(get_server(2));
  empty_drives({0, 1});
  get_simulator().run_for(3s);
  abandon_nodes({"storage0", "storage1"});
  get_simulator().run_for(20s);
  cluster_->start_server(get_server(2));
  expect_recovery(Stamps(kBlockCount, 7));
}

TEST_F(AbandonedDriveTest, LostBlocksFailUntilTheyAreWrittenOrDiscarded) {
  start_cluster({.server_count = 9});
  // Each block has a replicated stripe of its own.
  record_.stripe_data_page_count = 1;
  ASSERT_TRUE(take_new_lease().is_ok());
  for (std::uint64_t block = 0; block < kBlockCount; ++block) {
    write_blocks({block, 1}, 100 + block);
  }
  get_simulator().run_for(1s);
  // The root and the map survive the loss of the drives of `lost_block`.
  std::uint64_t lost_block = 0;
  std::set<std::string> names;
  for (; names.empty(); lost_block += names.empty() ? 1 : 0) {
    ASSERT_LT(lost_block, kBlockCount);
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < 9; ++index) {
      if (!find_stamp(index, 100 + lost_block).empty()) {
        indexes.push_back(index);
      }
    }
    // A moved replica leaves its bytes behind, and no code of 3+3 fits without two servers of a
    // rack.
    if (indexes.size() != 3) {
      continue;
    }
    for (const std::size_t index : indexes) {
      names.insert(get_server(index).record.name());
      cluster_->stop_server(get_server(index));
    }
    if (read_on_new_host({kBlockCount, 1}).empty()) {
      names.clear();
      exchange_drives(copy_drives());
      ASSERT_TRUE(wait_until_healthy());
    }
  }
  ASSERT_GT(abandon_nodes(names), 0U);
  get_simulator().run_for(10s);
  restart_running_servers(CrashMode::kPowerLoss);
  ASSERT_TRUE(take_new_lease().is_ok());
  EXPECT_EQ(get_read_code({lost_block, 1}), ErrorCode::kCorruption);
  EXPECT_THAT(run_operation(holder_->get_volume().find_written_ranges({0, 64}))->allocated,
              ElementsAre(BlockRange{0, kBlockCount}));
  Stamps expected_stamps;
  for (std::uint64_t block = 0; block < kBlockCount; ++block) {
    bool has_replica = false;
    for (std::size_t index = 0; index < 9; ++index) {
      has_replica |= get_server(index).process && !find_stamp(index, 100 + block).empty();
    }
    EXPECT_EQ(read_blocks({block, 1}), has_replica ? Stamps{100 + block} : Stamps()) << block;
    write_blocks({block, 1}, expected_stamps.emplace_back(block % 2));
  }
  expect_completion(holder_->get_volume().collect_before_release(), 20s);
  expect_recovery(expected_stamps);
}

TEST_F(AbandonedDriveTest, PowerLossesAfterAnAbandonmentLeaveNoOldDataAndLoseNoNewWrite) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    start_and_overwrite(seed);
    destroy_and_abandon_drives();
    inject_power_losses();
    EXPECT_EQ(take_new_lease().get_code(), ErrorCode::kRefused);
    open_new_volume(VolumeId{2});
    Future<Status> write = start_write({0, 1}, 8);
    inject_power_losses();
    expect_completion(std::move(write), 60s);
    expect_recovery({8, 0});
  }
}

}  // namespace
}  // namespace twinblk::stripe::testing
