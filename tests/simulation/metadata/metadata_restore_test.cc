// I21 and I22: a rolled-back etcd is refused, and a restore loses nothing that a node has seen.

#include <gmock/gmock.h>

#include "manager/store/records.h"
#include "metadata/replica/metadata_replica.h"
#include "support/cluster/image_operator.h"
#include "support/cluster/restore_fixture.h"
#include "support/cluster/simulated_migration.h"

namespace twinblk {
namespace {

namespace api = admin::v1;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// One change that a backup does not know. The last one often follows the nodes' latest sync.
Status make_random_change(RestoreScenario& scenario) {
  RandomSource& random = scenario.simulator.get_random();
  SimulatedCluster& cluster = scenario.cluster;
  const std::vector<SimulatedNode*> hosts = cluster.list_nodes(NodeType::kHost);
  const std::size_t index = random.generate_between(0, scenario.get_volumes().size() - 1);
  const std::uint64_t choice = random.generate_between(0, 5);
  if (choice <= 1) {
    return scenario.change_attachment(index, choice == 0 ? "" : random.choose_element(hosts)->name);
  }
  if (choice == 2) {
    cluster.add_node(NodeType::kStorage, fmt::format("rack{}", random.generate_between(0, 2)));
    scenario.simulator.run_for(random.generate_duration(500ms, 4s));
    return {};
  }
  const std::vector<SimulatedNode*> nodes =
      choice == 3 ? cluster.list_nodes(NodeType::kStorage) : hosts;
  SimulatedNode& node = *random.choose_element(nodes);
  if (random.generate_bool(0.5)) {
    cluster.crash_node(node, CrashMode::kPowerLoss);
  } else {
    cluster.get_fabric().set_isolated(node.name, true);
  }
  scenario.simulator.run_for(random.generate_duration(200ms, 5s));
  cluster.get_fabric().set_isolated(node.name, false);
  cluster.start_node(node);
  scenario.simulator.run_for(choice == 3 ? 0s : 2s);
  return {};
}

// The operator has not noticed the rollback, and attaches a volume.
void try_attachment(RestoreScenario& scenario) {
  VolumeWorkload& volume = *scenario.get_volumes().front();
  std::ignore = scenario.simulator.run_until_ready(volume.change_attachment("host0", 4s));
  scenario.simulator.run_for(4s);
}

Status run_random_restore(std::uint64_t seed) {
  RandomSource random(~seed);
  ScenarioOptions options{.volumes{3, {.size_bytes = 256 * kKiB, .max_think_time = 300ms}}};
  options.cluster.max_shard_count = 2;
  options.cluster.destage_delay = random.generate_bool(0.5) ? 200ms : 3s;
  RestoreScenario scenario(seed, options);
  RETURN_IF_ERROR(scenario.start_volumes());
  scenario.simulator.run_for(1s);
  scenario.take_backups();
  for (std::uint64_t round = random.generate_between(1, 2); round > 0; --round) {
    for (std::uint64_t count = random.generate_between(1, 6); count > 0; --count) {
      RETURN_IF_ERROR(make_random_change(scenario));
    }
    const KeyValueList contents =
        random.generate_bool(0.5) ? scenario.etcd_snapshot : make_empty_etcd();
    if (random.generate_bool(0.4)) {
      scenario.replace_etcd(contents, kAllTypes);
    } else if (random.generate_bool(0.6)) {
      scenario.replace_etcd(contents, {NodeType::kManager});
    } else {
      scenario.replace_etcd(contents, {});
    }
    if (random.generate_bool(0.5)) {
      try_attachment(scenario);
    }
    if (random.generate_bool(0.3)) {
      api::RestoreMetadataRequest request;
      const auto interrupted =
          scenario.cluster.call_manager(&Manager::restore_metadata, request, 9s);
      scenario.simulator.run_for(random.generate_duration(3000ms, 3050ms));
      scenario.crash_nodes(NodeType::kManager);
      scenario.start_nodes(NodeType::kManager);
    }
    const Result<api::RestoreMetadataResponse> response = scenario.restore_backup();
    RETURN_IF_ERROR(response);
    if (response->volume_count() != 3 || !response->refused_volumes().empty()) {
      return make_error(ErrorCode::kRefused, "unexpected result: {} {}",
                        response->ShortDebugString(), scenario.show_volume("volume0")->problem());
    }
    scenario.simulator.run_for(3s);
  }
  return scenario.verify_data();
}

TEST(RandomRestoreTest, OldBackupUnderLoadLosesNoAcknowledgedWrite) {
  expect_seeds_pass(run_random_restore);
}

TEST_F(RestoreTest, RollbackIsDetectedAfterPowerLossAlthoughEtcdHasOvertakenTheLostRevisions) {
  ASSERT_NO_FATAL_FAILURE(roll_back_etcd_and_overtake_lost_revisions());
  start_nodes(NodeType::kStorage);
  start_nodes(NodeType::kHost);
  simulator.run_for(5s);
  expect_rollback_reported();
  EXPECT_EQ(get_volumes()[0]->count_pending_requests(), 0);

  ASSERT_OK(get_status(restore_backup()));
  EXPECT_EQ(show_volume("volume0")->attached_host(), "host2");
  ASSERT_OK(verify_data());
}

TEST_F(RestoreTest, RestoreThatBeginsBeforeAnyWitnessDiscardsWhatEtcdCommittedSinceTheRollback) {
  ASSERT_NO_FATAL_FAILURE(roll_back_etcd_and_overtake_lost_revisions());
  auto restore =
      cluster.call_manager(&Manager::restore_metadata, api::RestoreMetadataRequest(), 30s);
  simulator.run_for(1s);
  start_nodes(NodeType::kStorage);
  start_nodes(NodeType::kHost);

  const Result<api::RestoreMetadataResponse> response = simulator.run_until_ready(restore);
  ASSERT_OK(get_status(response));
  EXPECT_THAT(response->refused_volumes(), IsEmpty());
  EXPECT_EQ(show_volume("volume0")->attached_host(), "host2");
  ASSERT_OK(verify_data());
}

TEST_F(RestoreTest, ManagerRegistersAgainAfterTheRestore) {
  const auto read_incarnation = [&] {
    const KeyValue entry = cluster.get_metadata_server().read_key(make_node_key("manager0"));
    return parse_record<proto::NodeRecord>(entry)->shards(0).incarnation();
  };
  const std::uint64_t previous_incarnation = read_incarnation();
  simulator.run_for(3s);
  crash_nodes(NodeType::kHost);
  crash_nodes(NodeType::kStorage);
  replace_etcd(make_empty_etcd(), {NodeType::kManager});
  simulator.run_for(1s);
  const std::uint64_t incarnation = read_incarnation();
  ASSERT_NE(incarnation, previous_incarnation);
  start_nodes(NodeType::kStorage);
  start_nodes(NodeType::kHost);
  ASSERT_OK(get_status(restore_backup()));
  simulator.run_for(3s);
  EXPECT_NE(read_incarnation(), previous_incarnation);
}

TEST_F(RestoreTest, AttachedVolumesKeepServingWhileTheRollbackIsRefused) {
  ASSERT_OK(change_attachment(0, "host2"));
  replace_etcd(etcd_snapshot, {NodeType::kManager});
  simulator.run_for(3s);
  expect_rollback_reported();
  ASSERT_OK(wait_for_requests(*get_volumes()[0]));
  ASSERT_OK(check_histories());
}

TEST_F(RestoreTest, CreationsAndDeletionsAfterTheBackupSurviveAndIdsAreNotReused) {
  const std::uint64_t deleted_id = create_spare_volume("reused");
  create_spare_volume("deleted");
  take_backups();
  ASSERT_OK(delete_volume("reused"));
  ASSERT_OK(delete_volume("deleted"));
  const std::uint64_t second_id = create_spare_volume("reused");
  simulator.run_for(2s);
  freeze_replicas(true);
  const std::uint64_t lost_id = create_unconfirmed_volume("lost");
  replace_etcd(make_empty_etcd(), kAllTypes);

  ASSERT_OK(get_status(restore_backup()));
  EXPECT_EQ(show_volume("reused")->id(), second_id);
  EXPECT_EQ(show_volume("deleted").get_status().get_code(), ErrorCode::kNotFound);
  EXPECT_GT(create_spare_volume("new"), lost_id);
  const auto record = parse_record<proto::ClusterRecord>(
      cluster.get_metadata_server().read_key(std::string(kClusterKey)));
  EXPECT_TRUE(is_volume_id_allocated(*record, deleted_id));
  EXPECT_FALSE(is_volume_id_allocated(*record, lost_id)) << "its data would be released";
  ASSERT_OK(verify_data());
}

TEST_F(RestoreTest, MoveThatNoReplicaHasSeenIsRebuiltFromTheHosts) {
  simulator.run_for(2s);
  crash_nodes(NodeType::kStorage);
  attach_without_replicas(0, "host2");
  simulator.run_for(1s);
  replace_etcd(make_empty_etcd(), kAllTypes);

  EXPECT_THAT(restore_backup()->refused_volumes(), IsEmpty());
  EXPECT_EQ(show_volume("volume0")->attached_host(), "host2");
  ASSERT_OK(verify_data());
}

TEST_F(RestoreTest, RenameThatNoReplicaHasSeenDeletesNoVolume) {
  const std::uint64_t renamed_id = create_spare_volume("reused");
  const std::uint64_t successor_id = create_spare_volume("successor");
  simulator.run_for(2s);
  crash_nodes(NodeType::kStorage);
  run_with_temporary_replicas([&] {
    api::RenameVolumeRequest rename;
    for (const auto& [name, new_name] : {std::pair("reused", "old"), {"successor", "reused"}}) {
      rename.set_name(name);
      rename.set_new_name(new_name);
      auto call = cluster.call_manager(&Manager::rename_volume, rename, 30s);
      ASSERT_OK(get_status(simulator.run_until_ready(call)));
    }
    api::AttachVolumeRequest attach;
    attach.set_name("reused");
    attach.set_host("host2");
    auto call = cluster.call_manager(&Manager::attach_volume, attach, 30s);
    ASSERT_OK(get_status(simulator.run_until_ready(call)));
  });
  replace_etcd(make_empty_etcd(), kAllTypes);

  EXPECT_THAT(restore_backup()->refused_volumes(), IsEmpty());
  EXPECT_EQ(show_volume("reused")->id(), successor_id);
  EXPECT_EQ(show_volume("successor").get_status().get_code(), ErrorCode::kNotFound);
  ASSERT_OK(get_status(show_volume(fmt::format("reused-{}", renamed_id))));
}

TEST_F(RestoreTest, VolumeWithWritesBeyondItsNewestRecordIsRefusedAndCanBeSalvaged) {
  // These requests do not wait for the paused storage nodes.
  WorkloadOptions& workload = get_volumes()[0]->get_options();
  workload.write_fraction = 1;
  workload.unaligned_fraction = 0;
  simulator.run_for(2s);
  crash_nodes(NodeType::kStorage);
  attach_without_replicas(0, "host2");
  simulator.run_for(1s);
  crash_nodes(NodeType::kHost);
  for (SimulatedNode* host : cluster.list_nodes(NodeType::kHost)) {
    host->journals = {""};
  }
  replace_etcd(make_empty_etcd(), kAllTypes);

  EXPECT_THAT(restore_backup()->refused_volumes(), ElementsAre("volume0"));
  EXPECT_EQ(show_volume("volume0")->state(), "refused");
  const Status attached = change_attachment(0, "host2");
  EXPECT_EQ(attached.get_code(), ErrorCode::kRefused);
  EXPECT_THAT(std::string(attached.get_message()), HasSubstr("twinblk volume salvage volume0"));
  api::SalvageVolumeRequest salvage;
  salvage.set_name("volume0");
  salvage.set_target_name("copy");
  ASSERT_OK(get_status(call_manager(&Manager::salvage_volume, salvage)));
  ASSERT_OK(wait_for_requests(*get_volumes()[1]));
  ASSERT_OK(check_histories());
}

TEST_F(RestoreTest, ReplicaWhoseEvictionIsLostServesNoOutdatedBlock) {
  simulator.run_for(2s);
  std::map<std::string, std::vector<std::string>> old_journals;
  for (const char* name : {"storage1", "storage2", "storage3"}) {
    old_journals[name] = cluster.get_node(name).journals;
  }
  cluster.get_fabric().set_isolated("storage0", true);
  simulator.run_for(8s);
  for (const std::unique_ptr<VolumeWorkload>& volume : get_volumes()) {
    volume->set_enabled(false);
    ASSERT_OK(run_step("destage", volume->destage_volume(kProgressTimeout)));
  }
  for (const auto& [name, journals] : old_journals) {
    cluster.crash_node(cluster.get_node(name), CrashMode::kProcessKill);
    cluster.get_node(name).journals = journals;
  }
  replace_etcd(make_empty_etcd(), {NodeType::kManager});
  cluster.get_fabric().set_isolated("storage0", false);
  start_nodes(NodeType::kStorage);

  EXPECT_THAT(restore_backup()->refused_volumes(), IsEmpty());
  ASSERT_OK(verify_data());
}

TEST_F(RestoreTest, ImageAndCloneFromAfterTheBackupKeepTheirData) {
  ImageOperator images(*this);
  const std::string name = simulator.run_until_ready(images.create_image(*get_volumes()[0], 20s));
  ASSERT_NE(name, "");
  VolumeWorkload* clone = simulator.run_until_ready(images.create_clone(name, {}));
  ASSERT_NE(clone, nullptr);
  ASSERT_OK(run_step("attach", clone->change_attachment("host2", kProgressTimeout)));
  replace_etcd(etcd_snapshot, kAllTypes);

  EXPECT_EQ(restore_backup()->volume_count(), 3);
  simulator.run_for(60s);  // The storage nodes release what appears to be deleted.
  ASSERT_OK(verify_data());
}

TEST_F(RestoreTest, MigrationThatWasPreparedAfterTheBackupCanBeCommitted) {
  {
    SimulatedMigration migration(*get_volumes()[0], "host2");
    ASSERT_OK(run_step("prepare", migration.prepare_destination(kProgressTimeout)));
    replace_etcd(make_empty_etcd(), {NodeType::kManager});
    ASSERT_OK(get_status(restore_backup()));
    // A write on the source would take the volume back after the commit.
    get_volumes()[0]->set_enabled(false);
    simulator.run_for(2s);
    ASSERT_OK(run_step("commit", migration.commit_migration(kProgressTimeout)));
    EXPECT_EQ(show_volume("volume0")->attached_host(), "host2");
    get_volumes()[0]->set_enabled(true);
    ASSERT_OK(run_step("settle", migration.settle_migration(kProgressTimeout)));
  }
  ASSERT_OK(verify_data());
}

TEST_F(RestoreTest, BackupAloneProvesNothing) {
  ASSERT_OK(change_attachment(0, ""));
  simulator.run_for(3s);
  for (SimulatedNode* node : cluster.list_nodes()) {
    cluster.crash_node(*node, CrashMode::kPowerLoss);
    std::ranges::fill(node->journals, "");
  }
  cluster.get_metadata_server().replace_contents(make_empty_etcd());
  start_nodes(NodeType::kManager);
  EXPECT_EQ(restore_backup().get_status().get_code(), ErrorCode::kTimeout);
  start_nodes(NodeType::kStorage);
  start_nodes(NodeType::kHost);
  EXPECT_THAT(restore_backup()->refused_volumes(), ElementsAre("volume0", "volume1"));
}

TEST_F(RestoreTest, WaitsForANodeThatTheBackupDoesNotListUnlessItIsDeclaredLost) {
  SimulatedNode& added = cluster.add_node(NodeType::kHost, "rack0");
  simulator.run_for(3s);
  cluster.crash_node(added, CrashMode::kPowerLoss);
  replace_etcd(make_empty_etcd(), {NodeType::kManager});
  simulator.run_for(1s);

  api::RestoreMetadataRequest request;
  const auto response =
      simulator.run_until_ready(cluster.call_manager(&Manager::restore_metadata, request, 10s));
  EXPECT_THAT(std::string(response.get_status().get_message()), HasSubstr(added.name));
  ASSERT_OK(get_status(restore_backup({added.name})));
  cluster.wipe_node(added);
  cluster.start_node(added);
  ASSERT_OK(verify_data());
}

TEST_F(RestoreTest, DamagedOrForeignBackupChangesNothing) {
  const std::string own_backup = backup;
  backup.back() ^= 1;
  EXPECT_THAT(std::string(restore_backup().get_status().get_message()), HasSubstr("checksum"));
  proto::MetadataSnapshot foreign;
  foreign.set_is_complete(true);
  foreign.mutable_position()->set_cluster_id(2);
  backup.clear();
  append_file_frame(backup, foreign);
  EXPECT_THAT(std::string(restore_backup().get_status().get_message()), HasSubstr("cluster_id"));
  ASSERT_OK(get_status(show_volume("volume0")));

  backup = own_backup;
  EXPECT_EQ(restore_backup()->generation(), 1);
  EXPECT_GT(show_volume("volume0")->epoch(), std::uint64_t{1} << 39);
  ASSERT_OK(verify_data());
}

}  // namespace
}  // namespace twinblk
