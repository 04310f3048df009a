// Corrupt pages, unreadable sectors and power losses during writes.

#include "server_fixture.h"

namespace twinblk::stripe::testing {
namespace {

class DamagedDriveTest : public ServerFixture {
 protected:
  void start_with_fast_scrub() {
    start_cluster({.server_count = 3, .server = {.scrub_interval = 2s}});
  }

  // One stripe gets all of stamps_.
  void write_stamps() {
    const Extent extent{{0, stamps_.size()}, twinblk::testing::make_blocks(stamps_)};
    expect_completion(holder_->commit_extents({extent}), 1s);
  }

  // The first `corrupt_count` servers have a bad block 0. The last two then stop, and are replaced.
  void rebuild_from_first_server(std::size_t corrupt_count) {
    start_three_servers();
    write_stamps();
    for (std::size_t index = 0; index < corrupt_count; ++index) {
      corrupt_stamp(index, stamps_[0]);
    }
    for (const std::size_t index : {1U, 2U}) {
      cluster_->stop_server(get_server(index));
      cluster_->add_server(index);
    }
    get_simulator().run_for(10s);
  }

  // Interrupts an overwrite of kRange with a power loss, at each step of its progress.
  void interrupt_overwrites() {
    for (TestServer& server : cluster_->get_servers()) {
      server.devices.front()->get_options().sync_latency = 2ms;
    }
    Stamps previous_stamps = read_blocks(kRange);
    ASSERT_EQ(previous_stamps.size(), kRange.count);
    std::uint64_t stamp = 100;
    for (Duration delay = 250us; delay < 12ms; delay += 250us) {
      Future<Status> write = start_write(kRange, ++stamp);
      const bool is_completed = completes_within(write, delay);
      write = {};
      holder_ = nullptr;
      restart_running_servers(CrashMode::kPowerLoss);
      const Stamps new_stamps(kRange.count, stamp);
      const Stamps stamps = read_on_new_host(kRange);
      ASSERT_THAT(stamps,
                  ::testing::AnyOf(new_stamps, is_completed ? new_stamps : previous_stamps));
      previous_stamps = stamps;
    }
  }

  static constexpr BlockRange kRange{0, 128};
  const Stamps stamps_{7, 8, 9};
};

TEST_F(DamagedDriveTest, CompletedWriteIsSynced) {
  start_three_servers();
  set_latency(1, 50ms);
  set_latency(2, 50ms);
  write_blocks({0, 1}, 7);
  restart_running_servers(CrashMode::kDiscardUnsyncedWrites);
  empty_drives({0});
  EXPECT_THAT(read_on_new_host({0, 1}), ElementsAre(7));
}

TEST_F(DamagedDriveTest, UnitsWithDamageInDifferentRowsAreCombinedAndRepaired) {
  start_with_fast_scrub();
  write_stamps();
  for (std::size_t index = 0; index < 3; ++index) {
    corrupt_stamp(index, stamps_[index]);
  }
  EXPECT_EQ(read_blocks({0, 3}), stamps_);
  get_simulator().run_for(3s);
  expect_recovery(stamps_);
}

TEST_F(DamagedDriveTest, ReadFailsWithoutAnIntactCopyUntilTheBlockIsRewritten) {
  start_three_servers();
  write_stamps();
  for (std::size_t index = 0; index < 3; ++index) {
    corrupt_stamp(index, 7);
  }
  EXPECT_EQ(get_read_code({0, 2}), ErrorCode::kCorruption);
  EXPECT_THAT(read_blocks({1, 2}), ElementsAre(8, 9));
  EXPECT_FALSE(wait_until_healthy(5s));
  EXPECT_EQ(get_health(), RedundancyLevel::kCritical);
  write_blocks({0, 1}, 10);
  EXPECT_THAT(read_blocks({0, 3}), ElementsAre(10, 8, 9));
  expect_completion(holder_->get_volume().collect_before_release(), 20s);
  expect_recovery({10, 8, 9});
}

TEST_F(DamagedDriveTest, ScrubRepairsDataAndMetadataWithoutReads) {
  start_with_fast_scrub();
  write_stamps();
  get_simulator().run_for(5s);
  for (const std::uint64_t page : get_device(0).get_written_blocks()) {
    get_device(0).corrupt_bytes(page * kBlockSize);
  }
  get_simulator().run_for(10s);
  EXPECT_TRUE(wait_until_healthy(0s));
  // Only storage0 can supply the data now.
  exchange_drives({{0, get_device(0).take_snapshot()}, {1, {}}, {2, {}}});
  EXPECT_EQ(read_blocks({0, 3}), stamps_);
}

TEST_F(DamagedDriveTest, DrainCopiesUnitsThatAreLatentlyCorruptOnBothOtherDrives) {
  start_three_servers();
  Stamps stamps;
  for (std::uint64_t block = 0; block < 6; ++block) {
    write_blocks({block, 1}, stamps.emplace_back(100 + block));
    corrupt_stamp(1, stamps.back());
    corrupt_stamp(2, stamps.back());
  }
  get_server(0).record.set_is_draining(true);
  cluster_->add_server(0);
  get_simulator().run_for(20s);
  EXPECT_TRUE(get_drive(0).list_units({}, 1).empty());
  EXPECT_EQ(read_on_new_host({0, stamps.size()}), stamps);
}

TEST_F(DamagedDriveTest, StoppedServerKeepsTheOnlyIntactCopyThroughRepeatedDrains) {
  start_three_servers();
  write_stamps();
  cluster_->stop_server(get_server(0));
  corrupt_stamp(1, 7);
  corrupt_stamp(2, 7);
  cluster_->add_server(3);
  for (std::size_t index = 1; index < 5; ++index) {
    get_simulator().run_for(8s);
    cluster_->add_server(3 + index);
    get_server(index).record.set_is_draining(true);
  }
  get_simulator().run_for(8s);
  const RedundancyReport report = cluster_->check_redundancy();
  EXPECT_EQ(report.level, RedundancyLevel::kCritical);
  EXPECT_THAT(report.problems, Contains(HasSubstr("storage0 is unavailable")));
  EXPECT_THAT(read_blocks({1, 2}), ElementsAre(8, 9));

  cluster_->start_server(get_server(0));
  get_simulator().run_for(20s);
  expect_recovery(stamps_);
  EXPECT_EQ(count_groups(1), 0U);
}

TEST_F(DamagedDriveTest, ReadOfABadBlockWaitsForAStoppedHolderAtALowRate) {
  rebuild_from_first_server(1);
  auto read = start_read({0, 2});
  ASSERT_FALSE(completes_within(read, 10s));
  const std::uint64_t read_bytes = get_drive_status(0).read_bytes();
  ASSERT_FALSE(completes_within(read, 10s));
  EXPECT_LE(get_drive_status(0).read_bytes() - read_bytes, 20 * kBlockSize);
  EXPECT_THAT(read_blocks({1, 1}), ElementsAre(8));
  cluster_->start_server(get_server(1));
  EXPECT_THAT(finish_read(std::move(read), 15s), ElementsAre(7, 8));
}

TEST_F(DamagedDriveTest, ReadFailsOnceEachHolderIsRemovedOrHasABadCopy) {
  rebuild_from_first_server(2);
  auto read = start_read({0, 1});
  cluster_->start_server(get_server(1));
  ASSERT_FALSE(completes_within(read, 10s));
  get_server(2).record.set_is_removed(true);
  EXPECT_EQ(run_operation(std::move(read), 15s).get_status().get_code(), ErrorCode::kCorruption);
}

TEST_F(DamagedDriveTest, UnreadableSectorOfTheOnlySourceCostsOneBlock) {
  start_with_fast_scrub();
  write_stamps();
  get_device(0).make_block_unreadable(find_stamp(0, 7).front());
  empty_drives({1, 2});
  get_simulator().run_for(3s);
  abandon_nodes({"storage1", "storage2"});
  get_simulator().run_for(10s);
  EXPECT_THAT(read_on_new_host({1, 2}), ElementsAre(8, 9));
  EXPECT_EQ(get_read_code({0, 1}), ErrorCode::kCorruption);
  EXPECT_EQ(get_health(), RedundancyLevel::kCritical);
  EXPECT_EQ(find_stamp(1, 8).size(), 1U);

  restart_running_servers(CrashMode::kPowerLoss);
  get_simulator().run_for(3s);
  empty_drives({0});
  get_simulator().run_for(3s);
  abandon_nodes({"storage0"});
  get_simulator().run_for(10s);
  EXPECT_THAT(read_on_new_host({1, 2}), ElementsAre(8, 9));
  EXPECT_EQ(get_read_code({0, 1}), ErrorCode::kCorruption);
  EXPECT_EQ(get_health(), RedundancyLevel::kCritical);

  write_blocks({0, 1}, 10);
  expect_completion(holder_->get_volume().collect_before_release(), 20s);
  expect_recovery({10, 8, 9});
}

TEST_F(DamagedDriveTest, SectorThatNoWriteRepairsIsNotCritical) {
  start_with_fast_scrub();
  write_stamps();
  const std::uint64_t page = find_stamp(0, 7).front();
  const auto damage_sector = [&] {
    get_device(0).make_block_unreadable(page);
    return false;
  };
  get_simulator().run_until(damage_sector, 20s);
  expect_recovery(stamps_);
}

TEST_F(DamagedDriveTest, DrivesThatTemporarilyFailEveryReadLoseNothing) {
  start_with_fast_scrub();
  write_stamps();
  for (const double probability : {1.0, 0.0}) {
    for (std::size_t index = 0; index < 3; ++index) {
      get_device(index).get_options().read_error_probability = probability;
    }
    get_simulator().run_for(10s);
  }
  restart_running_servers();
  expect_recovery(stamps_);
}

TEST_F(DamagedDriveTest, DeviceWithForeignDataIsNotFormatted) {
  start_three_servers();
  exchange_drives({{0, {{0, make_extent({0, 1}, 7).data.bytes}}}});
  get_simulator().run_for(3s);
  EXPECT_THAT(get_drive_status(0).error(), HasSubstr("no valid superblock"));
  EXPECT_THAT(get_device(0).get_written_blocks(), ElementsAre(0));
  EXPECT_THAT(find_stamp(0, 7), ElementsAre(0));
}

// Repair compares the members of a group, so it misses a stripe that none of them has.
TEST_F(DamagedDriveTest, HealthNamesAVolumeWhoseMapCannotBeLoaded) {
  start_three_servers();
  write_blocks({0, 64}, 7);
  expect_completion(holder_->get_volume().collect_before_release(), 20s);
  holder_ = nullptr;
  const Drives intact_drives = copy_drives();
  std::vector<Future<Status>> deletions;
  for (std::size_t index = 0; index < 3; ++index) {
    for (const UnitDescriptor& unit : get_drive(index).list_units({}, 1000)) {
      if (unit.stripe_page_count < 64) {
        deletions.push_back(get_drive(index).delete_units({unit.stripe_id}));
      }
    }
  }
  ASSERT_EQ(read_on_new_host({0, 1}), Stamps());
  get_simulator().run_for(70s);
  const RedundancyReport report = cluster_->check_redundancy();
  EXPECT_EQ(report.level, RedundancyLevel::kCritical);
  EXPECT_THAT(report.problems, Contains(HasSubstr("the map of volume_id=1 cannot be loaded")));
  exchange_drives({{2, intact_drives.at(2)}});
  expect_recovery(Stamps(64, 7));
}

TEST_F(DamagedDriveTest, PowerLossDuringOverwriteLeavesTheOldOrTheNewCommit) {
  start_three_servers();
  interrupt_overwrites();
}

TEST_F(DamagedDriveTest, PowerLossOfTwoRemainingServersLeavesTheOldOrTheNewCommit) {
  start_three_servers();
  cluster_->stop_server(get_server(2));
  write_blocks(kRange, 1);
  interrupt_overwrites();
}

// Another program takes every free block of the file systems at a varying step of the overwrite.
TEST_F(DamagedDriveTest, PowerLossWithoutAnyFreeBlockLeavesEveryBlockReadable) {
  start_three_servers();
  for (Duration delay = 0ms; delay < 3ms; delay += 70us) {
    write_blocks(kRange, 2);
    Future<Status> write = start_write(kRange, 3);
    get_simulator().run_for(delay);
    set_file_system_sizes(0);
    get_simulator().run_for(delay);
    write = {};
    holder_ = nullptr;
    restart_running_servers(CrashMode::kPowerLoss);
    get_simulator().run_for(500ms);
    set_file_system_sizes(std::nullopt);
    ASSERT_THAT(read_on_new_host(kRange),
                ::testing::AnyOf(Stamps(kRange.count, 2), Stamps(kRange.count, 3)));
  }
}

}  // namespace
}  // namespace twinblk::stripe::testing
