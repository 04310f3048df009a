// Deleted volumes leave a bounded state on the drives, and it still is their tombstone (B7, B10).

#include <ranges>

#include "backend/root/root_client.h"
#include "backend/root/root_replica.h"
#include "backend/root/root_slot.h"
#include "server_fixture.h"

namespace twinblk::stripe::testing {
namespace {

class VolumeChurnTest : public ServerFixture {
 protected:
  void start_servers(std::size_t server_count) {
    start_cluster({.server_count = server_count});
    manager_ = cluster_->create_client("operator", "manager");
    write_blocks({0, 4}, 7);
  }

  std::unique_ptr<RootRegister> open_register(const TestVolumeRecord& record) {
    return create_root_register(manager_->loop, manager_->rpc_client, *manager_->groups, record.id,
                                record.root_group_id);
  }
  Result<TestVolumeRecord> create_volume() {
    const TestVolumeRecord record{VolumeId{next_volume_id_++},
                                  *cluster_->get_controller().choose_root_group()};
    const std::unique_ptr<RootRegister> root_register = open_register(record);
    RETURN_IF_ERROR(run_operation(root_register->create_root()));
    return record;
  }
  Status delete_volume(const TestVolumeRecord& record) {
    return run_operation(commit_tombstone(manager_->loop, manager_->rpc_client, *manager_->groups,
                                          record.id, record.root_group_id));
  }

  void expect_tombstone(const TestVolumeRecord& record) {
    const std::unique_ptr<RootRegister> root_register = open_register(record);
    // A late creation changes nothing.
    EXPECT_TRUE(run_operation(root_register->create_root()).is_ok());
    const Result<proto::Root> root = run_operation(root_register->read_root());
    EXPECT_TRUE(root.is_ok() && root->is_tombstone()) << root.get_status().get_message();
    EXPECT_EQ(run_operation(root_register->acquire_root(Epoch{9}, {})).get_status().get_code(),
              ErrorCode::kRefused);
  }

  std::size_t count_volume_records(std::size_t index) {
    return static_cast<std::size_t>(std::ranges::count_if(
        get_drive(index).get_records(),
        [](const auto& record) { return !record.first.starts_with(kGroupRecordPrefix); }));
  }

  void expect_harmless_restarts() {
    for (TestServer& server : cluster_->get_servers()) {
      cluster_->stop_server(server, CrashMode::kPowerLoss);
      cluster_->start_server(server);
      ASSERT_TRUE(wait_until_healthy());
      write_blocks({0, 4}, 7);
    }
  }

  std::unique_ptr<TestClient> manager_;
  std::uint64_t next_volume_id_ = 2;
};

TEST_F(VolumeChurnTest, RecordsFollowTheExistingVolumes) {
  start_servers(6);
  std::vector<TestVolumeRecord> records;
  for (int count = 0; count < 2000; ++count) {
    const Result<TestVolumeRecord> record = create_volume();
    ASSERT_TRUE(record.is_ok()) << count;
    records.push_back(*record);
    if (count % 500 != 250) {
      ASSERT_TRUE(delete_volume(*record).is_ok()) << count;
    }
  }
  get_simulator().run_for(30s);
  for (std::size_t index = 0; index < 6; ++index) {
    EXPECT_LE(count_volume_records(index), 10U);
  }
  ASSERT_NO_FATAL_FAILURE(expect_harmless_restarts());
  for (const std::size_t index : {0U, 249U, 251U, 1999U}) {
    expect_tombstone(records[index]);
  }
  const std::unique_ptr<RootRegister> root_register = open_register(records[250]);
  EXPECT_TRUE(run_operation(root_register->acquire_root(Epoch{1}, {})).is_ok());
}

TEST_F(VolumeChurnTest, DrivesThatEarlierReleasesFilledWithTombstonesRecover) {
  start_servers(3);
  const TestVolumeRecord first_record{VolumeId{2}, record_.root_group_id};
  for (bool has_space = true; has_space; ++next_volume_id_) {
    proto::Root root;
    root.set_format_version(kRootFormatVersion);
    root.set_volume_id(next_volume_id_);
    root.set_epoch(to_integer(kTombstoneEpoch));
    root.set_writer_id(1);
    root.set_commit_number(1);
    root.set_is_tombstone(true);
    proto::RootSlot slot;
    slot.set_volume_id(next_volume_id_);
    slot.set_fence_epoch(root.epoch());
    slot.set_fence_writer_id(1);
    slot.set_root_epoch(root.epoch());
    slot.set_root_commit_number(1);
    slot.set_root(root.SerializeAsString());
    const DriveStore::RecordUpdates updates{
        {make_slot_record_key(record_.root_group_id, next_volume_id_), slot.SerializeAsString()}};
    for (std::size_t index = 0; index < 3; ++index) {
      has_space &= run_operation(get_drive(index).write_records(updates)).is_ok();
    }
  }
  ASSERT_NO_FATAL_FAILURE(expect_harmless_restarts());
  get_simulator().run_for(5s);
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(create_volume().is_ok()) << count;
  }
  expect_tombstone(first_record);
}

TEST_F(VolumeChurnTest, TooManyVolumesAreRefusedByNameAndDisturbNoOther) {
  start_servers(3);
  std::vector<TestVolumeRecord> records;
  Result<TestVolumeRecord> record = create_volume();
  for (; record.is_ok(); record = create_volume()) {
    records.push_back(*record);
  }
  EXPECT_THAT(std::string(record.get_status().get_message()), HasSubstr("no space for"));
  ASSERT_NO_FATAL_FAILURE(expect_harmless_restarts());
  for (std::size_t index = 0; index < 10; ++index) {
    ASSERT_TRUE(delete_volume(records[index]).is_ok());
  }
  get_simulator().run_for(2s);
  EXPECT_TRUE(create_volume().is_ok());
}

TEST_F(VolumeChurnTest, DrivesFromBeforeADeletionLearnIt) {
  start_servers(3);
  Drives old_drives = copy_drives();
  old_drives.erase(0);
  holder_ = nullptr;
  ASSERT_TRUE(delete_volume(record_).is_ok());
  get_simulator().run_for(10s);
  exchange_drives(std::move(old_drives));
  ASSERT_TRUE(wait_until_healthy());
  expect_tombstone(record_);
  EXPECT_TRUE(poll_until([&] { return get_drive(2).get_group_summaries().empty(); }, 10s));
}

TEST_F(VolumeChurnTest, DeletionFreesSpaceWithoutAListingOfAllRoots) {
  start_cluster({.server_count = 6, .drive_size_bytes = 8 * kGiB});
  manager_ = cluster_->create_client("operator", "manager");
  while (next_volume_id_ < 14'000) {
    ASSERT_TRUE(create_volume().is_ok());
  }
  for (int count = 0; count < 3; ++count) {
    open_new_volume(VolumeId{next_volume_id_++});
    write_blocks({0, 64}, 7);
    holder_ = nullptr;
    ASSERT_TRUE(delete_volume(record_).is_ok());
    const auto is_freed = [&] {
      return std::ranges::all_of(std::views::iota(0U, 6U), [&](std::size_t index) {
        return get_drive(index).list_units({record_.id}, 1).empty();
      });
    };
    EXPECT_TRUE(poll_until(is_freed, 8s));
  }
}

}  // namespace
}  // namespace twinblk::stripe::testing
