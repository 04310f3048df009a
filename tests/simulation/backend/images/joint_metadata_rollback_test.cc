// etcd and every state directory are rolled back together, while the devices keep their contents.

#include <ranges>

#include "journal_loss_fixture.h"
#include "manager/store/records.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk {
namespace {

class JointMetadataRollbackTest : public JournalLossFixture {
 protected:
  void copy_metadata() {
    simulator.run_for(3s);
    etcd_contents = cluster->get_metadata_server().read_prefix("");
    for (SimulatedNode* node : cluster->list_nodes()) {
      absent_journals[node->name] = node->journals;
    }
  }

  void roll_back_metadata() {
    restart_cluster([this] {
      SimulatedMetadataServer& etcd = cluster->get_metadata_server();
      etcd.set_available(false);
      etcd.replace_contents(etcd_contents);
      etcd.set_available(true);
      exchange_journals();
    });
    simulator.run_for(30s);
  }

  bool is_restore_needed() {
    return simulator.run_until_ready(cluster->get_status())->is_restore_needed();
  }

  Status update_rate(std::uint64_t paid_iops, Duration timeout = kTimeout) {
    auto request = make_request<admin::v1::UpdateVolumeRequest>("source");
    request.set_paid_iops(paid_iops);
    return simulator
        .run_until_ready(cluster->call_manager(&Manager::update_volume, request, timeout))
        .get_status();
  }

  std::vector<SimulatedDevice*> list_drives() {
    std::vector<SimulatedDevice*> drives;
    for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
      std::ranges::transform(node->devices, std::back_inserter(drives),
                             [](const auto& device) { return device.get(); });
    }
    return drives;
  }

  void expect_refusal_and_lift(std::uint64_t paid_iops) {
    ASSERT_TRUE(is_restore_needed());
    EXPECT_EQ(restore_backup(), 1);
    ASSERT_NO_FATAL_FAILURE(lift_refusal());
    EXPECT_EQ(apply_command(&Manager::show_volume, "source").paid_iops(), paid_iops);
    attach_volume("source", "host0");
    EXPECT_EQ(read_blocks("source", {0, 256}), 1);
  }

  KeyValueList etcd_contents;
};

TEST_F(JointMetadataRollbackTest, LogOfALaterAttachmentShowsIt) {
  start_cluster();
  create_volume("other");
  apply_command(&Manager::destage_volume, "source");
  apply_command(&Manager::detach_volume, "source");
  copy_metadata();
  attach_volume("source", "host2");
  write_blocks("source", {0, 8}, 2);
  roll_back_metadata();
  ASSERT_TRUE(is_restore_needed());
  EXPECT_EQ(restore_backup(), 2);
  EXPECT_FALSE(is_restore_needed());
  EXPECT_THAT(simulator.run_until_ready(cluster->get_status())->warnings(), testing::IsEmpty());
}

TEST_F(JointMetadataRollbackTest, RootOfALaterVolumeShowsIt) {
  start_cluster();
  copy_metadata();
  const std::uint64_t lost_id = create_volume("lost");
  roll_back_metadata();
  ASSERT_TRUE(is_restore_needed());
  EXPECT_EQ(restore_backup(), 1);
  EXPECT_GT(create_volume("new"), lost_id);
  ASSERT_NO_FATAL_FAILURE(lift_refusal());
  EXPECT_EQ(apply_command(&Manager::show_volume, "lost").id(), lost_id);
  attach_volume("source", "host0");
  EXPECT_EQ(read_blocks("source", {0, 256}), 1);
}

TEST_F(JointMetadataRollbackTest, RolledBackReplicasLiftNothing) {
  start_cluster();
  copy_metadata();
  create_volume("lost");
  roll_back_metadata();
  ASSERT_EQ(restore_backup(), 1);
  EXPECT_EQ(restore_backup(), 1);
  restore_request.set_abandon_refusals(true);
  EXPECT_EQ(restore_backup(), 1);
}

TEST_F(JointMetadataRollbackTest, DevicesShowItAlthoughEtcdIsEmpty) {
  start_cluster();
  create_volume("other");
  copy_metadata();
  create_volume("lost");
  etcd_contents = make_empty_etcd();
  roll_back_metadata();
  ASSERT_TRUE(is_restore_needed());
  EXPECT_EQ(restore_backup(), 2);
}

TEST_F(JointMetadataRollbackTest, NewerButOutdatedStateDirectoriesLiftNothing) {
  start_cluster();
  copy_metadata();
  create_volume("other");
  simulator.run_for(3s);
  std::map<std::string, std::vector<std::string>> newer_journals;
  for (SimulatedNode* node : cluster->list_nodes()) {
    newer_journals[node->name] = node->journals;
  }
  create_volume("lost");
  roll_back_metadata();
  ASSERT_EQ(restore_backup(), 1);
  absent_journals = newer_journals;
  restart_cluster([this] { exchange_journals(); });
  EXPECT_GE(restore_backup(), 1);
}

TEST_F(JointMetadataRollbackTest, DestagedWriteOfALaterAttachmentRefusesTheVolume) {
  start_cluster();
  apply_command(&Manager::destage_volume, "source");
  apply_command(&Manager::detach_volume, "source");
  copy_metadata();
  attach_volume("source", "host2");
  write_blocks("source", {0, 8}, 2);
  apply_command(&Manager::destage_volume, "source");
  apply_command(&Manager::detach_volume, "source");
  simulator.run_for(10s);
  roll_back_metadata();
  EXPECT_EQ(try_attach_volume("source", "host0").get_code(), ErrorCode::kRefused);
}

TEST_F(JointMetadataRollbackTest, GrownVolumeIsRefusedUntilItHasItsSizeAgain) {
  start_cluster();
  copy_metadata();
  // The drives then get no position for the growth.
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    cluster->crash_node(*node, CrashMode::kProcessKill);
  }
  auto growth = make_request<admin::v1::UpdateVolumeRequest>("source");
  growth.set_size_bytes(32 * kMiB);
  ASSERT_EQ(get_status(run_command(&Manager::update_volume, growth)).get_code(),
            ErrorCode::kTimeout);
  restart_managers();
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    cluster->start_node(*node);
  }
  const BlockRange added_range{16 * kMiB / kBlockSize, 8};
  write_blocks("source", added_range, 2);
  apply_command(&Manager::destage_volume, "source");
  roll_back_metadata();
  ASSERT_THAT(apply_command(&Manager::show_volume, "source").problem(),
              testing::HasSubstr("volume update source --size 33554432"));

  require_success(run_command(&Manager::update_volume, growth).get_status());
  simulator.run_for(10s);
  attach_volume("source", "host0");
  EXPECT_EQ(read_blocks("source", added_range), 2);
}

TEST_F(JointMetadataRollbackTest, CommandThatChangedNoDeviceIsKept) {
  start_cluster();
  copy_metadata();
  ASSERT_OK(update_rate(2000));
  roll_back_metadata();
  expect_refusal_and_lift(2000);
}

TEST_F(JointMetadataRollbackTest, OneDriveShowsIt) {
  start_cluster();
  copy_metadata();
  for (SimulatedDevice* drive : list_drives() | std::views::drop(1)) {
    drive->get_options().write_error_probability = 1;
  }
  ASSERT_OK(update_rate(2000));
  for (SimulatedDevice* drive : list_drives()) {
    drive->get_options().write_error_probability = 0;
  }
  roll_back_metadata();
  ASSERT_TRUE(is_restore_needed());
  EXPECT_EQ(restore_backup(), 1);
}

TEST_F(JointMetadataRollbackTest, RefusalOutlastsTheDrivesThatShowedIt) {
  start_cluster();
  copy_metadata();
  const auto outdated_journals = absent_journals;
  ASSERT_OK(update_rate(2000));
  roll_back_metadata();
  ASSERT_EQ(restore_backup(), 1);
  absent_journals = outdated_journals;
  restart_cluster([this] {
    exchange_journals();
    std::ranges::for_each(list_drives(), &SimulatedDevice::wipe_contents);
  });
  EXPECT_EQ(restore_backup(), 1);
}

TEST_F(JointMetadataRollbackTest, CommandThatTimedOutReachesTheDrivesLater) {
  start_cluster();
  copy_metadata();
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    cluster->crash_node(*node, CrashMode::kProcessKill);
  }
  ASSERT_EQ(update_rate(2000, 5s).get_code(), ErrorCode::kTimeout);
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    cluster->start_node(*node);
  }
  simulator.run_for(3s);
  roll_back_metadata();
  expect_refusal_and_lift(2000);
}

// No drive can learn of the commands, and the host's log has no position.
TEST_F(JointMetadataRollbackTest, CommandsDuringAnOutageOfTheStorageNodesAreNotConfirmed) {
  start_cluster();
  copy_metadata();
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    cluster->crash_node(*node, CrashMode::kProcessKill);
  }
  EXPECT_EQ(update_rate(2000).get_code(), ErrorCode::kTimeout);
  EXPECT_FALSE(
      run_command(&Manager::detach_volume, make_request<admin::v1::DetachVolumeRequest>("source"))
          .is_ok());
}

TEST_F(JointMetadataRollbackTest, CommandWhileNoDriveIsWritableIsKept) {
  start_cluster();
  copy_metadata();
  std::map<SimulatedDevice*, SimulatedDevice::Snapshot> contents;
  for (SimulatedDevice* drive : list_drives()) {
    contents[drive] = drive->take_snapshot();
    drive->get_options().write_error_probability = 1;
  }
  ASSERT_OK(update_rate(2000));
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    cluster->crash_node(*node, CrashMode::kPowerLoss);
  }
  // A simulated write that fails may still take effect.
  for (auto& [drive, snapshot] : contents) {
    drive->restore_snapshot(std::move(snapshot));
    drive->get_options().write_error_probability = 0;
  }
  roll_back_metadata();
  const std::uint64_t paid_iops =
      is_restore_needed() ? 2000 : apply_command(&Manager::show_volume, "source").paid_iops();
  expect_at_least("paid_iops", static_cast<double>(paid_iops), 2000,
                  ExpectedFailure{.regression_limit = 1000});
}

TEST_F(JointMetadataRollbackTest, UndrainThatOnlyItsNodeConfirmedIsKept) {
  start_cluster();
  cluster->add_node(NodeType::kStorage, "rack0");
  simulator.run_for(3s);
  apply_command(&Manager::drain_node, "storage4");
  copy_metadata();
  for (const char* name : {"storage1", "storage2"}) {
    cluster->crash_node(cluster->get_node(name), CrashMode::kProcessKill);
  }
  apply_command(&Manager::undrain_node, "storage4");
  roll_back_metadata();
  const KeyValue entry = cluster->get_metadata_server().read_key(make_node_key("storage4"));
  const bool is_undone =
      !is_restore_needed() && parse_record<proto::NodeRecord>(entry)->is_draining();
  expect_at_most("undone_command_count", is_undone ? 1 : 0, 0,
                 ExpectedFailure{.regression_limit = 1});
  EXPECT_EQ(read_blocks("source", {0, 256}), 1);
}

TEST_F(JointMetadataRollbackTest, LogShowsItIfTheDrivesHaveNoPosition) {
  start_cluster();
  copy_metadata();
  std::map<SimulatedDevice*, SimulatedDevice::Snapshot> contents;
  for (SimulatedDevice* drive : list_drives()) {
    contents[drive] = drive->take_snapshot();
  }
  create_volume("lost");
  attach_volume("lost", "host1");
  cluster->set_units_reachable(cluster->get_node("host1"), false);
  write_blocks("lost", {0, 8}, 2);
  restart_cluster([&] {
    erase_etcd();
    exchange_journals();
    for (auto& [drive, snapshot] : contents) {
      drive->restore_snapshot(std::move(snapshot));
    }
  });
  EXPECT_EQ(restore_backup(), 1);
}

TEST_F(JointMetadataRollbackTest, RollbackPastARestoreIsDetected) {
  start_cluster();
  copy_metadata();
  ASSERT_EQ(restore_backup(), 0);
  roll_back_metadata();
  ASSERT_TRUE(is_restore_needed());
  restore_backup();
  EXPECT_EQ(generation, 2U);
}

TEST_F(JointMetadataRollbackTest, EmptiedEtcdIsNoNewClusterWithoutTheStateDirectories) {
  start_cluster();
  restart_cluster([this] {
    erase_etcd();
    exchange_journals();
  });
  EXPECT_TRUE(is_restore_needed());
  EXPECT_EQ(
      run_command(&Manager::list_volumes, admin::v1::ListVolumesRequest()).get_status().get_code(),
      ErrorCode::kRefused);
}

TEST_F(JointMetadataRollbackTest, RolledBackStateDirectoriesAloneRefuseNothing) {
  start_cluster();
  copy_metadata();
  ASSERT_OK(update_rate(2000));
  restart_cluster([this] { exchange_journals(); });
  EXPECT_FALSE(is_restore_needed());
  EXPECT_EQ(restore_backup(), 0);
  EXPECT_EQ(apply_command(&Manager::show_volume, "source").paid_iops(), 2000U);
}

TEST_F(JointMetadataRollbackTest, DrivesOfNodesWithFormerStateDirectoriesAreNotAbandoned) {
  start_cluster();
  apply_command(&Manager::destage_volume, "source");
  take_backup();
  ASSERT_OK(update_rate(2000));
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  restore_request.set_abandon_refusals(true);
  restore_backup();
  restart_cluster([this] { exchange_journals(); });
  simulator.run_for(20s);
  EXPECT_THAT(simulator.run_until_ready(cluster->get_status())->warnings(),
              testing::Contains(testing::HasSubstr("keep its device")));
  admin::v1::AbandonStorageRequest request;
  request.set_accept_data_loss(true);
  for (const SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    request.add_node_names(node->name);
  }
  EXPECT_EQ(run_command(&Manager::abandon_storage, request).get_status().get_code(),
            ErrorCode::kFailedPrecondition);

  absent_journals.clear();
  restart_cluster([this] { exchange_journals(); });
  auto salvage = make_request<admin::v1::SalvageVolumeRequest>("source");
  salvage.set_target_name("copy");
  ASSERT_OK(get_status(run_command(&Manager::salvage_volume, salvage)));
  attach_volume("copy", "host1");
  EXPECT_EQ(read_blocks("copy", {0, 256}), 1);
}

TEST_F(JointMetadataRollbackTest, UnconfirmedCommandInALostStateDirectoryRefusesNothing) {
  start_cluster();
  apply_command(&Manager::detach_volume, "source");
  simulator.run_for(5s);
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage) | std::views::drop(1)) {
    cluster->crash_node(*node, CrashMode::kProcessKill);
  }
  ASSERT_EQ(update_rate(2000, 500ms).get_code(), ErrorCode::kTimeout);
  kill_managers();
  restart_cluster([this] {
    erase_etcd();
    cluster->get_node("storage0").journals[0].clear();
  });
  EXPECT_EQ(restore_backup(), 0);
}

TEST_F(JointMetadataRollbackTest, CommandWaitsForHungDrivesButNotForFailedOnes) {
  start_cluster();
  for (SimulatedDevice* drive : list_drives()) {
    drive->get_options().hang_end_time = simulator.get_elapsed_time() + 8s;
  }
  EXPECT_EQ(update_rate(2000, 5s).get_code(), ErrorCode::kTimeout);
  for (SimulatedDevice* drive : list_drives()) {
    drive->get_options().write_error_probability = 1;
  }
  ASSERT_OK(update_rate(3000));
}

}  // namespace
}  // namespace twinblk
