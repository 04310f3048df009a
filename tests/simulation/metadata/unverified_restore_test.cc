// I22: a restore that refuses every volume keeps the evidence for a later one.

#include "base/probe.h"
#include "manager/volumes/volume_deletion.h"
#include "metadata/record_keys.h"
#include "support/cluster/image_operator.h"
#include "support/cluster/restore_fixture.h"

namespace twinblk {
namespace {

namespace api = admin::v1;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// The storage nodes' state directories are not mounted during a restore from an old backup.
class UnverifiedRestoreTest : public RestoreTest {
 protected:
  void SetUp() override { refuse_volumes({"volume0", "volume1"}); }

  void refuse_volumes(const std::vector<std::string>& expected_names) {
    ASSERT_OK(change_attachment(0, "host2"));
    later_id = create_spare_volume("later");
    simulator.run_for(2s);
    crash_nodes(NodeType::kStorage);
    exchange_storage_journals();
    simulator.run_for(1s);
    intact_etcd = cluster.get_metadata_server().read_prefix("");
    replace_etcd(make_empty_etcd(), {NodeType::kStorage});
    // The refusals end the exports.
    for (const std::unique_ptr<VolumeWorkload>& volume : get_volumes()) {
      ASSERT_FALSE(simulator.run_until_ready(volume->change_attachment("", 1s)).is_ok());
    }
    ASSERT_THAT(restore_backup()->refused_volumes(), testing::ElementsAreArray(expected_names));
    simulator.run_for(5s);
  }

  void exchange_storage_journals() {
    for (SimulatedNode* node : cluster.list_nodes(NodeType::kStorage)) {
      std::swap(node->journals[0], absent_journals[node->name]);
    }
  }

  void mount_state_directories() {
    crash_nodes(NodeType::kStorage);
    exchange_storage_journals();
    start_nodes(NodeType::kStorage);
    simulator.run_for(5s);
  }

  void expect_refusals_lifted() {
    const Result<api::RestoreMetadataResponse> response = restore_backup();
    ASSERT_OK(get_status(response));
    ASSERT_THAT(response->refused_volumes(), IsEmpty());
    ASSERT_OK(get_status(show_volume("later")));
    EXPECT_EQ(show_volume("volume0")->attached_host(), "");
  }

  // The command has not seen the volume, so its data must remain.
  void expect_deletion_to_outlast_lift() {
    ASSERT_OK(delete_volume("later"));
    mount_state_directories();
    ASSERT_THAT(restore_backup()->refused_volumes(), IsEmpty());
    EXPECT_EQ(show_volume("later").get_status().get_code(), ErrorCode::kNotFound);
    ASSERT_OK(get_status(show_volume(fmt::format("later-{}", later_id))));
  }

  std::uint64_t later_id = 0;
  std::map<std::string, std::string> absent_journals;
  KeyValueList intact_etcd;
};

TEST_F(UnverifiedRestoreTest, ReturningReplicasLiftTheRefusals) {
  mount_state_directories();
  ASSERT_NO_FATAL_FAILURE(expect_refusals_lifted());
  ASSERT_OK(verify_data());
}

TEST_F(UnverifiedRestoreTest, EvidenceOutlastsAnotherRefusingRestoreAndRestarts) {
  EXPECT_EQ(restore_backup()->refused_volumes_size(), 2);
  for (int restart = 0; restart < 2; ++restart) {
    crash_nodes(NodeType::kHost);
    start_nodes(NodeType::kHost);
    simulator.run_for(3s);
  }
  mount_state_directories();
  ASSERT_NO_FATAL_FAILURE(expect_refusals_lifted());
  ASSERT_OK(verify_data());
}

TEST_F(UnverifiedRestoreTest, ReturningEtcdLiftsTheRefusals) {
  replace_etcd(intact_etcd, {NodeType::kManager});
  ASSERT_NO_FATAL_FAILURE(expect_refusals_lifted());
  ASSERT_OK(verify_data());
}

TEST_F(UnverifiedRestoreTest, VolumeThatWasDeletedMeanwhileStaysDeleted) {
  ASSERT_OK(delete_volume("volume1"));
  mount_state_directories();
  ASSERT_NO_FATAL_FAILURE(expect_refusals_lifted());
  EXPECT_EQ(show_volume("volume1").get_status().get_code(), ErrorCode::kNotFound);
}

// Only the replicas of the metadata know of the deletion.
class PendingTombstoneRestoreTest : public UnverifiedRestoreTest {
 protected:
  void SetUp() override {}
};

using StagingVolumeRestoreTest = PendingTombstoneRestoreTest;

TEST_F(StagingVolumeRestoreTest, PublishedVolumeIsNotDeletedUnderItsStagingName) {
  const std::string staging_name = "incomplete-" + std::string(32, '0');
  api::CloseTransferRequest closure;
  closure.set_id(create_spare_volume(staging_name));
  closure.set_volume_name("imported");
  take_backups();
  ASSERT_OK(get_status(call_manager(&Manager::close_transfer, closure)));
  ASSERT_NO_FATAL_FAILURE(refuse_volumes({staging_name, "volume0", "volume1"}));
  EXPECT_THAT(std::string(delete_volume(staging_name).get_message()), HasSubstr("another name"));
  mount_state_directories();
  ASSERT_NO_FATAL_FAILURE(expect_refusals_lifted());
  ASSERT_OK(get_status(show_volume("imported")));
}

TEST_F(PendingTombstoneRestoreTest, LiftCommitsTheTombstoneOfAnInterruptedDeletion) {
  const std::uint64_t volume_id = create_spare_volume("deleted");
  SimulatedMetadataServer& etcd = cluster.get_metadata_server();
  const std::string key = make_pending_tombstone_key(volume_id);
  // The managers find it within 500 ms, and the replicas keep their state from before that.
  ASSERT_OK(delete_volume("deleted"));
  ASSERT_TRUE(etcd.read_key(key).value);
  crash_nodes(NodeType::kStorage);
  exchange_storage_journals();
  replace_etcd(make_empty_etcd(), {NodeType::kStorage, NodeType::kManager});
  cluster.permit_data_errors();
  for (const std::unique_ptr<VolumeWorkload>& volume : get_volumes()) {
    ASSERT_FALSE(simulator.run_until_ready(volume->change_attachment("", 1s)).is_ok());
  }
  ASSERT_EQ(restore_backup()->refused_volumes_size(), 2);
  const std::uint64_t tombstone_count = get_probe_counter("manager.tombstone_committed");
  mount_state_directories();
  ASSERT_THAT(restore_backup()->refused_volumes(), IsEmpty());
  simulator.run_for(10s);
  EXPECT_GT(get_probe_counter("manager.tombstone_committed"), tombstone_count);
  EXPECT_FALSE(etcd.read_key(key).value);
}

TEST_F(UnverifiedRestoreTest, VolumeThatWasCreatedMeanwhileIsKeptAndTheRefusalsAreLifted) {
  VolumeWorkload& created = add_volume(std::make_unique<VolumeWorkload>(
      cluster, "created", WorkloadOptions{.max_think_time = 200ms}));
  ASSERT_OK(run_step("create", created.create_volume(kProgressTimeout)));
  ASSERT_OK(change_attachment(2, "host2"));
  mount_state_directories();
  const Result<api::RestoreMetadataResponse> response = restore_backup();
  ASSERT_OK(get_status(response));
  EXPECT_EQ(show_volume("created")->problem(), "");
  ASSERT_THAT(response->refused_volumes(), IsEmpty());
  ASSERT_OK(verify_data());
}

TEST_F(UnverifiedRestoreTest, EvidenceOutlastsARestoreWhileACreatedVolumeExists) {
  create_spare_volume("created");
  mount_state_directories();
  ASSERT_OK(get_status(restore_backup()));
  for (int restart = 0; restart < 2; ++restart) {
    simulator.run_for(3s);
    crash_nodes(NodeType::kStorage);
    start_nodes(NodeType::kStorage);
  }
  ASSERT_OK(delete_volume("created"));
  ASSERT_NO_FATAL_FAILURE(expect_refusals_lifted());
  ASSERT_OK(verify_data());
}

TEST_F(RestoreTest, RefusalsAreLiftedIfTheReplicaNodeThatStayedHadTheNewestReplica) {
  const std::vector<std::string> absent_names{"storage0", "storage1"};
  for (const std::string& name : absent_names) {
    cluster.crash_node(cluster.get_node(name), CrashMode::kProcessKill);
  }
  simulator.run_for(5s);
  replace_etcd(make_empty_etcd(), {});
  for (const std::unique_ptr<VolumeWorkload>& volume : get_volumes()) {
    ASSERT_FALSE(simulator.run_until_ready(volume->change_attachment("", 1s)).is_ok());
  }
  ASSERT_EQ(restore_backup(absent_names)->refused_volumes_size(), 2);
  simulator.run_for(3s);
  start_nodes(NodeType::kStorage);

  ASSERT_THAT(restore_backup()->refused_volumes(), IsEmpty());
  ASSERT_OK(verify_data());
}

TEST_F(RestoreTest, LiftServesNothingFromOutdatedDrivesUntilTheCurrentOnesReturn) {
  const std::vector<SimulatedNode*> outdated_nodes = cluster.list_nodes(NodeType::kStorage);
  std::vector<std::string> current_names;
  for (const char* rack : {"rack0", "rack1", "rack2"}) {
    for (SimulatedNode* node : outdated_nodes) {
      if (node->rack == rack) {
        cluster.crash_node(*node, CrashMode::kProcessKill);
      }
    }
    current_names.push_back(cluster.add_node(NodeType::kStorage, rack).name);
    simulator.run_for(30s);
  }
  // Three of the seven replica nodes run, so the commands take effect but time out.
  for (const std::unique_ptr<VolumeWorkload>& volume : get_volumes()) {
    ASSERT_EQ(simulator.run_until_ready(volume->change_attachment("", 3s)).get_code(),
              ErrorCode::kTimeout);
    ASSERT_EQ(show_volume(volume->get_name())->attached_host(), "");
  }
  simulator.run_for(3s);
  cluster.get_metadata_server().set_available(false);
  simulator.run_for(2s);
  const KeyValueList intact_etcd = cluster.get_metadata_server().read_prefix("");
  crash_nodes(NodeType::kStorage);
  for (SimulatedNode* node : outdated_nodes) {
    node->journals = {""};
    cluster.start_node(*node);
  }
  replace_etcd(make_empty_etcd(), {NodeType::kManager});
  ASSERT_EQ(restore_backup(current_names)->refused_volumes_size(), 2);
  simulator.run_for(5s);
  replace_etcd(intact_etcd, {NodeType::kManager});
  ASSERT_OK(get_status(restore_backup(current_names)));
  simulator.run_for(5s);
  // The root group waits for its current members.
  cluster.permit_data_errors();
  EXPECT_EQ(change_attachment(0, "host0").get_code(), ErrorCode::kTimeout);

  for (const std::string& name : current_names) {
    cluster.get_node(name).journals = {""};
  }
  start_nodes(NodeType::kStorage);
  simulator.run_for(20s);
  ASSERT_THAT(restore_backup()->refused_volumes(), IsEmpty());
  ASSERT_OK(verify_data());
}

TEST_F(RestoreTest, LiftFindsTheCopiesOnDevicesThatTheRefusalNumberedDifferently) {
  for (const char* name : {"host0", "host1", "host2", "host3"}) {
    for (int count = 0; count < 2; ++count) {
      cluster.wipe_node(cluster.get_node(name));
      cluster.start_node(cluster.get_node(name));
      simulator.run_for(3s);
      ASSERT_OK(run_step("health", cluster.wait_for_health("ok", kProgressTimeout)));
    }
  }
  simulator.run_for(2s);
  std::map<std::string, std::string> absent_journals;
  for (const int expected_count : {2, 0}) {
    cluster.get_metadata_server().set_available(expected_count == 0);
    for (SimulatedNode* node : cluster.list_nodes()) {
      cluster.crash_node(*node, CrashMode::kPowerLoss);
      for (std::string& journal : node->journals) {
        std::swap(journal, absent_journals[node->name]);
      }
    }
    if (expected_count != 0) {
      for (const std::unique_ptr<VolumeWorkload>& volume : get_volumes()) {
        ASSERT_FALSE(simulator.run_until_ready(volume->change_attachment("", 1s)).is_ok());
      }
      replace_etcd(make_empty_etcd(), {});
    }
    std::ranges::for_each(kAllTypes, std::bind_front(&RestoreOperator::start_nodes, this));
    ASSERT_EQ(restore_backup()->refused_volumes_size(), expected_count);
    simulator.run_for(5s);
  }
  ASSERT_OK(verify_data());
}

// The backup has an outdated rate of a volume that no host knows.
class UpdatedVolumeRestoreTest : public UnverifiedRestoreTest {
 protected:
  void SetUp() override {
    create_spare_volume("updated");
    take_backups();
    update.set_name("updated");
    update.set_paid_iops(9000);
    ASSERT_OK(get_status(call_manager(&Manager::update_volume, update)));
    refuse_volumes({"updated", "volume0", "volume1"});
  }

  api::UpdateVolumeRequest update;
};

TEST_F(UpdatedVolumeRestoreTest, LiftKeepsAnUpdateToTheValueOfTheBackup) {
  update.set_paid_iops(show_volume("updated")->paid_iops());
  ASSERT_OK(get_status(call_manager(&Manager::update_volume, update)));
  mount_state_directories();
  ASSERT_NO_FATAL_FAILURE(expect_refusals_lifted());
  EXPECT_EQ(show_volume("updated")->paid_iops(), 100);
}

TEST_F(UpdatedVolumeRestoreTest, LiftKeepsTheUpdatesOfBothHistories) {
  update.clear_paid_iops();
  update.set_limit_iops(20000);
  ASSERT_OK(get_status(call_manager(&Manager::update_volume, update)));
  mount_state_directories();
  ASSERT_NO_FATAL_FAILURE(expect_refusals_lifted());
  EXPECT_EQ(show_volume("updated")->paid_iops(), 9000);
  EXPECT_EQ(show_volume("updated")->limit_iops(), 20000);
}

TEST_F(UpdatedVolumeRestoreTest, DefaultWeightFollowsTheLiftedRate) {
  update.clear_paid_iops();
  update.set_weight(0);
  ASSERT_OK(get_status(call_manager(&Manager::update_volume, update)));
  mount_state_directories();
  ASSERT_NO_FATAL_FAILURE(expect_refusals_lifted());
  EXPECT_EQ(show_volume("updated")->weight(), 9000);
}

TEST_F(UnverifiedRestoreTest, DeletionOfAnUnlistedVolumeFailsUnlessItIsARepetition) {
  for (int count = 0; count < 2; ++count) {
    ASSERT_OK(delete_volume("volume1"));
  }
  EXPECT_EQ(delete_volume("later").get_code(), ErrorCode::kRefused);
  mount_state_directories();
  ASSERT_NO_FATAL_FAILURE(expect_refusals_lifted());
  ASSERT_OK(delete_volume("unknown"));
}

TEST_F(UnverifiedRestoreTest, UnlistedVolumeReturnsAfterEveryListedOneWasDeleted) {
  create_spare_volume("created");
  ASSERT_OK(delete_volume("volume0"));
  ASSERT_OK(delete_volume("volume1"));
  ASSERT_OK(get_status(restore_backup()));
  simulator.run_for(3s);
  mount_state_directories();
  ASSERT_OK(get_status(restore_backup()));
  ASSERT_OK(get_status(show_volume("later")));
}

TEST_F(UpdatedVolumeRestoreTest, BackupFromAnEarlierRefusalRevertsNoUpdate) {
  ASSERT_OK(get_status(call_manager(&Manager::update_volume, update)));
  take_backups();
  mount_state_directories();
  ASSERT_NO_FATAL_FAILURE(expect_refusals_lifted());
  update.set_paid_iops(800);
  ASSERT_OK(get_status(call_manager(&Manager::update_volume, update)));
  absent_journals.clear();
  refuse_volumes({"updated", "volume0", "volume1"});
  mount_state_directories();
  ASSERT_NO_FATAL_FAILURE(expect_refusals_lifted());
  EXPECT_EQ(show_volume("updated")->paid_iops(), 800);
}

TEST_F(UnverifiedRestoreTest, UnlistedNameStaysDeletedOnceNoVolumeIsRefused) {
  ASSERT_OK(delete_volume("volume0"));
  ASSERT_OK(delete_volume("volume1"));
  expect_deletion_to_outlast_lift();
}

// The backup lists an earlier volume with the name "later".
class ReusedNameRestoreTest : public UnverifiedRestoreTest {
 protected:
  void SetUp() override {
    create_spare_volume("later");
    take_backups();
    ASSERT_OK(delete_volume("later"));
    refuse_volumes({"later", "volume0", "volume1"});
  }
};

TEST_F(ReusedNameRestoreTest, DeletedNameDoesNotReturn) { expect_deletion_to_outlast_lift(); }

TEST_F(ReusedNameRestoreTest, UpdateAppliesToTheSuccessor) {
  api::UpdateVolumeRequest update;
  update.set_name("later");
  update.set_paid_iops(700);
  update.set_size_bytes(2 * kMiB);
  ASSERT_OK(get_status(call_manager(&Manager::update_volume, update)));
  mount_state_directories();
  ASSERT_NO_FATAL_FAILURE(expect_refusals_lifted());
  const Result<api::Volume> volume = show_volume("later");
  EXPECT_EQ(volume->id(), later_id);
  EXPECT_EQ(volume->paid_iops(), 700);
  EXPECT_EQ(volume->size_bytes(), 2 * kMiB);
}

TEST_F(ReusedNameRestoreTest, DeletionInTheBackupRenamesNoLaterVolume) {
  ASSERT_OK(delete_volume("later"));
  take_backups();
  mount_state_directories();
  ASSERT_THAT(restore_backup()->refused_volumes(), IsEmpty());
  absent_journals.clear();
  refuse_volumes({"volume0", "volume1"});
  mount_state_directories();
  ASSERT_NO_FATAL_FAILURE(expect_refusals_lifted());
  EXPECT_EQ(show_volume("later")->id(), later_id);
}

TEST_F(UnverifiedRestoreTest, RestoreDoesNotWaitForAHostThatWasRemovedMeanwhile) {
  cluster.crash_node(cluster.get_node("host3"), CrashMode::kProcessKill);
  api::RemoveNodeRequest request;
  request.set_name("host3");
  request.set_accept_rollback_risk(true);
  ASSERT_OK(get_status(call_manager(&Manager::remove_node, request)));
  ASSERT_OK(get_status(restore_backup()));
}

// The backup lists an image, but not its clone.
class UnlistedCloneRestoreTest : public UnverifiedRestoreTest {
 protected:
  void SetUp() override {
    ASSERT_OK(create_image("base", "volume1", kProgressTimeout));
    take_backups();
    ASSERT_OK(create_clone());
    unlisted_clone = std::make_unique<VolumeWorkload>(cluster, "clone", WorkloadOptions());
    ImageOperator images(*this);
    unlisted_clone->get_history().inherit_contents(
        get_volumes()[1]->get_history(), *simulator.run_until_ready(images.read_image("base")));
    UnverifiedRestoreTest::SetUp();
  }

  Status create_clone() {
    VolumeWorkload clone(cluster, "clone", {.image_name = "base"});
    return run_step("clone", clone.create_volume(kProgressTimeout));
  }

  Status delete_image(const std::string& name) {
    api::DeleteImageRequest request;
    request.set_name(name);
    return get_status(call_manager(&Manager::delete_image, request));
  }

  std::unique_ptr<VolumeWorkload> unlisted_clone;
};

// B10: the parent's root has the clone's reference, whatever etcd lists.
TEST_F(UnlistedCloneRestoreTest, CloneOfAnImageThatWasDeletedMeanwhileKeepsItsData) {
  ASSERT_OK(delete_image("base"));
  simulator.run_for(15s);  // The storage nodes would release it.
  mount_state_directories();
  EXPECT_THAT(restore_backup()->refused_volumes(), IsEmpty());
  EXPECT_THAT(restore_backup()->refused_volumes(), IsEmpty());
  EXPECT_THAT(call_manager(&Manager::list_images, api::ListImagesRequest())->images(), IsEmpty());
  simulator.run_for(15s);
  VolumeWorkload& clone = add_volume(std::move(unlisted_clone));
  ASSERT_OK(run_step("attach", clone.change_attachment("host3", kProgressTimeout)));
  ASSERT_OK(run_step("read", clone.find_attached_guest()->read_whole_volume()));
  ASSERT_OK(clone.get_history().check_history());
}

TEST_F(UnlistedCloneRestoreTest, CloneIsNotLiftedIfTheDeletionOfItsImageWasLost) {
  ASSERT_OK(delete_image("base"));
  simulator.run_for(15s);  // The storage nodes release it.
  crash_nodes(NodeType::kStorage);
  replace_etcd(intact_etcd, {NodeType::kManager});
  mount_state_directories();
  for (int count = 0; count < 2; ++count) {
    EXPECT_THAT(restore_backup()->refused_volumes(), testing::Contains("clone"));
  }
}

// The backup lists an image and its clone, which were both deleted before the loss.
class DeletedCloneRestoreTest : public UnlistedCloneRestoreTest {
 protected:
  void SetUp() override {
    ASSERT_OK(create_image("base", "volume1", kProgressTimeout));
    ASSERT_OK(create_clone());
    take_backups();
    ASSERT_OK(delete_volume("clone"));
    ASSERT_OK(delete_image("base"));
    refuse_volumes({"clone", "volume0", "volume1"});
  }
};

TEST_F(DeletedCloneRestoreTest, RepeatedRestoreDoesNotCompleteADeletedImage) {
  for (int count = 0; count < 2; ++count) {
    const auto response = call_manager(&Manager::list_images, api::ListImagesRequest());
    ASSERT_EQ(response->images_size(), 1);
    EXPECT_EQ(response->images(0).state(), "incomplete");
    ASSERT_OK(get_status(restore_backup()));
  }
}

TEST_F(UnverifiedRestoreTest, ReturningEtcdLiftsTheRefusalsWithoutHalfOfTheReplicaNodes) {
  const std::vector<std::string> lost_names{"storage0", "storage3"};
  for (const std::string& name : lost_names) {
    cluster.crash_node(cluster.get_node(name), CrashMode::kProcessKill);
  }
  replace_etcd(intact_etcd, {NodeType::kManager});
  ASSERT_THAT(restore_backup(lost_names)->refused_volumes(), IsEmpty());
  start_nodes(NodeType::kStorage);
  ASSERT_OK(verify_data());
}

TEST_F(UnverifiedRestoreTest, InterruptedLiftKeepsTheRecordsOfTheReturningEtcd) {
  replace_etcd(intact_etcd, {NodeType::kManager});
  simulator.run_for(3s);
  const SimulatedMetadataServer& server = cluster.get_metadata_server();
  const KeyValue entry = server.read_prefix(std::string(kVolumeKeyPrefix)).entries.front();
  const auto interrupted = start_restore(30s);
  ASSERT_TRUE(
      simulator.run_until([&] { return server.read_key(entry.key).value != entry.value; }, 30s));
  crash_nodes(NodeType::kManager);
  start_nodes(NodeType::kManager);
  ASSERT_NO_FATAL_FAILURE(expect_refusals_lifted());
  ASSERT_OK(verify_data());
}

// The state directories that replaced the first ones are absent too during a second restore, whose
// backup lists the volume "created".
class SecondRefusalTest : public UnverifiedRestoreTest {
 protected:
  void SetUp() override {
    UnverifiedRestoreTest::SetUp();
    create_spare_volume("created");
    ASSERT_OK(change_paid_iops(0, 1234));
    take_backups();
    ASSERT_OK(change_paid_iops(0, 4321));
  }

  void refuse_again() {
    crash_nodes(NodeType::kStorage);
    first_journals = std::exchange(absent_journals, {});
    exchange_storage_journals();
    second_journals = absent_journals;
    replace_etcd(make_empty_etcd(), {NodeType::kStorage});
    ASSERT_THAT(restore_backup()->refused_volumes(), testing::Contains("created"));
    simulator.run_for(5s);
  }

  std::vector<std::string> list_refusals_with(const std::map<std::string, std::string>& journals) {
    absent_journals = journals;
    mount_state_directories();
    const auto response = restore_backup();
    simulator.run_for(5s);
    return {response->refused_volumes().begin(), response->refused_volumes().end()};
  }

  std::map<std::string, std::string> first_journals;
  std::map<std::string, std::string> second_journals;
};

TEST_F(SecondRefusalTest, IsLiftedBeforeTheFirst) {
  refuse_again();
  EXPECT_THAT(list_refusals_with(second_journals), ElementsAre("volume0", "volume1"));
  ASSERT_THAT(list_refusals_with(first_journals), IsEmpty());
  EXPECT_EQ(show_volume("volume0")->paid_iops(), 4321);
  ASSERT_OK(verify_data());
}

TEST_F(SecondRefusalTest, IsLiftedAfterTheFirst) {
  refuse_again();
  EXPECT_THAT(list_refusals_with(first_journals), ElementsAre("created"));
  ASSERT_OK(change_attachment(0, "host1"));
  simulator.run_for(2s);
  ASSERT_THAT(list_refusals_with(second_journals), IsEmpty());
  EXPECT_EQ(show_volume("volume0")->paid_iops(), 4321);
  ASSERT_OK(verify_data());
}

TEST_F(SecondRefusalTest, DelaysTheLiftOfTheFirstIfItLacksADeletion) {
  ASSERT_OK(delete_volume("volume1"));
  simulator.run_for(3s);
  refuse_again();
  EXPECT_THAT(list_refusals_with(first_journals), testing::Contains("volume0"));
  EXPECT_THAT(list_refusals_with(second_journals), IsEmpty());
  EXPECT_EQ(show_volume("volume1").get_status().get_code(), ErrorCode::kNotFound);
}

TEST_F(SecondRefusalTest, ReplicasFromBeforeTheFirstRefusalDoNotProveALaterBackup) {
  crash_nodes(NodeType::kStorage);
  exchange_storage_journals();
  second_journals = absent_journals;
  replace_etcd(make_empty_etcd(), {NodeType::kStorage});
  EXPECT_THAT(restore_backup()->refused_volumes(), ElementsAre("created"));
  simulator.run_for(5s);
  EXPECT_THAT(list_refusals_with(second_journals), IsEmpty());
  EXPECT_EQ(show_volume("volume0")->paid_iops(), 4321);
}

TEST_F(UnverifiedRestoreTest, LiftKeepsALossThatWasAcceptedMeanwhile) {
  api::AbandonStorageRequest request;
  request.set_accept_data_loss(true);
  for (SimulatedNode* node : cluster.list_nodes(NodeType::kStorage)) {
    request.add_node_names(node->name);
    cluster.wipe_node(*node);
  }
  start_nodes(NodeType::kStorage);
  simulator.run_for(5s);
  ASSERT_GT(call_manager(&Manager::abandon_storage, request)->lost_group_count(), 0);
  replace_etcd(intact_etcd, {NodeType::kManager});
  ASSERT_NO_FATAL_FAILURE(expect_refusals_lifted());

  simulator.run_for(3s);
  VolumeWorkload& volume =
      add_volume(std::make_unique<VolumeWorkload>(cluster, "new", WorkloadOptions()));
  ASSERT_OK(run_step("create", volume.create_volume(kProgressTimeout)));
  ASSERT_OK(run_step("attach", volume.change_attachment("host3", kProgressTimeout)));
  ASSERT_OK(wait_for_requests(volume));
  ASSERT_OK(run_step("destage", volume.destage_volume(kProgressTimeout)));
  EXPECT_EQ(call_manager(&Manager::abandon_storage, request)->lost_group_count(), 0);
  // B5: a volume without its root is never served as empty.
  cluster.permit_data_errors();
  EXPECT_EQ(change_attachment(0, "host0").get_code(), ErrorCode::kRefused);
}

TEST_F(UnverifiedRestoreTest, UnverifiedVolumeIsNeverReportedAsDestaged) {
  EXPECT_EQ(simulator.run_until_ready(get_volumes()[0]->destage_volume(10s)).get_code(),
            ErrorCode::kRefused);
  EXPECT_FALSE(show_volume("volume0")->has_statistics());
}

TEST_F(UnverifiedRestoreTest, HostWithTheLogOfAnUnverifiedVolumeIsNotDrained) {
  api::DrainNodeRequest request;
  request.set_name("host2");
  const Status status = get_status(call_manager(&Manager::drain_node, request, 10s));
  EXPECT_THAT(std::string(status.get_message()), HasSubstr("a restore has refused"));
}

}  // namespace
}  // namespace twinblk
