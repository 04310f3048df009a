// A drain and the health count everything that depends on a node, and no unreadable record is
// absent.

#include <gmock/gmock.h>

#include "metadata/lease/witness_host.h"
#include "metadata/record_keys.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

using testing::HasSubstr;

class DrainDependentsTest : public ScriptedFixture {
 protected:
  static constexpr const char* kSnapshotName = "volume0@daily";

  template <typename Request, typename Response>
  Status run_node_command(SimulatedCluster::AdminMethod<Request, Response> method,
                          const SimulatedNode& node, Duration timeout = 20s) {
    Request request;
    request.set_name(node.name);
    return run_operation(cluster->call_manager(method, request, timeout)).get_status();
  }

  Status attach_snapshot(const SimulatedNode& host) {
    admin::v1::AttachSnapshotRequest request;
    request.set_name(kSnapshotName);
    request.set_host(host.name);
    return run_operation(cluster->call_manager(&Manager::attach_snapshot, request, 20s))
        .get_status();
  }

  SimulatedNode& start_with_attached_snapshot() {
    options.host_count = 6;
    start_cluster();
    EXPECT_TRUE(write_block(*owner, 0, 1).is_ok());
    admin::v1::CreateSnapshotsRequest request;
    request.add_names(kSnapshotName);
    EXPECT_TRUE(
        run_operation(cluster->call_manager(&Manager::create_snapshots, request, 20s)).is_ok());
    SimulatedNode& host = find_spare_host();
    EXPECT_TRUE(attach_snapshot(host).is_ok());
    return host;
  }

  // The counts of the former owner are then only in its memory.
  void read_and_move_volume() {
    start_cluster();
    ASSERT_EQ(read_block(*owner, 0), 0);
    ASSERT_OK(run_operation(attach_volume(*mirror)));
  }

  void store_value(const KeyValue& entry) {
    ASSERT_TRUE(
        cluster->get_metadata_server().commit({.mutations = {{entry.key, entry.value}}}).is_ok());
  }
};

TEST_F(DrainDependentsTest, AttachedSnapshotBlocksTheDrainAndTheRemovalOfItsHost) {
  const SimulatedNode& host = start_with_attached_snapshot();
  EXPECT_THAT(run_node_command(&Manager::remove_node, host).get_message(),
              HasSubstr(kSnapshotName));
  const Status status = run_node_command(&Manager::drain_node, host);
  EXPECT_EQ(status.get_code(), ErrorCode::kFailedPrecondition);
  EXPECT_THAT(status.get_message(), HasSubstr(kSnapshotName));
  admin::v1::DetachSnapshotRequest request;
  request.set_name(kSnapshotName);
  request.set_host(host.name);
  ASSERT_OK(
      get_status(run_operation(cluster->call_manager(&Manager::detach_snapshot, request, 20s))));
  ASSERT_OK(run_node_command(&Manager::drain_node, host));
  EXPECT_THAT(attach_snapshot(host).get_message(), HasSubstr("is draining"));
}

TEST_F(DrainDependentsTest, StagingVolumeIsDetachedByADrainAndCannotMigrate) {
  options.host_count = 4;
  start_cluster();
  admin::v1::CreateVolumeRequest creation;
  creation.set_name("incomplete-" + std::string(32, '0'));
  creation.set_size_bytes(kMiB);
  creation.set_paid_iops(100);
  const auto volume = run_operation(cluster->call_manager(&Manager::create_volume, creation, 20s));
  admin::v1::OpenTransferRequest transfer;
  transfer.set_name(creation.name());
  transfer.set_id(volume->id());
  transfer.set_host("host3");
  ASSERT_TRUE(run_operation(cluster->call_manager(&Manager::open_transfer, transfer, 20s)).is_ok());

  admin::v1::MigrateVolumeRequest migration;
  migration.set_name(creation.name());
  migration.set_host("host2");
  EXPECT_EQ(run_operation(cluster->call_manager(&Manager::migrate_volume, migration, 20s))
                .get_status()
                .get_code(),
            ErrorCode::kFailedPrecondition);
  ASSERT_OK(run_node_command(&Manager::drain_node, cluster->get_node("host3")));
  transfer.clear_host();
  EXPECT_NE(run_operation(cluster->call_manager(&Manager::open_transfer, transfer, 20s))->host(),
            "host3");
}

TEST_F(DrainDependentsTest, RecoveryFromTwoCrashesDoesNotWaitForADrainedWitness) {
  options.host_count = 3;
  start_cluster();
  SimulatedNode& witness = cluster->get_node(get_witness_host(read_record().fragments(0)));
  ASSERT_OK(write_block(*owner, 0, 1));
  ASSERT_OK(run_node_command(&Manager::drain_node, witness));
  for (SimulatedNode* host : {&witness, owner, mirror}) {
    cluster->crash_node(*host, CrashMode::kPowerLoss);
  }
  cluster->start_node(*owner);
  cluster->start_node(*mirror);
  EXPECT_EQ(read_block(*owner, 0), 1);
}

TEST_F(DrainDependentsTest, EvidenceOfAWitnessOutlastsItsDrainWhileBothCopiesAreDown) {
  options.host_count = 3;
  start_cluster();
  SimulatedNode& witness = cluster->get_node(get_witness_host(read_record().fragments(0)));
  ASSERT_OK(write_block(*owner, 0, 1));
  const std::array snapshots = {owner->devices.front()->take_snapshot(),
                                mirror->devices.front()->take_snapshot()};
  ASSERT_OK(write_block(*owner, 0, 2));
  simulator->run_for(1ms);
  cluster->crash_node(*owner, CrashMode::kPowerLoss);
  cluster->crash_node(*mirror, CrashMode::kPowerLoss);
  ASSERT_OK(run_node_command(&Manager::drain_node, witness));
  cluster->wipe_node(witness);
  owner->devices.front()->restore_snapshot(snapshots[0]);
  mirror->devices.front()->restore_snapshot(snapshots[1]);
  cluster->start_node(*owner);
  cluster->start_node(*mirror);
  ASSERT_TRUE(simulator->run_until([&] { return !read_record().refusal().empty(); }, kTimeout));
  EXPECT_THAT(read_record().refusal(), HasSubstr("committed_sequence=2"));
}

TEST_F(DrainDependentsTest, DrainWaitsForTheUsageOfAVolumeThatHasMoved) {
  ASSERT_NO_FATAL_FAILURE(read_and_move_volume());
  ASSERT_OK(run_node_command(&Manager::drain_node, *owner));
  EXPECT_EQ(read_record().usage().read_bytes(), kBlockSize);
}

TEST_F(DrainDependentsTest, PlannedStopStoresTheUsageOfAVolumeThatHasMoved) {
  ASSERT_NO_FATAL_FAILURE(read_and_move_volume());
  simulator->run_until_ready(cluster->stop_host(*owner, /*is_announced=*/true));
  EXPECT_EQ(read_record().usage().read_bytes(), kBlockSize);
}

TEST_F(DrainDependentsTest, UnparsableRecordsAreCriticalAndEndNoExport) {
  const SimulatedNode& host = start_with_attached_snapshot();
  for (const char* prefix : {"snapshot_exports/", "snapshots/", "keepers", "placement/groups/",
                             "placement/drives/", "placement/header", "volumes/"}) {
    const KeyValue entry = cluster->get_metadata_server().read_prefix(prefix).entries.at(0);
    store_value({entry.key, "\xff\xff\xff"});
    simulator->run_for(5s);
    const Result<admin::v1::ClusterStatus> status = run_operation(cluster->get_status());
    EXPECT_EQ(status->health(), "critical") << entry.key;
    EXPECT_THAT(status->problems(), testing::Contains(HasSubstr(entry.key)));
    EXPECT_NE(guests[host.name], nullptr) << entry.key;
    store_value(entry);
  }
  ASSERT_OK(wait_for_full_health());
}

TEST_F(DrainDependentsTest, UnparsableVolumeRecordBlocksTheDrainOfItsHost) {
  start_cluster();
  store_value({make_volume_key(read_record().id()), "\xff\xff\xff"});
  EXPECT_THAT(run_node_command(&Manager::drain_node, *owner).get_message(),
              HasSubstr("unreadable"));
}

// The manager's table is from before the node had a group.
TEST_F(DrainDependentsTest, ManagerThatResumesDoesNotCallAStorageNodeEmpty) {
  options.storage_count = 10;
  start_cluster();
  SimulatedNode& manager = *cluster->list_nodes(NodeType::kManager).front();
  cluster->set_metadata_reachable(manager, false);
  SimulatedNode& node = cluster->add_node(NodeType::kStorage, "rack0");
  simulator->run_for(60s);
  admin::v1::DrainNodeRequest request;
  request.set_name(node.name);
  request.set_mode(admin::v1::DrainNodeRequest::START);
  // Its groups then cannot move.
  for (SimulatedNode* server : cluster->list_nodes(NodeType::kStorage)) {
    cluster->set_paused(*server, true);
  }
  const Future<Result<admin::v1::Node>> other_call =
      cluster->get_manager(*cluster->list_nodes(NodeType::kManager).back()).drain_node(request, 1s);
  simulator->run_for(100ms);
  for (SimulatedNode* server : cluster->list_nodes(NodeType::kStorage)) {
    cluster->set_paused(*server, server == &node);
  }
  cluster->set_metadata_reachable(manager, true);
  const Result<admin::v1::Node> drained =
      run_operation(cluster->get_manager(manager).drain_node(request, 20s));
  ASSERT_OK(drained.get_status());
  EXPECT_GT(drained->drain().placement_group_count(), 0);
}

}  // namespace
}  // namespace twinblk
