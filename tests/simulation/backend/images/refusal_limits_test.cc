// Commands that a refusal from an old backup lacks, and that it or its lift must not undo.

#include "journal_loss_fixture.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk {
namespace {

namespace api = admin::v1;

class RefusalLimitsTest : public JournalLossFixture {
 protected:
  void set_revoked(const std::string& name, bool is_revoked) {
    auto request = make_request<api::UpdateRevocationRequest>(name);
    request.set_is_revoked(is_revoked);
    require_success(run_command(&Manager::update_revocation, request).get_status());
  }

  std::vector<std::string> list_revoked_names() {
    const auto revocations = run_command(&Manager::list_revocations, api::ListRevocationsRequest());
    return {revocations->names().begin(), revocations->names().end()};
  }

  api::Drive get_drive(int index) {
    return run_command(&Manager::list_drives, api::ListDrivesRequest())->drives(index);
  }

  void update_drive(int index, api::UpdateDriveRequest::Action action) {
    const api::Drive drive = get_drive(index);
    api::UpdateDriveRequest request;
    request.set_node_name(drive.node_name());
    request.set_drive_id(drive.id());
    request.set_action(action);
    require_success(run_command(&Manager::update_drive, request).get_status());
  }

  void grow_source() {
    auto request = make_request<api::UpdateVolumeRequest>("source");
    request.set_size_bytes(64 * kMiB);
    require_success(run_command(&Manager::update_volume, request).get_status());
  }

  api::Volume salvage_source() {
    auto request = make_request<api::SalvageVolumeRequest>("source");
    request.set_target_name("copy");
    const Result<api::Volume> copy = run_command(&Manager::salvage_volume, request);
    require_success(copy.get_status());
    return *copy;
  }

  // Exports source@s on host1, and deletes its volume.
  void export_snapshot_of_deleted_volume() {
    create_volume("other");
    create_snapshot("source@s");
    auto attach = make_request<api::AttachSnapshotRequest>("source@s");
    attach.set_host("host1");
    require_success(run_command(&Manager::attach_snapshot, attach).get_status());
    // The clone keeps the snapshot after the end of the export.
    attach_new_clone("clone", "source@s");
    delete_volume("source");
  }
};

TEST_F(RefusalLimitsTest, LiftKeepsTheLatestCommandForEachRevokedName) {
  start_cluster();
  for (const char* name : {"reinstated-before", "reinstated-during", "revoked-again", "kept"}) {
    set_revoked(name, true);
  }
  take_backup();
  set_revoked("reinstated-before", false);
  set_revoked("revoked-again", false);
  set_revoked("revoked-before", true);
  set_revoked("unlisted", true);
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  set_revoked("reinstated-during", false);
  set_revoked("unlisted", false);
  set_revoked("revoked-again", true);
  set_revoked("revoked-during", true);
  ASSERT_NO_FATAL_FAILURE(lift_refusal());
  EXPECT_THAT(list_revoked_names(),
              testing::ElementsAre("kept", "revoked-again", "revoked-before", "revoked-during"));
}

TEST_F(RefusalLimitsTest, LiftKeepsARevocationThatOnlyTheManagersKnow) {
  start_cluster();
  set_revoked("kept", true);
  take_backup();
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  set_revoked("revoked-during", true);
  simulator.run_for(3s);
  // The storage nodes get their former journals back, and nothing else has the refusal's records.
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    cluster->crash_node(*node, CrashMode::kProcessKill);
    std::ranges::swap_ranges(node->journals, absent_journals[node->name]);
  }
  erase_etcd();
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    cluster->start_node(*node);
  }
  simulator.run_for(5s);
  restore_backup();
  EXPECT_THAT(list_revoked_names(), testing::ElementsAre("kept", "revoked-during"));
}

TEST_F(RefusalLimitsTest, LiftKeepsAReinstatementThatOnlyTheManagersKnow) {
  start_cluster();
  set_revoked("kept", true);
  set_revoked("reinstated", true);
  take_backup();
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  set_revoked("reinstated", false);
  simulator.run_for(3s);
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    cluster->crash_node(*node, CrashMode::kProcessKill);
    std::ranges::swap_ranges(node->journals, absent_journals[node->name]);
  }
  erase_etcd();
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    cluster->start_node(*node);
  }
  simulator.run_for(5s);
  ASSERT_EQ(restore_backup(), 0);
  EXPECT_THAT(list_revoked_names(), testing::ElementsAre("kept"));
}

// A manager of release 4020294 changes only the record.
TEST_F(RefusalLimitsTest, LiftKeepsARevocationWithoutAnUpdateKey) {
  start_cluster();
  set_revoked("reinstated", true);
  take_backup();
  set_revoked("reinstated", false);
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  SimulatedMetadataServer& etcd = cluster->get_metadata_server();
  auto record = parse_record<proto::RevocationRecord>(etcd.read_key(kRevocationsKey));
  add_revocation(*record, "revoked", /*is_only_removed=*/false);
  Transaction transaction;
  add_conditional_write(transaction, kRevocationsKey, *record);
  ASSERT_OK(get_status(etcd.commit(transaction)));
  ASSERT_NO_FATAL_FAILURE(lift_refusal());
  EXPECT_THAT(list_revoked_names(), testing::ElementsAre("revoked"));
}

TEST_F(RefusalLimitsTest, LiftKeepsTheLatestCommandForEachDrive) {
  using Request = api::UpdateDriveRequest;
  options.stripes.drives_per_shard = 3;
  start_cluster();
  update_drive(0, Request::DRAIN);
  take_backup();
  update_drive(0, Request::UNDRAIN);
  update_drive(3, Request::DRAIN);
  update_drive(6, Request::DRAIN);
  update_drive(9, Request::REMOVE);
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  update_drive(6, Request::UNDRAIN);
  update_drive(1, Request::DRAIN);
  ASSERT_NO_FATAL_FAILURE(lift_refusal());
  EXPECT_EQ(get_drive(0).state(), "up");
  EXPECT_EQ(get_drive(3).state(), "draining");
  EXPECT_EQ(get_drive(6).state(), "up");
  // It is removed only if it has received no group during the refusal.
  EXPECT_THAT(get_drive(9).state(), testing::AnyOf("draining", "removed"));
  EXPECT_EQ(get_drive(1).state(), "draining");
  attach_volume("source", "host0");
  EXPECT_EQ(read_blocks("source", {0, 256}), 1);
}

TEST_F(RefusalLimitsTest, ExportOfADeletedVolumeReturnsWithTheLift) {
  start_cluster();
  export_snapshot_of_deleted_volume();
  take_backup();
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  simulator.run_for(90s);
  ASSERT_NO_FATAL_FAILURE(lift_refusal());
  ASSERT_NE(guests["source@s"], nullptr);
  EXPECT_EQ(read_blocks("source@s", {0, 256}), 1);
}

TEST_F(RefusalLimitsTest, ExportReturnsWithTheLiftOnAHostThatKeepsRunning) {
  start_cluster();
  export_snapshot_of_deleted_volume();
  take_backup();
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  simulator.run_for(10s);
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    cluster->crash_node(*node, CrashMode::kProcessKill);
    node->journals = absent_journals.at(node->name);
    cluster->start_node(*node);
  }
  simulator.run_for(3s);
  ASSERT_EQ(restore_backup(), 0);
  ASSERT_NE(guests["source@s"], nullptr);
  EXPECT_EQ(read_blocks("source@s", {0, 256}), 1);
}

TEST_F(RefusalLimitsTest, EndedExportOfADeletedVolumeIsNotServedAgain) {
  start_cluster();
  export_snapshot_of_deleted_volume();
  take_backup();
  auto detach = make_request<api::DetachSnapshotRequest>("source@s");
  detach.set_host("host1");
  ASSERT_OK(get_status(run_command(&Manager::detach_snapshot, detach)));
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  EXPECT_EQ(guests["source@s"], nullptr);
  ASSERT_NO_FATAL_FAILURE(lift_refusal());
  EXPECT_EQ(guests["source@s"], nullptr);
}

TEST_F(RefusalLimitsTest, SalvagedCopyHasTheUnwrittenEndOfAGrownVolume) {
  start_cluster();
  take_backup();
  grow_source();
  write_blocks("source", {32 * kMiB / kBlockSize - 1, 1}, 2);
  apply_command(&Manager::destage_volume, "source");
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  EXPECT_EQ(salvage_source().size_bytes(), 64 * kMiB);
}

TEST_F(RefusalLimitsTest, SalvagedCopyHasTheGrowthAfterTheLastCommit) {
  start_cluster();
  apply_command(&Manager::destage_volume, "source");
  take_backup();
  grow_source();
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  EXPECT_EQ(salvage_source().size_bytes(), 64 * kMiB);
}

TEST_F(RefusalLimitsTest, SalvagedCopyHasTheGrowthDuringAnOutageOfTheStorageNodes) {
  start_cluster();
  apply_command(&Manager::destage_volume, "source");
  take_backup();
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    cluster->crash_node(*node, CrashMode::kProcessKill);
  }
  auto request = make_request<api::UpdateVolumeRequest>("source");
  request.set_size_bytes(64 * kMiB);
  Future<Result<api::Volume>> growth =
      cluster->call_manager(&Manager::update_volume, request, kTimeout);
  simulator.run_for(10s);
  EXPECT_FALSE(growth.is_ready());
  for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    cluster->start_node(*node);
  }
  ASSERT_OK(get_status(simulator.run_until_ready(std::move(growth))));
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  EXPECT_EQ(salvage_source().size_bytes(), 64 * kMiB);
}

TEST_F(RefusalLimitsTest, SalvagedCopyHasTheGrowthOfADetachedVolume) {
  start_cluster();
  apply_command(&Manager::detach_volume, "source");
  simulator.run_for(10s);
  take_backup();
  grow_source();
  ASSERT_NO_FATAL_FAILURE(refuse_volumes());
  EXPECT_EQ(salvage_source().size_bytes(), 64 * kMiB);
}

}  // namespace
}  // namespace twinblk
