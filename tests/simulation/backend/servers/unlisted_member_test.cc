// A member that the managers reach, but some of its peers do not.

#include "server_fixture.h"

namespace twinblk::stripe::testing {
namespace {

class UnlistedMemberTest : public ServerFixture {
 protected:
  void cut_links(const std::string& name, std::initializer_list<const char*> peers) {
    for (const char* peer : peers) {
      cluster_->get_fabric().set_partitioned(name, peer, true);
    }
  }

  // Server 2 misses the write and server 1 is rolled back, so the rebuild of server 0 lacks it.
  void replace_only_holder() {
    start_three_servers();
    Drives old_drives = copy_drives();
    old_drives.erase(0);
    old_drives.erase(2);
    cluster_->stop_server(get_server(2));
    write_blocks({0, 64}, 1);
    cluster_->stop_server(get_server(0));
    exchange_drives(std::move(old_drives));
    cluster_->start_server(get_server(2));
    cluster_->add_server(/*rack_index=*/0);
    get_simulator().run_for(30s);
  }
};

// B11. The listings of the other members cover every write only if none of them is rolled back.
TEST_F(UnlistedMemberTest, LeavingDriveKeepsItsUnitsUntilItsReplacementHasListedThem) {
  start_three_servers();
  Drives old_drives = copy_drives();
  old_drives.erase(0);
  old_drives.erase(2);
  cluster_->stop_server(get_server(2));
  write_blocks({0, 64}, 1);
  holder_ = nullptr;
  cut_links("storage0", {"storage1", "storage2", "storage3"});
  exchange_drives(std::move(old_drives));
  cluster_->start_server(get_server(2));
  cluster_->add_server(/*rack_index=*/0);
  get_server(0).record.set_is_draining(true);

  get_simulator().run_for(30s);
  EXPECT_FALSE(find_stamp(0, 1).empty());
  EXPECT_GT(count_groups(0), 0U);

  cluster_->get_fabric().heal_partitions();
  ASSERT_TRUE(poll_until([&] { return count_groups(0) == 0; }, 60s));
  cluster_->stop_server(get_server(0));
  EXPECT_EQ(read_on_new_host({0, 64}), Stamps(64, 1));
}

// I17.
TEST_F(UnlistedMemberTest, ReadWaitsForTheOnlyHolderWhileItIsDown) {
  replace_only_holder();
  auto read = start_read({0, 64});
  EXPECT_FALSE(completes_within(read, 60s));
  EXPECT_THAT(cluster_->check_redundancy().warnings,
              Contains(HasSubstr("twinblk drive remove storage0")));
  cluster_->start_server(get_server(0));
  EXPECT_EQ(finish_read(std::move(read)), Stamps(64, 1));
  expect_recovery(Stamps(64, 1));
  EXPECT_THAT(cluster_->check_redundancy().warnings, ElementsAre());
}

TEST_F(UnlistedMemberTest, ReadWaitsForTheOnlyHolderWhileItsDriveCannotBeLoaded) {
  replace_only_holder();
  get_device(0).get_options().read_error_probability = 1;
  cluster_->start_server(get_server(0));
  auto read = start_read({0, 64});
  EXPECT_FALSE(completes_within(read, 60s));
  get_device(0).get_options() = {};
  restart_running_servers();
  EXPECT_EQ(finish_read(std::move(read)), Stamps(64, 1));
}

TEST_F(UnlistedMemberTest, ReadFailsOnceTheOnlyHolderIsRemovedOrEmptied) {
  for (const bool is_emptied : {false, true}) {
    replace_only_holder();
    auto read = start_read({0, 64});
    ASSERT_FALSE(completes_within(read, 5s));
    if (is_emptied) {
      empty_drives({0});
    } else {
      get_server(0).record.set_is_removed(true);
    }
    EXPECT_EQ(run_operation(std::move(read)).get_status().get_code(), ErrorCode::kCorruption);
  }
}

TEST_F(UnlistedMemberTest, CheckReportsTheStripesOfADroppedDriveWithoutWaiting) {
  start_three_servers();
  write_blocks({0, 1}, 7);
  cluster_->stop_server(get_server(0));
  cluster_->add_server(/*rack_index=*/0);
  ASSERT_TRUE(poll_until([&] { return count_groups(0) == 0; }, 60s));
  for (const std::size_t index : {1U, 2U, 3U}) {
    corrupt_stamp(index, 7);
  }
  const Status status = check_test_volume(*cluster_, record_);
  EXPECT_FALSE(status.is_ok());
  EXPECT_NE(status.get_code(), ErrorCode::kTimeout);
  EXPECT_THAT(std::string(status.get_message()), HasSubstr("a replaced drive that is down"));
}

Future<> overwrite_blocks(EventLoop& loop, TestHolder& holder) {
  for (std::uint64_t stamp = 2;; ++stamp) {
    Future<Status> write = holder.commit_extents({make_extent({stamp % 8 * 32, 32}, stamp)});
    std::ignore = co_await write;
    co_await loop.sleep_for(1ms);
  }
}

// The holder deletes stripes before and after the check has inspected them.
TEST_F(UnlistedMemberTest, CheckOfABusyVolumeDoesNotWaitForADroppedDrive) {
  start_cluster({.server_count = 4});
  write_blocks({0, 256}, 1);
  cluster_->stop_server(get_server(3));
  ASSERT_TRUE(poll_until([&] { return count_groups(3) == 0; }, 60s));
  const Future<> writes = overwrite_blocks(host_->loop, *holder_);
  for (int count = 0; count < 30; ++count) {
    ASSERT_NE(check_test_volume(*cluster_, record_).get_code(), ErrorCode::kTimeout) << count;
  }
}

// B2.
TEST_F(UnlistedMemberTest, MemberThatSeesTooFewUnitsToRebuildItsOwnIsNotCaughtUp) {
  start_cluster({.server_count = 6, .controller = {.replacement_delay = 1h}});
  cut_links("storage0", {"host0", "storage1", "storage2", "storage3"});
  write_blocks({0, 2048}, 1);
  holder_ = nullptr;
  get_simulator().run_for(5s);

  int written_group_count = 0;
  const proto::DriveStatus drive = get_drive_status(0);
  for (const proto::GroupStatus& status : drive.groups()) {
    const GroupId group_id{status.group_id()};
    if (get_table().find_group(group_id)->data_count() == 3 &&
        get_drive(4).get_group_summaries().contains(group_id)) {
      ++written_group_count;
      EXPECT_EQ(status.stored_bytes(), 0U);
      EXPECT_FALSE(status.is_caught_up());
    }
  }
  EXPECT_GT(written_group_count, 0);

  cluster_->get_fabric().heal_partitions();
  expect_recovery(Stamps(2048, 1));
}

}  // namespace
}  // namespace twinblk::stripe::testing
