// I22 when storage nodes join while a write quorum of the earlier replica nodes is down.

#include "manager/store/records.h"
#include "support/checkers/targets/target_check.h"
#include "support/cluster/restore_fixture.h"

namespace twinblk {
namespace {

class AddedReplicaNodeTest : public RestoreTest {
 protected:
  void replace_replica_nodes(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      cluster.crash_node(cluster.get_node(name), CrashMode::kProcessKill);
    }
    take_backups();
    for (const std::string& name : names) {
      cluster.add_node(NodeType::kStorage, cluster.get_node(name).rack);
    }
    simulator.run_for(3s);
  }

  void remove_node(const std::string& name) {
    admin::v1::RemoveNodeRequest request;
    request.set_name(name);
    request.set_accept_rollback_risk(true);
    request.set_accept_metadata_loss(true);
    ASSERT_OK(get_status(call_manager(&Manager::remove_node, request)));
  }

  void try_creation(const std::string& name) {
    if (create_detached_volume(name, 5s).is_ok()) {
      confirmed_names.push_back(name);
    }
  }

  // Creates the volume "first" with a new node for each stopped one. Then only those run again.
  void create_without(const std::vector<std::string>& names, const KeyValueList& next_etcd) {
    replace_replica_nodes(names);
    try_creation("first");
    run_only(names, next_etcd);
  }

  void run_only(const std::vector<std::string>& names, const KeyValueList& next_etcd) {
    crash_nodes(NodeType::kStorage);
    crash_nodes(NodeType::kHost);
    replace_etcd(next_etcd, {NodeType::kManager});
    for (const std::string& name : names) {
      cluster.start_node(cluster.get_node(name));
    }
    simulator.run_for(3s);
  }

  void expect_confirmed_volumes() {
    for (const std::string& name : confirmed_names) {
      ASSERT_OK(get_status(show_volume(name)));
    }
  }

  std::vector<std::string> confirmed_names;
};

TEST_F(AddedReplicaNodeTest, TheyConfirmNothingThatARestoreWithoutThemUndoes) {
  create_without({"storage0", "storage1", "storage2", "storage3"}, make_empty_etcd());
  ASSERT_OK(get_status(restore_backup({"host0", "host1", "host2", "host3"})));
  expect_confirmed_volumes();
}

TEST_F(AddedReplicaNodeTest, EarlierReplicaNodesConfirmNothingThatARestoreUndoes) {
  create_without({"storage1", "storage2"}, etcd_snapshot);
  try_creation("second");
  start_nodes(NodeType::kStorage);
  start_nodes(NodeType::kHost);
  ASSERT_OK(get_status(restore_backup()));
  EXPECT_FALSE(confirmed_names.empty());
  expect_confirmed_volumes();
}

TEST_F(AddedReplicaNodeTest, TheyCountOnceALostReplicaNodeIsRemoved) {
  replace_replica_nodes({"storage1", "storage2"});
  simulator.run_for(20s);  // A creation needs a root group on the new nodes.
  create_unconfirmed_volume("first");
  remove_node("storage1");
  // Of the first replica nodes, only storage3 remains.
  cluster.crash_node(cluster.get_node("storage0"), CrashMode::kProcessKill);
  ASSERT_OK(get_status(create_detached_volume("second", 5s)));
  replace_etcd(make_empty_etcd(), {NodeType::kManager});
  const auto response = restore_backup({"storage0", "storage2"});
  ASSERT_OK(get_status(response));
  EXPECT_EQ(response->refused_volumes_size(), 0);
  EXPECT_EQ(response->volume_count(), 4);
}

TEST_F(AddedReplicaNodeTest, DrainOfSilentReplicaNodesDoesNotReplaceTheirQuorum) {
  replace_replica_nodes({"storage1", "storage2"});
  for (const char* name : {"storage1", "storage2"}) {
    admin::v1::DrainNodeRequest request;
    request.set_name(name);
    EXPECT_FALSE(call_manager(&Manager::drain_node, request, 2s).is_ok());
  }
  create_unconfirmed_volume("first");
}

// storage4 alone has confirmed its undrain.
class UndrainedReplicaNodeTest : public AddedReplicaNodeTest {
 protected:
  void SetUp() override {
    cluster.add_node(NodeType::kStorage, "rack0");
    simulator.run_for(3s);
    drain.set_name("storage4");
    ASSERT_OK(get_status(call_manager(&Manager::drain_node, drain)));
    replace_replica_nodes({"storage1", "storage2"});
    undrain.set_name("storage4");
    ASSERT_OK(get_status(call_manager(&Manager::undrain_node, undrain, 5s)));
  }

  void roll_back_etcd() {
    run_only({"storage1", "storage2"}, etcd_snapshot);
    create_spare_volume("second");
  }

  bool is_draining_after_restore() {
    std::ranges::for_each(kAllTypes, std::bind_front(&RestoreOperator::start_nodes, this));
    EXPECT_TRUE(restore_backup().is_ok());
    const KeyValue entry = cluster.get_metadata_server().read_key(make_node_key("storage4"));
    return parse_record<proto::NodeRecord>(entry)->is_draining();
  }

  admin::v1::DrainNodeRequest drain;
  admin::v1::UndrainNodeRequest undrain;
};

TEST_F(UndrainedReplicaNodeTest, UndrainOutlastsARollback) {
  roll_back_etcd();
  EXPECT_FALSE(is_draining_after_restore());
}

TEST_F(UndrainedReplicaNodeTest, DrainAfterTheRollbackRemains) {
  roll_back_etcd();
  ASSERT_OK(get_status(call_manager(&Manager::drain_node, drain)));
  EXPECT_TRUE(is_draining_after_restore());
}

TEST_F(UndrainedReplicaNodeTest, RepeatedUndrainSucceeds) {
  ASSERT_OK(get_status(call_manager(&Manager::undrain_node, undrain, 5s)));
}

// A restore does not wait for a removed node.
TEST_F(AddedReplicaNodeTest, RemovedNodeDoesNotConfirmItsRepeatedUndrain) {
  cluster.add_node(NodeType::kStorage, "rack0");
  simulator.run_for(3s);
  remove_node("storage4");
  replace_replica_nodes({"storage1", "storage2"});
  admin::v1::UndrainNodeRequest undrain;
  undrain.set_name("storage4");
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(call_manager(&Manager::undrain_node, undrain, 5s).get_status().get_code(),
              ErrorCode::kTimeout);
  }
}

TEST_F(AddedReplicaNodeTest, NodesThatReturnForALiftCountWithoutTheOnlyReplicaNodeOfTheRefusal) {
  crash_nodes(NodeType::kStorage);
  replace_etcd(make_empty_etcd(), {});
  cluster.start_node(cluster.get_node("storage0"));
  ASSERT_EQ(restore_backup({"storage1", "storage2", "storage3"})->refused_volumes_size(), 2);
  simulator.run_for(3s);
  start_nodes(NodeType::kStorage);
  cluster.crash_node(cluster.get_node("storage0"), CrashMode::kProcessKill);
  ASSERT_EQ(restore_backup({"storage0"})->refused_volumes_size(), 0);
  ASSERT_OK(get_status(create_detached_volume("created", 5s)));
}

TEST_F(AddedReplicaNodeTest, DrainWaitsWhileCommandsDependOnTheNode) {
  create_spare_volume("deleted");
  for (const char* rack : {"rack1", "rack2", "rack0"}) {
    cluster.add_node(NodeType::kStorage, rack);
  }
  for (const char* name : {"storage4", "storage5", "storage6"}) {
    simulator.run_for(5s);
    cluster.crash_node(cluster.get_node(name), CrashMode::kProcessKill);
  }
  admin::v1::DrainNodeRequest drain;
  drain.set_name("storage0");
  Manager& manager = cluster.get_manager(cluster.get_node("manager0"));
  const Status status = get_status(simulator.run_until_ready(manager.drain_node(drain, 30s)));
  EXPECT_THAT(std::string(status.get_message()), testing::HasSubstr("depend on its replica"));
  admin::v1::RemoveNodeRequest removal;
  removal.set_name("storage0");
  EXPECT_EQ(call_manager(&Manager::remove_node, removal, 5s).get_status().get_code(),
            ErrorCode::kTimeout);
  cluster.start_node(cluster.get_node("storage4"));
  // The groups that the two silent nodes share still delay the drain.
  EXPECT_THAT(
      std::string(call_manager(&Manager::drain_node, drain, 10s).get_status().get_message()),
      testing::Not(testing::HasSubstr("depend on its replica")));
  cluster.crash_node(cluster.get_node("storage0"), CrashMode::kProcessKill);
  admin::v1::DeleteVolumeRequest deletion;
  deletion.set_name("deleted");
  ASSERT_OK(get_status(call_manager(&Manager::delete_volume, deletion, 5s)));
  start_nodes(NodeType::kStorage);
  ASSERT_OK(get_status(call_manager(&Manager::drain_node, drain)));
}

TEST_F(AddedReplicaNodeTest, RemovalWithoutAcceptedMetadataLossCreatesNoSecondQuorum) {
  replace_replica_nodes({"storage1", "storage2"});
  admin::v1::RemoveNodeRequest removal;
  removal.set_name("storage1");
  removal.set_accept_rollback_risk(true);
  EXPECT_THAT(std::string(call_manager(&Manager::remove_node, removal).get_status().get_message()),
              testing::HasSubstr("--accept-metadata-loss"));
  try_creation("first");
  run_only({"storage1", "storage2"}, etcd_snapshot);
  try_creation("second");
  EXPECT_THAT(confirmed_names, testing::ElementsAre("second"));
  start_nodes(NodeType::kStorage);
  start_nodes(NodeType::kHost);
  ASSERT_OK(get_status(restore_backup()));
  expect_confirmed_volumes();
}

TEST_F(AddedReplicaNodeTest, ManagerThatStoredARemovalDetectsItsRollback) {
  crash_nodes(NodeType::kManager);
  for (SimulatedNode* manager : cluster.list_nodes(NodeType::kManager)) {
    manager->revocations = std::make_shared<RevocationStore>();
  }
  start_nodes(NodeType::kManager);
  simulator.run_for(3s);
  replace_replica_nodes({"storage1", "storage2"});
  remove_node("storage1");
  try_creation("first");
  run_only({"storage1", "storage2"}, etcd_snapshot);
  expect_rollback_reported();
  try_creation("second");
  EXPECT_THAT(confirmed_names, testing::ElementsAre("first"));
  start_nodes(NodeType::kStorage);
  start_nodes(NodeType::kHost);
  EXPECT_THAT(restore_backup()->refused_volumes(), testing::IsEmpty());
  crash_nodes(NodeType::kManager);
  start_nodes(NodeType::kManager);
  simulator.run_for(3s);
  expect_confirmed_volumes();
}

// The managers lose their state directories too.
TEST_F(AddedReplicaNodeTest, NodeRemovedWithAcceptedLossConfirmsNothingOnARolledBackEtcd) {
  replace_replica_nodes({"storage1", "storage2"});
  remove_node("storage1");
  try_creation("first");
  run_only({"storage1", "storage2"}, etcd_snapshot);
  try_creation("second");
  expect_at_most("confirming_history_count", static_cast<double>(confirmed_names.size()), 1,
                 ExpectedFailure{.regression_limit = 2});
  // The rollback is detected once a node of the first history returns.
  start_nodes(NodeType::kStorage);
  simulator.run_for(5s);
  EXPECT_TRUE(simulator.run_until_ready(cluster.get_status())->is_restore_needed());
}

TEST_F(AddedReplicaNodeTest, LostNodeNeedsAcceptedMetadataLoss) {
  admin::v1::RestoreMetadataRequest request;
  request.add_lost_nodes("storage1");
  const Status status = call_manager(&Manager::restore_metadata, request).get_status();
  EXPECT_EQ(status.get_code(), ErrorCode::kFailedPrecondition);
  EXPECT_THAT(std::string(status.get_message()), testing::HasSubstr("--accept-metadata-loss"));
  ASSERT_OK(get_status(show_volume("volume0")));
}

TEST(FirstReplicaNodeTest, NoCommandIsConfirmedBeforeItRegisters) {
  configure_log();
  RestoreScenario scenario(1, {});
  scenario.crash_nodes(NodeType::kStorage);
  EXPECT_EQ(scenario.create_detached_volume("first", 8s).get_status().get_code(),
            ErrorCode::kTimeout);
  scenario.start_nodes(NodeType::kStorage);
  ASSERT_OK(get_status(scenario.create_detached_volume("first")));
}

}  // namespace
}  // namespace twinblk
