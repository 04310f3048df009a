// I21 and I22 with commands, further losses of etcd and further restores around a restore.

#include "manager/store/metadata_history.h"
#include "manager/store/records.h"
#include "metadata/replica/metadata_replica.h"
#include "support/cluster/image_operator.h"
#include "support/cluster/restore_fixture.h"
#include "support/cluster/simulated_journal_file.h"
#include "support/cluster/simulated_migration.h"

namespace twinblk {
namespace {

namespace api = admin::v1;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

Status run_restore_faults(std::uint64_t seed) {
  ScenarioOptions options{.volumes{2, {.size_bytes = 128 * kKiB, .max_think_time = 1s}}};
  options.cluster.max_shard_count = 2;
  options.cluster.destage_delay = seed % 2 == 0 ? 200ms : 20s;
  RestoreScenario scenario(seed, options);
  RETURN_IF_ERROR(scenario.start_volumes());
  RETURN_IF_ERROR(inject_restore_faults(scenario));
  return scenario.check_histories();
}

TEST(RandomRestoreTest, ReplacedEtcdAndDisturbedRestoresUndoNoConfirmedCommand) {
  expect_seeds_pass(run_restore_faults);
}

using EmptiedEtcdTest = RestoreTest;

// The managers have cached the storage nodes, but have read no placement map.
TEST_F(EmptiedEtcdTest, GetsNoMapFromTheNodesOfThePreviousContents) {
  close_manager_ports(true);
  freeze_replicas(true);
  std::erase_if(etcd_snapshot.entries,
                [](const KeyValue& entry) { return entry.key.starts_with("placement/"); });
  replace_etcd(etcd_snapshot, {NodeType::kManager});
  close_manager_ports(false);
  simulator.run_for(3s);
  close_manager_ports(true);
  cluster.get_metadata_server().set_available(false);
  freeze_replicas(false);
  replace_etcd(make_empty_etcd(), {});
  simulator.run_for(3s);
  EXPECT_FALSE(cluster.get_metadata_server().read_key("placement/version").value.has_value());
  close_manager_ports(false);
  ASSERT_OK(get_status(restore_backup()));
}

class RestoreFaultTest : public RestoreTest {
 protected:
  template <typename Record>
  Record read_record(const std::string& key) {
    return *parse_record<Record>(server.read_key(key));
  }

  void expect_complete_restore() {
    const Result<api::RestoreMetadataResponse> response = restore_backup();
    ASSERT_OK(get_status(response));
    ASSERT_THAT(response->refused_volumes(), IsEmpty()) << show_volume("volume0")->problem();
  }

  Future<Result<api::RestoreMetadataResponse>> start_restore_on(const std::string& manager_name) {
    return cluster.get_manager(cluster.get_node(manager_name)).restore_metadata({}, 20s);
  }

  // The hosts and storage nodes lose power and stay down, and the managers start on `contents`.
  void start_control_plane_alone(const KeyValueList& contents) {
    simulator.run_for(2s);
    crash_nodes(NodeType::kHost);
    crash_nodes(NodeType::kStorage);
    intact_etcd = server.read_prefix("");
    replace_etcd(contents, {NodeType::kManager});
    simulator.run_for(2s);
  }

  void start_data_plane() {
    simulator.run_for(2s);
    start_nodes(NodeType::kStorage);
    start_nodes(NodeType::kHost);
    simulator.run_for(3s);
  }

  // The nodes start with empty disks, and register with an empty etcd before any witness runs.
  void reinstall_with_etcd(const std::vector<std::string>& names, int start_count) {
    start_control_plane_alone(make_empty_etcd());
    for (const std::string& name : names) {
      cluster.wipe_node(cluster.get_node(name));
      for (int start = 0; start < start_count; ++start) {
        cluster.crash_node(cluster.get_node(name), CrashMode::kProcessKill);
        cluster.start_node(cluster.get_node(name));
        simulator.run_for(3s);
      }
    }
    start_data_plane();
  }

  // Adds keys that a restore copies unchanged.
  void add_filler_keys(int key_count, std::size_t value_bytes) {
    for (int index = 0; index < key_count; ++index) {
      Transaction transaction;
      transaction.mutations.push_back(
          {fmt::format("filler/{}", index), std::string(value_bytes, 'x')});
      ASSERT_OK(get_status(server.commit(transaction)));
      simulator.run_for(100ms);
    }
    simulator.run_for(2s);
  }

  SimulatedMetadataServer& server = cluster.get_metadata_server();
  KeyValueList intact_etcd;
};

TEST_F(RestoreFaultTest, UpdateThatOnlyTheAttachedHostHasSeenSurvives) {
  simulator.run_for(2s);
  freeze_replicas(true);
  update_without_replicas(0, 1234);
  close_manager_ports(true);
  update_without_replicas(0, 4321);
  replace_etcd(make_empty_etcd(), kAllTypes);
  close_manager_ports(false);

  ASSERT_NO_FATAL_FAILURE(expect_complete_restore());
  EXPECT_EQ(show_volume("volume0")->paid_iops(), 4321);
}

TEST_F(RestoreFaultTest, AbortThatOnlyTheHostsHaveSeenSurvives) {
  const std::string key = make_volume_key(show_volume("volume0")->id());
  SimulatedMigration migration(*get_volumes()[0], show_volume("volume0")->mirror_host());
  ASSERT_OK(run_step("prepare", migration.prepare_destination(kProgressTimeout)));
  simulator.run_for(2s);
  freeze_replicas(true);
  ASSERT_EQ(simulator.run_until_ready(migration.settle_migration(2s)).get_code(),
            ErrorCode::kTimeout);
  const auto expected_phase = read_record<proto::VolumeRecord>(key).migration().phase();
  ASSERT_NE(expected_phase, proto::Migration::PREPARED);
  replace_etcd(make_empty_etcd(), kAllTypes);

  ASSERT_NO_FATAL_FAILURE(expect_complete_restore());
  EXPECT_EQ(read_record<proto::VolumeRecord>(key).migration().phase(), expected_phase);
}

TEST_F(RestoreFaultTest, CommandsThatWereConfirmedDirectlyBeforeTheLossSurvive) {
  create_spare_volume("deleted");
  simulator.run_for(2s);
  ASSERT_OK(create_image("golden", "volume0", kProgressTimeout));
  ASSERT_OK(delete_volume("deleted"));
  create_spare_volume("created");
  std::ranges::for_each(kAllTypes, std::bind_front(&RestoreOperator::crash_nodes, this));
  replace_etcd(make_empty_etcd(), kAllTypes);

  ASSERT_NO_FATAL_FAILURE(expect_complete_restore());
  EXPECT_TRUE(show_volume("created").is_ok());
  EXPECT_EQ(show_volume("deleted").get_status().get_code(), ErrorCode::kNotFound);
  EXPECT_EQ(call_manager(&Manager::list_images, api::ListImagesRequest())->images_size(), 1);
}

TEST_F(RestoreFaultTest, CommandWaitsForReplicaNodesThatAnswerButLag) {
  close_manager_ports(true);
  VolumeWorkload volume(cluster, "created", {});
  auto creation = volume.create_volume(kProgressTimeout);
  simulator.run_for(3s);
  EXPECT_FALSE(creation.is_ready());
  close_manager_ports(false);
  ASSERT_OK(simulator.run_until_ready(creation));
}

TEST_F(RestoreFaultTest, CommandThatNoHostKnowsIsConfirmedOnlyByTheReplicas) {
  create_spare_volume("deleted");
  freeze_replicas(true);
  EXPECT_THAT(std::string(create_detached_volume("created", 12s).get_status().get_message()),
              HasSubstr("storage nodes that replicate the metadata"));
  api::DeleteVolumeRequest deletion;
  deletion.set_name("deleted");
  EXPECT_THAT(
      std::string(call_manager(&Manager::delete_volume, deletion, 12s).get_status().get_message()),
      HasSubstr("a loss of etcd would undo it"));
  freeze_replicas(false);
  create_spare_volume("created");
  std::ranges::for_each(kAllTypes, std::bind_front(&RestoreOperator::crash_nodes, this));
  replace_etcd(make_empty_etcd(), kAllTypes);

  ASSERT_NO_FATAL_FAILURE(expect_complete_restore());
  ASSERT_OK(get_status(show_volume("created")));
}

TEST_F(RestoreFaultTest, UpdateThatOnlyItsHostHasJournaledOutlastsARollback) {
  for (SimulatedNode* node : cluster.list_nodes(NodeType::kStorage)) {
    cluster.crash_node(*node, CrashMode::kProcessKill);
  }
  simulator.run_for(3s);
  close_manager_ports(true);
  take_backups();
  update_without_replicas(0, 4321);
  std::ranges::for_each(kAllTypes, std::bind_front(&RestoreOperator::crash_nodes, this));
  replace_etcd(etcd_snapshot, kAllTypes);
  close_manager_ports(false);

  ASSERT_NO_FATAL_FAILURE(expect_complete_restore());
  EXPECT_EQ(show_volume("volume0")->paid_iops(), 4321);
}

TEST_F(RestoreFaultTest, RackWithMostReplicaNodesNeitherStopsCommandsNorProvesARestore) {
  cluster.add_node(NodeType::kStorage, "rack0");
  simulator.run_for(10s);
  for (const char* name : {"storage0", "storage3", "storage4"}) {
    cluster.crash_node(cluster.get_node(name), CrashMode::kProcessKill);
  }
  ASSERT_OK(get_status(create_detached_volume("created", 2s)));
  crash_nodes(NodeType::kStorage);
  replace_etcd(make_empty_etcd(), {NodeType::kManager});
  for (const char* name : {"storage0", "storage3", "storage4"}) {
    cluster.start_node(cluster.get_node(name));
  }
  EXPECT_EQ(restore_backup({"storage1", "storage2"})->refused_volumes_size(), 2);
}

TEST_F(RestoreFaultTest, RegistrationFromAJournalReplacesTheMarkOfTheFormerDevice) {
  simulator.run_for(25s);
  const std::string mark_key = make_mark_key("host0", 0);
  ASSERT_GT(read_record<proto::HighWaterMarkRecord>(mark_key).high_water_mark(), 100);
  freeze_replicas(true);
  cluster.wipe_node(cluster.get_node("host0"));
  cluster.start_node(cluster.get_node("host0"));
  simulator.run_for(100ms);
  const auto expected = read_record<proto::HighWaterMarkRecord>(mark_key);
  ASSERT_LT(expected.high_water_mark(), 100);
  simulator.run_for(3900ms);
  replace_etcd(make_empty_etcd(), {NodeType::kStorage, NodeType::kManager});

  ASSERT_NO_FATAL_FAILURE(expect_complete_restore());
  const auto mark = read_record<proto::HighWaterMarkRecord>(mark_key);
  EXPECT_EQ(mark.incarnation(), expected.incarnation());
  EXPECT_EQ(mark.high_water_mark(), expected.high_water_mark());
}

TEST_F(RestoreFaultTest, DuplicatesWithEmptyStateDoNotReplaceTheReportsOfTheReplicaNodes) {
  simulator.run_for(2s);
  crash_nodes(NodeType::kStorage);
  replace_etcd(make_empty_etcd(), {});
  simulator.run_for(8s);
  start_nodes(NodeType::kStorage);
  // Each duplicate reports directly after its original.
  simulator.run_for(50ms);
  for (const SimulatedNode* node : cluster.list_nodes(NodeType::kStorage)) {
    cluster.start_node(cluster.add_duplicate(*node));
  }
  ASSERT_NO_FATAL_FAILURE(expect_complete_restore());
}

TEST_F(RestoreFaultTest, HostIgnoresARecordThatIsPushedFromARolledBackEtcd) {
  const std::string mirror_name = show_volume("volume0")->mirror_host();
  cluster.crash_node(cluster.get_node(mirror_name), CrashMode::kProcessKill);
  simulator.run_for(2s);
  cluster.start_node(cluster.get_node(mirror_name));
  simulator.run_for(5s);
  // Nothing is destaged, and no storage node can show the rollback.
  WorkloadOptions& workload = get_volumes()[0]->get_options();
  workload.write_fraction = 1;
  workload.unaligned_fraction = 0;
  simulator.run_for(1s);
  freeze_replicas(true);
  close_manager_ports(true);
  simulator.run_for(1s);
  get_volumes()[0]->set_enabled(false);
  const Revision lost_revision = server.get_revision();
  replace_etcd(etcd_snapshot, {NodeType::kManager});
  for (int index = 0; server.get_revision() <= lost_revision; ++index) {
    create_unconfirmed_volume(fmt::format("spare{}", index));
  }
  api::DetachVolumeRequest detach;
  detach.set_name("volume0");
  EXPECT_FALSE(call_manager(&Manager::detach_volume, detach, 3s).is_ok());
  EXPECT_NE(get_volumes()[0]->find_attached_guest(), nullptr);
  close_manager_ports(false);
  freeze_replicas(false);

  ASSERT_NO_FATAL_FAILURE(expect_complete_restore());
  workload = {};
  ASSERT_OK(verify_data());
}

TEST_F(RestoreFaultTest, ImageFromARolledBackEtcdIsNotWrittenIntoALaterVolume) {
  ImageOperator images(*this);
  const std::string name = simulator.run_until_ready(images.create_image(*get_volumes()[0], 20s));
  ASSERT_OK(change_attachment(1, ""));
  simulator.run_for(3s);
  take_backups();
  // The image may get the id of this clone.
  VolumeWorkload* clone = simulator.run_until_ready(images.create_clone(name, {}));
  ASSERT_NE(clone, nullptr);
  simulator.run_for(2s);
  close_manager_ports(true);
  replace_etcd(etcd_snapshot, {NodeType::kManager});
  EXPECT_EQ(create_image("nightly", "volume1", 10s).get_code(), ErrorCode::kRefused);
  close_manager_ports(false);

  ASSERT_NO_FATAL_FAILURE(expect_complete_restore());
  ASSERT_OK(verify_data());
}

TEST_F(RestoreFaultTest, VolumeWhoseLeaseChangedOnARolledBackEtcdIsRefused) {
  ASSERT_OK(change_attachment(1, ""));
  get_volumes()[0]->set_enabled(false);
  simulator.run_for(3s);
  crash_nodes(NodeType::kHost);
  take_backups();
  add_filler_keys(8, 1);
  start_control_plane_alone(etcd_snapshot);
  start_nodes(NodeType::kHost);
  start_data_plane();

  EXPECT_THAT(restore_backup()->refused_volumes(), testing::ElementsAre("volume0"));
  EXPECT_THAT(show_volume("volume0")->problem(), HasSubstr("changed it after the rollback"));
  ASSERT_OK(check_histories());
}

TEST_F(RestoreFaultTest, TermOfAManagerOnAnOldEtcdDoesNotOutvoteTheReplicas) {
  // The replicas pass the revisions of the terms that the managers append to the copy.
  add_filler_keys(8, 1);
  create_spare_volume("later");
  start_control_plane_alone(etcd_snapshot);
  replace_etcd(make_empty_etcd(), {});
  start_data_plane();

  ASSERT_NO_FATAL_FAILURE(expect_complete_restore());
  ASSERT_OK(get_status(show_volume("later")));
  ASSERT_OK(verify_data());
}

TEST_F(RestoreFaultTest, IntactEtcdIsUsedAfterTheManagersHaveSeenAnEmptyOne) {
  start_control_plane_alone(make_empty_etcd());
  replace_etcd(intact_etcd, {});
  start_data_plane();

  ASSERT_OK(get_status(show_volume("volume0")));
  ASSERT_OK(verify_data());
}

TEST_F(RestoreFaultTest, InterruptedRepetitionUsesEtcdWhileTheReplicasAreAGenerationBehind) {
  {
    auto first = start_restore_on("manager0");
    simulator.run_for(2800ms);
    freeze_replicas(true);
    ASSERT_OK(get_status(simulator.run_until_ready(first)));
    simulator.run_for(2s);
    const auto second = start_restore_on("manager0");
    simulator.run_for(1s);
  }
  crash_nodes(NodeType::kManager);
  start_nodes(NodeType::kManager);
  freeze_replicas(false);

  ASSERT_NO_FATAL_FAILURE(expect_complete_restore());
  ASSERT_OK(verify_data());
}

TEST_F(RestoreFaultTest, RestoreOfAHealthyClusterKeepsEveryCommitBeforeItsStart) {
  auto restore = start_restore_on("manager0");
  int commit_count = 0;
  while (read_record<proto::GenerationRecord>(kGenerationKey).restore_id() == 0) {
    Transaction transaction;
    transaction.mutations.push_back({"counter", std::to_string(++commit_count)});
    ASSERT_OK(get_status(server.commit(transaction)));
    simulator.run_for(100us);
  }

  ASSERT_OK(get_status(simulator.run_until_ready(restore)));
  EXPECT_EQ(server.read_key("counter").value, std::to_string(commit_count));
}

TEST_F(RestoreFaultTest, ConcurrentCommandsCompleteOneRestore) {
  std::vector<Future<Result<api::RestoreMetadataResponse>>> restores;
  for (const char* manager_name : {"manager0", "manager1", "manager0"}) {
    restores.push_back(start_restore_on(manager_name));
    simulator.run_for(1s);
  }
  for (auto& restore : restores) {
    const Result<api::RestoreMetadataResponse> response = simulator.run_until_ready(restore);
    ASSERT_OK(get_status(response));
    EXPECT_EQ(response->generation(), 1);
    EXPECT_EQ(response->volume_count(), 2);
  }
}

TEST_F(RestoreFaultTest, ManagerThatLostEtcdDuringARestoreCausesNoLaterRollback) {
  for (int round = 0; round < 4; ++round) {
    auto restore = start_restore_on("manager0");
    simulator.run_for(2s);
    cluster.set_metadata_reachable(cluster.get_node("manager1"), false);
    ASSERT_OK(get_status(simulator.run_until_ready(restore)));
    simulator.run_for(6s);
    ASSERT_EQ(read_record<proto::GenerationRecord>(kGenerationKey).witness_name(), "");
  }
}

TEST_F(RestoreFaultTest, NodesThatRegisteredWithTheEmptyEtcdRegisterAgain) {
  ASSERT_OK(change_attachment(0, ""));
  ASSERT_OK(change_attachment(1, ""));
  reinstall_with_etcd({"host0", "storage0"}, 1);

  ASSERT_NO_FATAL_FAILURE(expect_complete_restore());
  simulator.run_for(10s);
  EXPECT_FALSE(cluster.get_node("host0").is_rejected);
  EXPECT_FALSE(cluster.get_node("storage0").is_rejected);
  ASSERT_OK(change_attachment(0, "host0"));
  ASSERT_OK(verify_data());
}

TEST_F(RestoreFaultTest, EmptyDevicesThatRegisteredWithTheEmptyEtcdAreNotTheLostCopies) {
  const std::string mirror_name = show_volume("volume0")->mirror_host();
  cluster.permit_data_errors();
  reinstall_with_etcd({"host0", mirror_name}, 2);

  ASSERT_NO_FATAL_FAILURE(expect_complete_restore());
  simulator.run_for(3s);
  EXPECT_EQ(change_attachment(0, mirror_name == "host2" ? "host1" : "host2").get_code(),
            ErrorCode::kRefused);
  ASSERT_OK(check_histories());
}

TEST_F(RestoreFaultTest, TableHeaderAndItsVersionAreWrittenInOneTransaction) {
  // The header would be the last key of the first transaction.
  const auto preceding_count =
      std::ranges::count_if(server.read_prefix("").entries, [](const KeyValue& entry) {
        return entry.key <= "placement/header" && !entry.key.starts_with(kHistoryKeyPrefix);
      });
  add_filler_keys(static_cast<int>(kMaxTransactionKeyCount) - static_cast<int>(preceding_count), 1);
  replace_etcd(make_empty_etcd(), {});

  ASSERT_NO_FATAL_FAILURE(expect_complete_restore());
  EXPECT_EQ(server.read_key("placement/header").revision,
            server.read_key("placement/version").revision);
  ASSERT_OK(verify_data());
}

TEST_F(RestoreFaultTest, MetadataAboveTheSizeOfAFrameIsRestoredTwice) {
  constexpr int kKeyCount = 66;
  add_filler_keys(kKeyCount, kMiB);
  for (int round = 0; round < 2; ++round) {
    replace_etcd(make_empty_etcd(), {});
    ASSERT_NO_FATAL_FAILURE(expect_complete_restore());
    simulator.run_for(5s);
  }
  EXPECT_EQ(server.read_prefix("filler/").entries.size(), kKeyCount);
}

TEST_F(RestoreFaultTest, ReplicasFollowARestoreWhoseChangesTakeSecondsToSend) {
  add_filler_keys(24, 256 * kKiB);
  cluster.get_fabric().get_options().link_bytes_per_second = 4 * kMiB;
  for (int round = 0; round < 2; ++round) {
    replace_etcd(make_empty_etcd(), {});
    ASSERT_NO_FATAL_FAILURE(expect_complete_restore());
    simulator.run_for(20s);
  }
}

TEST_F(RestoreFaultTest, ReplicaThatLagsDegradesTheHealth) {
  close_manager_ports(true);
  create_unconfirmed_volume("later");
  simulator.run_for(11s);
  const Result<api::ClusterStatus> status = simulator.run_until_ready(cluster.get_status());
  EXPECT_THAT(status->problems(), Contains(HasSubstr("replica of the metadata on storage0")));
  close_manager_ports(false);
  ASSERT_OK(verify_data());
}

TEST_F(RestoreFaultTest, MinorityOfTheReplicasProvesNothingWhenTheOthersAreDeclaredLost) {
  cluster.crash_node(cluster.get_node("storage3"), CrashMode::kPowerLoss);
  simulator.run_for(10s);
  crash_nodes(NodeType::kStorage);
  replace_etcd(make_empty_etcd(), {});
  cluster.start_node(cluster.get_node("storage3"));

  const auto response = restore_backup({"storage0", "storage1", "storage2"});
  ASSERT_OK(get_status(response));
  EXPECT_EQ(response->refused_volumes_size(), 2);
}

TEST_F(RestoreFaultTest, MajorityThatMissedChangesOfTheMapProvesNothingWithoutTheOthers) {
  cluster.add_node(NodeType::kStorage, "rack3");
  simulator.run_for(5s);
  const std::array outdated_names{"storage2", "storage3", "storage4"};
  for (const char* name : outdated_names) {
    cluster.crash_node(cluster.get_node(name), CrashMode::kProcessKill);
    simulator.run_for(30s);
  }
  crash_nodes(NodeType::kStorage);
  replace_etcd(make_empty_etcd(), {});
  for (const char* name : outdated_names) {
    cluster.start_node(cluster.get_node(name));
  }

  const auto response = restore_backup({"storage0", "storage1"});
  ASSERT_OK(get_status(response));
  EXPECT_EQ(response->refused_volumes_size(), 2);
}

class MovedGroupRollbackTest : public RestoreFaultTest {
 protected:
  void drain_three_nodes(int first_index) {
    for (int index = 0; index < 6; ++index) {
      api::UndrainNodeRequest request;
      request.set_name(fmt::format("storage{}", index));
      ASSERT_OK(get_status(call_manager(&Manager::undrain_node, request)));
    }
    for (int index = first_index; index < first_index + 3; ++index) {
      api::DrainNodeRequest request;
      request.set_name(fmt::format("storage{}", index));
      ASSERT_OK(get_status(call_manager(&Manager::drain_node, request)));
    }
    simulator.run_for(5s);
  }

  // Moves every group after the backups, and then stops all nodes.
  void move_groups() {
    cluster.add_node(NodeType::kStorage, "rack1");
    cluster.add_node(NodeType::kStorage, "rack2");
    simulator.run_for(3s);
    ASSERT_NO_FATAL_FAILURE(drain_three_nodes(3));
    for (SimulatedNode* node : cluster.list_nodes()) {
      other_journals[node] = node->journals;
    }
    take_backups();
    ASSERT_NO_FATAL_FAILURE(drain_three_nodes(0));
    std::ranges::for_each(kAllTypes, std::bind_front(&RestoreOperator::crash_nodes, this));
  }

  void exchange_journals(NodeType type) {
    for (SimulatedNode* node : cluster.list_nodes(type)) {
      std::ranges::swap_ranges(node->journals, other_journals.at(node));
    }
  }

  void roll_back_etcd() {
    replace_etcd(etcd_snapshot, {NodeType::kManager, NodeType::kStorage});
    start_data_plane();
  }

  // `types` are the nodes whose state directories are rolled back until the lift.
  void expect_refusal_and_lift(std::initializer_list<NodeType> types) {
    ASSERT_NO_FATAL_FAILURE(move_groups());
    std::ranges::for_each(types, [this](NodeType type) { exchange_journals(type); });
    roll_back_etcd();
    const Result<api::RestoreMetadataResponse> refusal = restore_backup();
    ASSERT_OK(refusal.get_status());
    ASSERT_EQ(refusal->refused_volumes_size(), 2);
    simulator.run_for(60s);
    for (const NodeType type : types) {
      crash_nodes(type);
      exchange_journals(type);
      start_nodes(type);
    }
    simulator.run_for(3s);
    ASSERT_NO_FATAL_FAILURE(expect_complete_restore());
    ASSERT_OK(change_attachment(0, "host0"));
    ASSERT_OK(change_attachment(1, "host1"));
    ASSERT_OK(verify_data());
  }

  std::map<SimulatedNode*, std::vector<std::string>> other_journals;
};

TEST_F(MovedGroupRollbackTest, RollbackOfEtcdAndTheReplicasErasesNoGroupThatMovedSince) {
  ASSERT_NO_FATAL_FAILURE(move_groups());
  exchange_journals(NodeType::kStorage);
  for (SimulatedNode* node : cluster.list_nodes(NodeType::kStorage)) {
    erase_drive_positions(*node);
  }
  roll_back_etcd();

  ASSERT_NO_FATAL_FAILURE(expect_complete_restore());
  cluster.permit_data_errors();  // Until the managers have the inventories.
  simulator.run_for(3s);
  ASSERT_OK(verify_data());
}

TEST_F(MovedGroupRollbackTest, RefusalByTheDrivePositionsErasesNoGroup) {
  expect_refusal_and_lift({NodeType::kStorage});
}

TEST_F(MovedGroupRollbackTest, RefusalByTheDrivePositionsAloneErasesNoGroup) {
  expect_refusal_and_lift({NodeType::kStorage, NodeType::kHost});
}

TEST_F(RestoreFaultTest, ManagerOnAnEmptiedEtcdWaitsForTheWitnesses) {
  create_spare_volume("old");
  replace_etcd(make_empty_etcd(), {NodeType::kManager});
  close_manager_ports(true);
  api::DeleteVolumeRequest request;
  request.set_name("old");
  auto deletion = cluster.call_manager_with_retries(&Manager::delete_volume, request, 10s);
  simulator.run_for(1s);
  close_manager_ports(false);
  EXPECT_EQ(simulator.run_until_ready(deletion).get_status().get_code(), ErrorCode::kRefused);
}

class ForeignBackupTest : public RestoreFaultTest {
 protected:
  void expect_no_claim(proto::MetadataSnapshot foreign) {
    foreign.set_is_complete(true);
    foreign.mutable_position()->set_cluster_id(2);
    api::RestoreMetadataRequest request;
    append_file_frame(*request.mutable_contents(), foreign);
    EXPECT_FALSE(call_manager(&Manager::restore_metadata, request, 6s).is_ok());
    start_data_plane();
    expect_complete_restore();
  }
};

TEST_F(ForeignBackupTest, DoesNotClaimAnEmptyEtcd) {
  start_control_plane_alone(make_empty_etcd());
  expect_no_claim({});
}

TEST_F(ForeignBackupTest, DoesNotClaimAnEtcdWithOneReinstalledNode) {
  start_control_plane_alone(make_empty_etcd());
  cluster.wipe_node(cluster.get_node("storage3"));
  cluster.start_node(cluster.get_node("storage3"));
  simulator.run_for(3s);
  proto::MetadataSnapshot snapshot;
  std::string_view contents = backup;
  ASSERT_OK(take_file_frame(contents, snapshot));
  expect_no_claim(snapshot);
}

TEST_F(RestoreFaultTest, RunningHostThatIsRefusedDegradesTheHealth) {
  ASSERT_OK(change_attachment(0, ""));
  ASSERT_OK(change_attachment(1, ""));
  simulator.run_for(3s);
  const auto set_paused = [this](bool is_lost_host_paused) {
    for (SimulatedNode* node : cluster.list_nodes()) {
      cluster.set_paused(*node, node->type != NodeType::kManager &&
                                    (node->name == "host3") == is_lost_host_paused);
    }
  };
  set_paused(false);
  add_filler_keys(4, 1);
  cluster.set_paused(cluster.get_node("host3"), true);
  replace_etcd(make_empty_etcd(), {NodeType::kManager});
  set_paused(true);
  ASSERT_OK(get_status(restore_backup({"host3"})));
  cluster.set_paused(cluster.get_node("host3"), false);
  simulator.run_for(5s);

  const Result<api::ClusterStatus> status = simulator.run_until_ready(cluster.get_status());
  EXPECT_THAT(status->warnings(), Contains(HasSubstr("host3 did not report")));
  EXPECT_THAT(status->problems(), Contains(HasSubstr("host3 is refused")));
}

TEST_F(RestoreFaultTest, RestoreAfterRebootsKeepsTheSocketPaths) {
  api::AttachVolumeRequest request;
  request.set_name("volume0");
  request.set_host("host0");
  const std::string expected_uri = call_manager(&Manager::attach_volume, request)->nbd_uri();
  for (const KeyValueList& contents : {make_empty_etcd(), etcd_snapshot}) {
    replace_etcd(contents, kAllTypes);
    ASSERT_NO_FATAL_FAILURE(expect_complete_restore());
    simulator.run_for(5s);
    EXPECT_EQ(call_manager(&Manager::attach_volume, request)->nbd_uri(), expected_uri);
  }
}

TEST_F(RestoreFaultTest, ReplicaNodesOnTwoBranchesWithoutCommandsProveARestore) {
  crash_nodes(NodeType::kHost);
  simulator.run_for(12s);
  take_backups();
  for (const char* name : {"storage0", "storage1", "storage2", "storage3"}) {
    freeze_replicas(true);
    replace_etcd(etcd_snapshot, {NodeType::kManager});
    cluster.set_paused(cluster.get_node(name), false);
    simulator.run_for(4s);
  }
  freeze_replicas(false);
  start_data_plane();

  ASSERT_NO_FATAL_FAILURE(expect_complete_restore());
  ASSERT_OK(verify_data());
}

TEST_F(RestoreFaultTest, AbandonedNodeThatResumesKeepsAReplicaAgain) {
  cluster.set_paused(cluster.get_node("storage0"), true);
  api::AbandonStorageRequest request;
  request.add_node_names("storage0");
  request.set_accept_data_loss(true);
  ASSERT_OK(get_status(call_manager(&Manager::abandon_storage, request)));
  cluster.set_paused(cluster.get_node("storage0"), false);
  create_spare_volume("created-later");
  simulator.run_for(4s);
  EXPECT_NE(cluster.get_node("storage0").journals[0].find("created-later"), std::string::npos);
}

TEST_F(RestoreFaultTest, HostWhoseJournalFailsConfirmsNoCommand) {
  freeze_replicas(true);
  cluster.get_node("host0").journals[0] = SimulatedJournalFile::kUnwritableContents;
  EXPECT_EQ(change_paid_iops(0, 4321).get_code(), ErrorCode::kTimeout);
}

TEST_F(RestoreFaultTest, RackThatMissedACommandDoesNotUndoItAfterARollback) {
  crash_nodes(NodeType::kHost);
  for (const char* name : {"storage0", "storage3"}) {
    cluster.crash_node(cluster.get_node(name), CrashMode::kProcessKill);
  }
  simulator.run_for(3s);
  take_backups();
  create_spare_volume("first");
  crash_nodes(NodeType::kStorage);
  replace_etcd(etcd_snapshot, {NodeType::kManager});
  cluster.start_node(cluster.get_node("storage0"));
  cluster.start_node(cluster.get_node("storage3"));
  simulator.run_for(3s);
  EXPECT_EQ(create_detached_volume("second", 5s).get_status().get_code(), ErrorCode::kTimeout);
  start_data_plane();

  ASSERT_NO_FATAL_FAILURE(expect_complete_restore());
  ASSERT_OK(get_status(show_volume("first")));
}

TEST_F(RestoreFaultTest, DrainedNodesTakeNoReplicaWithThem) {
  std::vector<std::string> drained_names;
  for (const SimulatedNode* node : cluster.list_nodes(NodeType::kStorage)) {
    drained_names.push_back(node->name);
    cluster.add_node(NodeType::kStorage, node->rack);
  }
  for (const std::string& name : drained_names) {
    api::DrainNodeRequest request;
    request.set_name(name);
    ASSERT_OK(get_status(call_manager(&Manager::drain_node, request)));
    cluster.crash_node(cluster.get_node(name), CrashMode::kPowerLoss);
  }
  replace_etcd(make_empty_etcd(), {});

  const auto response = restore_backup(drained_names);
  ASSERT_OK(get_status(response));
  EXPECT_THAT(response->refused_volumes(), IsEmpty());
}

}  // namespace
}  // namespace twinblk
