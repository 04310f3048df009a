// Servers that restart on empty drives, on old images, and on their former drives.

#include "base/probe.h"
#include "server_fixture.h"

namespace twinblk::stripe::testing {
namespace {

// The old images hold stamp 7 in block 0, and the drives stamp 8 in blocks 0 and 1.
class ExchangedDriveTest : public ServerFixture {
 protected:
  void SetUp() override {
    start_three_servers();
    write_blocks({0, 1}, 7);
    old_images_ = copy_drives();
    write_blocks({0, 2}, 8);
  }

  // No manager remembers the servers' reports.
  void stop_servers_and_restart_manager() {
    for (TestServer& server : cluster_->get_servers()) {
      cluster_->stop_server(server);
    }
    cluster_->get_managers().front().process = nullptr;
    cluster_->start_manager(cluster_->get_managers().front());
  }

  void start_two_servers_on_old_images() {
    stop_servers_and_restart_manager();
    old_images_.erase(2);
    exchange_drives(old_images_);
    get_simulator().run_for(3s);
  }

  // Damages the last two pages that the log of a stopped server has.
  void corrupt_log_end(std::size_t index) {
    SimulatedDevice& device = get_device(index);
    std::uint64_t last_page = 1 + 2 * kMiB / kBlockSize;
    while (decode_stamps(device.get_contents(last_page * kBlockSize, kBlockSize))[0] == 0) {
      --last_page;
    }
    device.corrupt_bytes((last_page - 1) * kBlockSize, 2 * kBlockSize);
  }

  Drives old_images_;
};

TEST_F(ExchangedDriveTest, WriteWaitsUntilOriginalDrivesReturn) {
  const Drives original_drives = empty_drives({0, 1, 2});
  Future<Status> write = start_write({0, 1}, 9);
  EXPECT_FALSE(completes_within(write, 30s));
  EXPECT_EQ(read_blocks({1, 1}), Stamps());
  const RedundancyReport report = cluster_->check_redundancy();
  EXPECT_EQ(report.level, RedundancyLevel::kCritical);
  EXPECT_THAT(report.problems, Contains(::testing::ContainsRegex("storage0 drive .* is missing")));

  exchange_drives(original_drives);
  expect_completion(std::move(write), 5s);
  expect_recovery({9, 8});
}

TEST_F(ExchangedDriveTest, OneOriginalDriveServesAfterRepeatedAbsences) {
  const Drives original_drives = empty_drives({0, 1, 2});
  for (int count = 0; count < 3; ++count) {
    get_simulator().run_for(11s);
    empty_drives({0, 1, 2});
  }
  EXPECT_EQ(read_on_new_host({0, 1}), Stamps());

  exchange_drives({{1, original_drives.at(1)}});
  ASSERT_THAT(read_on_new_host({0, 2}), ElementsAre(8, 8));
  write_blocks({0, 1}, 9);
  // The other two may have had the only replicas of a stripe.
  EXPECT_EQ(get_health(), RedundancyLevel::kCritical);
  abandon_nodes({"storage0", "storage2"});
  expect_recovery({9, 8});
  EXPECT_TRUE(poll_until([&] { return get_table().get_drives().size() == 3; }, 20s));
}

TEST_F(ExchangedDriveTest, SupersededDrivesDoNotVouchForEachOther) {
  Drives outdated_drives;
  for (const std::size_t index : {0U, 1U}) {
    outdated_drives.merge(empty_drives({index}));
    ASSERT_TRUE(wait_until_healthy());
  }
  write_blocks({0, 1}, 9);
  outdated_drives[2] = {};
  const Drives current_drives = exchange_drives(outdated_drives);
  EXPECT_EQ(read_on_new_host({0, 1}), Stamps());
  EXPECT_EQ(get_health(), RedundancyLevel::kCritical);

  exchange_drives({{0, current_drives.at(0)}});
  get_simulator().run_for(3s);
  abandon_nodes({"storage0", "storage1", "storage2"});
  expect_recovery({9, 8});
}

TEST_F(ExchangedDriveTest, EmptyDriveThatCannotCatchUpDoesNotDelayWrites) {
  for (const char* name : {"storage1", "storage2"}) {
    cluster_->get_fabric().set_partitioned("storage0", name, true);
  }
  const Drives original_drives = empty_drives({0});
  write_blocks({0, 1}, 9, 1s);

  // The original drive has missed that write.
  cluster_->get_fabric().heal_partitions();
  const Drives current_drives = exchange_drives({{0, original_drives.at(0)}, {1, {}}, {2, {}}});
  EXPECT_EQ(read_on_new_host({0, 1}), Stamps());
  exchange_drives({{2, current_drives.at(2)}});
  EXPECT_THAT(read_on_new_host({0, 2}), ElementsAre(9, 8));
  abandon_nodes({"storage0", "storage1", "storage2"});
  expect_recovery({9, 8});
}

TEST_F(ExchangedDriveTest, OldImagesAreRefusedAfterAnAbsence) {
  const Drives original_drives = empty_drives({0, 1, 2});
  get_simulator().run_for(11s);
  exchange_drives(old_images_);
  EXPECT_EQ(take_new_lease().get_code(), ErrorCode::kRefused);
  exchange_drives(original_drives);
  expect_recovery({8, 8});
}

TEST_F(ExchangedDriveTest, HealthNamesACommitThatWaitsForRolledBackDrives) {
  const Drives original_drives = exchange_drives(old_images_);
  Future<Status> write = start_write({1, 1}, 9);
  EXPECT_FALSE(completes_within(write, 30s));
  const RedundancyReport report = cluster_->check_redundancy();
  EXPECT_EQ(report.level, RedundancyLevel::kCritical);
  EXPECT_THAT(report.problems, Contains(::testing::ContainsRegex("volume_id=1 .*rolled back")));

  // The write's stripe leaves with the old images, so the next lease repeats it.
  exchange_drives(original_drives);
  EXPECT_EQ(run_operation(std::move(write), 5s).get_code(), ErrorCode::kFenced);
  ASSERT_TRUE(take_new_lease().is_ok());
  write_blocks({1, 1}, 9);
  expect_recovery({8, 9});
}

TEST_F(ExchangedDriveTest, OriginalDriveIsOutdatedOnceItsOldImageHasCaughtUp) {
  for (const bool is_replaced_first : {false, true}) {
    SetUp();
    const Drives original_drives = copy_drives();
    if (is_replaced_first) {
      empty_drives({0});
      ASSERT_TRUE(wait_until_healthy());
    }
    exchange_drives({{0, old_images_.at(0)}});
    ASSERT_TRUE(wait_until_healthy());
    write_blocks({0, 1}, 9);
    exchange_drives({{0, original_drives.at(0)}, {1, {}}, {2, {}}});
    EXPECT_EQ(read_on_new_host({0, 1}), Stamps());
    abandon_nodes({"storage1", "storage2"});
    EXPECT_EQ(take_new_lease().get_code(), ErrorCode::kRefused);
  }
}

TEST_F(ExchangedDriveTest, JointRollbackWithinOnePollIsDetectedByEveryHost) {
  exchange_drives(old_images_);
  EXPECT_EQ(get_read_code({0, 1}), ErrorCode::kCorruption);
  EXPECT_EQ(get_read_code({1, 1}), ErrorCode::kCorruption);
  EXPECT_THAT(run_operation(holder_->get_volume().find_written_ranges({0, 4}))->allocated,
              ElementsAre(BlockRange{0, 2}));
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(read_on_new_host({0, 1}), Stamps());
    EXPECT_EQ(take_new_lease().get_code(), ErrorCode::kRefused);
    get_simulator().run_for(15s);
    stop_servers_and_restart_manager();
    exchange_drives(copy_drives());
  }
}

TEST_F(ExchangedDriveTest, RolledBackDiscardShowsNoOldData) {
  const Drives images = copy_drives();
  write_blocks({0, 3}, 0);
  exchange_drives(images);
  EXPECT_THAT(read_blocks({0, 1}), ElementsAre(0));
  EXPECT_EQ(take_new_lease().get_code(), ErrorCode::kRefused);
}

TEST_F(ExchangedDriveTest, OldImagesServeNoStaleDataWhileTheCurrentDriveIsDown) {
  start_two_servers_on_old_images();
  EXPECT_EQ(read_blocks({0, 1}), Stamps());
  EXPECT_EQ(read_on_new_host({0, 1}), Stamps());
  cluster_->start_server(get_server(2));
  expect_recovery({8, 8});
}

TEST_F(ExchangedDriveTest, LateDriveThatWasReplacedIsMergedBeforeItIsErased) {
  start_two_servers_on_old_images();
  cluster_->add_server(2);
  ASSERT_TRUE(wait_until_healthy());
  get_simulator().run_for(3s);
  cluster_->start_server(get_server(2));
  get_simulator().run_for(5s);
  expect_recovery({8, 8});
}

TEST_F(ExchangedDriveTest, AbsentDrivePassesItsNewerDataToAnOldImage) {
  stop_servers_and_restart_manager();
  const Drives original_drives = exchange_drives({{0, old_images_.at(0)}, {1, {}}, {2, {}}});
  EXPECT_EQ(read_on_new_host({0, 1}), Stamps());
  exchange_drives({{2, original_drives.at(2)}});
  get_simulator().run_for(5s);
  EXPECT_THAT(read_on_new_host({0, 2}), ElementsAre(8, 8));
  abandon_nodes({"storage1", "storage2"});
  expect_recovery({8, 8});
}

// Server 2 is evicted, so only servers 0 and 1 store the last root.
TEST_F(ExchangedDriveTest, OldImageWaitsForAnUnreadableOrUnmountedCurrentDrive) {
  for (const bool is_unmounted : {false, true}) {
    SCOPED_TRACE(is_unmounted);
    SetUp();
    cluster_->stop_server(get_server(2));
    write_blocks({0, 1}, 9);
    stop_servers_and_restart_manager();
    const Drives current_drives = copy_drives();
    const std::string mount_point = get_server(1).mount_point;
    if (is_unmounted) {
      get_server(1).mount_point = "/";
      empty_drives({1});
    } else {
      get_device(1).get_options().read_error_probability = 1;
      cluster_->start_server(get_server(1));
    }
    exchange_drives({{0, old_images_.at(0)}, {2, current_drives.at(2)}});
    EXPECT_EQ(take_new_lease(30s).get_code(), ErrorCode::kTimeout);
    EXPECT_EQ(get_health(), RedundancyLevel::kCritical);

    get_server(1).mount_point = mount_point;
    get_device(1).get_options() = {};
    exchange_drives({{1, current_drives.at(1)}});
    expect_recovery({9, 8});
  }
}

// The drive cannot tell this from a torn write, so it acts as a rollback of its last update.
TEST_F(ExchangedDriveTest, CorruptEndOfOneDrivesLogLosesNothing) {
  write_blocks({0, 1}, 9);
  const auto records = get_drive(0).get_records();
  stop_servers_and_restart_manager();
  corrupt_log_end(0);
  cluster_->start_server(get_server(0));
  ASSERT_TRUE(completes_within(get_server(0).process->server, 1s));
  ASSERT_NE(get_drive(0).get_records(), records);
  EXPECT_EQ(read_on_new_host({0, 1}), Stamps());
  exchange_drives(copy_drives());
  expect_recovery({9, 8});
}

TEST_F(ExchangedDriveTest, CorruptEndsOfTwoLogsLoseNothingAndThoseOfThreeAreRefused) {
  for (const std::size_t corrupt_count : {2U, 3U}) {
    SetUp();
    write_blocks({0, 1}, 9);
    stop_servers_and_restart_manager();
    for (std::size_t index = 0; index < corrupt_count; ++index) {
      corrupt_log_end(index);
      cluster_->start_server(get_server(index));
    }
    EXPECT_EQ(take_new_lease().get_code(), ErrorCode::kRefused);
    if (corrupt_count == 2) {
      cluster_->start_server(get_server(2));
      expect_recovery({9, 8});
    }
  }
}

using RemountTest = ServerFixture;

TEST_F(RemountTest, OriginalDrivesMayReturnTogetherWhileGroupsAreLost) {
  constexpr BlockRange kRange{0, 1024};
  start_cluster({.server_count = 6});
  write_blocks(kRange, 7);
  const Drives original_drives = empty_drives({0, 2, 3, 4, 5});
  cluster_->stop_server(get_server(4));
  get_simulator().run_for(2s);
  cluster_->start_server(get_server(4));
  get_simulator().run_for(20s);
  ASSERT_EQ(get_health(), RedundancyLevel::kCritical);
  exchange_drives(original_drives);
  expect_recovery(Stamps(kRange.count, 7));
}

// Each node lacks its mount for longer than a replaced drive is provisional.
TEST_F(RemountTest, RemountOfNodesOfSeveralRacksLosesNoBlock) {
  start_cluster({.server_count = 6});
  Drives unmounted_drives;
  Future<Status> write = start_write({0, 256}, 1);
  std::uint64_t stamp = 1;
  // One more than 3+3 tolerates.
  for (const std::size_t index : {0U, 1U, 2U, 3U}) {
    get_server(index).mount_point = "/";
    unmounted_drives.merge(empty_drives({index}));
    get_simulator().run_for(4 * StripeClusterOptions().controller.replacement_delay + 5s);
    if (write.is_ready()) {
      ASSERT_TRUE(write.get_value().is_ok());
      write = start_write({0, 256}, ++stamp);
      get_simulator().run_for(5s);
    }
  }
  EXPECT_GT(stamp, 2U);
  EXPECT_THAT(cluster_->check_redundancy().warnings,
              Contains(HasSubstr("storage3 has no file system mounted at \"/drive\"")));
  const bool was_completed = write.is_ready();
  write = {};
  for (TestServer& server : cluster_->get_servers()) {
    server.mount_point = "/drive";
  }
  exchange_drives(unmounted_drives);
  EXPECT_THAT(read_on_new_host({0, 256}),
              ::testing::AnyOf(Stamps(256, stamp), Stamps(256, was_completed ? stamp : stamp - 1)));
  EXPECT_TRUE(wait_until_healthy());
}

// The operator corrects the mistake by inserting the new disks again.
TEST_F(RemountTest, NoWriteDependsOnReplacedDisksThatReturnTogether) {
  for (const std::size_t server_count : {3U, 6U}) {
    SCOPED_TRACE(server_count);
    start_cluster({.server_count = server_count});
    write_blocks({0, 256}, 7);
    Drives old_drives;
    for (std::size_t index = 0; index < server_count; ++index) {
      old_drives.merge(empty_drives({index}));
      ASSERT_TRUE(wait_until_healthy());
      get_simulator().run_for(4 * StripeClusterOptions().controller.replacement_delay + 5s);
    }
    write_blocks({0, 256}, 8);
    holder_ = nullptr;
    const Drives new_drives = exchange_drives(old_drives);
    get_simulator().run_for(60s);
    EXPECT_EQ(read_on_new_host({0, 256}), Stamps());
    EXPECT_EQ(get_health(), RedundancyLevel::kCritical);
    // A new volume would have its root and its stripes on the old disks.
    EXPECT_FALSE(cluster_->get_controller().choose_root_group().is_ok());
    exchange_drives(new_drives);
    EXPECT_EQ(read_on_new_host({0, 256}), Stamps(256, 8));
    // The groups list the old disks again, until the operator gives them up.
    abandon_nodes({"storage0", "storage1", "storage2", "storage3", "storage4", "storage5"});
    expect_recovery(Stamps(256, 8));
  }
}

TEST_F(RemountTest, DriveBeneathAMountPointIsUsedAfterTheRemovalOfItsPredecessor) {
  start_three_servers();
  write_blocks({0, 1}, 7);
  const DriveId drive_id = get_drive(0).get_drive_id();
  get_server(0).mount_point = "/";
  empty_drives({0});
  EXPECT_FALSE(wait_until_healthy(30s));
  expect_completion(cluster_->get_controller().set_drive_flags(
                        "storage0", drive_id, /*is_draining=*/true, /*is_removed=*/true),
                    1s);
  expect_recovery({7});
}

using UncommittedStripeTest = ServerFixture;

// B3. No drive of the root restarts, and the unit with the stripe's last page may be intact.
TEST_F(UncommittedStripeTest, CommitSucceedsExactlyIfItsStripeCanStillBeDecoded) {
  for (std::size_t rollback_count = 3; rollback_count <= 8; ++rollback_count) {
    SCOPED_TRACE(rollback_count);
    start_cluster({.seed = rollback_count, .server_count = 11, .rack_count = 6});
    write_blocks({0, 200}, 7);
    get_simulator().run_for(1s);
    Drives old_images = copy_drives();
    std::erase_if(old_images, [&](const auto& entry) {
      return find_member(*get_table().find_group(record_.root_group_id),
                         get_drive(entry.first).get_drive_id()) != nullptr;
    });
    while (old_images.size() > rollback_count) {
      old_images.erase(old_images.begin());
    }
    const auto& commit_count = get_probe_counter("stripe_root.commit_started");
    const std::uint64_t initial_count = commit_count;
    Future<Status> write = start_write({0, 200}, 8);
    ASSERT_TRUE(get_simulator().run_until([&] { return commit_count > initial_count; }, 1s));
    exchange_drives(old_images);
    const bool is_decodable = rollback_count == 3;
    EXPECT_EQ(run_operation(std::move(write)).get_code(),
              is_decodable ? ErrorCode::kOk : ErrorCode::kFenced);
    expect_recovery(Stamps(200, is_decodable ? 8 : 7));
  }
}

}  // namespace
}  // namespace twinblk::stripe::testing
