// I22 when only nodes that joined on a discarded branch have the latest writes.

#include "support/cluster/restore_fixture.h"

namespace twinblk {
namespace {

class AddedNodeRestoreTest : public RestoreTest {
 protected:
  void stop_nodes(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      cluster.crash_node(cluster.get_node(name), CrashMode::kProcessKill);
    }
  }

  void start_named_nodes(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      cluster.start_node(cluster.get_node(name));
    }
  }

  // storage1 to storage3 follow the rolled-back etcd.
  void roll_back_etcd() {
    crash_nodes(NodeType::kHost);
    crash_nodes(NodeType::kStorage);
    replace_etcd(etcd_snapshot, {NodeType::kManager});
    start_named_nodes({"storage1", "storage2", "storage3"});
    simulator.run_for(3s);
    create_spare_volume("created");
    start_named_nodes({"host0", "host1", "host2", "host3"});
    cluster.permit_data_errors();
  }

  void write_to_added_storage_nodes() {
    stop_nodes({"storage3"});
    simulator.run_for(30s);  // storage0 then has every group.
    stop_nodes({"storage1", "storage2"});
    take_backups();
    cluster.add_node(NodeType::kStorage, "rack1");
    cluster.add_node(NodeType::kStorage, "rack2");
    simulator.run_for(30s);
    stop_nodes({"storage0"});
    simulator.run_for(20s);
    roll_back_etcd();
  }

  void write_to_added_hosts() {
    ASSERT_OK(change_attachment(0, ""));
    ASSERT_OK(change_attachment(1, ""));
    simulator.run_for(30s);
    stop_nodes({"host0", "host1", "host2", "host3", "storage1", "storage2", "storage3"});
    take_backups();
    cluster.add_node(NodeType::kHost, "rack0");
    cluster.add_node(NodeType::kHost, "rack1");
    simulator.run_for(3s);
    attach_without_replicas(0, "host4");
    simulator.run_for(20s);
    roll_back_etcd();
    start_named_nodes({"storage0"});
  }

  // The short last call of a series may end before its manager has the reports, so a long one
  // follows.
  void expect_restore_to_wait(const std::string& message,
                              const std::vector<std::string>& lost_nodes = {}) {
    ASSERT_FALSE(restore_backup(lost_nodes).is_ok());
    admin::v1::RestoreMetadataRequest request;
    request.set_contents(backup);
    request.mutable_lost_nodes()->Add(lost_nodes.begin(), lost_nodes.end());
    request.set_accept_metadata_loss(true);
    auto restore = cluster.call_manager(&Manager::restore_metadata, request, 60s);
    EXPECT_THAT(std::string(simulator.run_until_ready(restore).get_status().get_message()),
                testing::HasSubstr(message));
  }

  void expect_current_data(std::vector<std::string> lost_nodes = {}) {
    start_named_nodes({"storage4", "storage5"});
    ASSERT_EQ(restore_backup(std::move(lost_nodes))->refused_volumes_size(), 0);
    read_surviving_data();
    ASSERT_OK(check_histories());
  }

  void expect_every_volume_refused() {
    EXPECT_EQ(restore_backup()->refused_volumes_size(), 3);
    read_surviving_data();
    ASSERT_OK(check_histories());
  }
};

TEST_F(AddedNodeRestoreTest, WaitsForStorageNodesThatAReplicaLists) {
  write_to_added_storage_nodes();
  start_named_nodes({"storage0"});
  expect_restore_to_wait("including storage4, storage5");
  expect_current_data();
}

TEST_F(AddedNodeRestoreTest, WaitsForStorageNodesThatNoSourceLists) {
  write_to_added_storage_nodes();
  expect_restore_to_wait("2 node(s) that joined", {"storage0"});
  expect_current_data({"storage0"});
}

TEST_F(AddedNodeRestoreTest, RefusesTheVolumesIfTheStorageNodesAreEmpty) {
  write_to_added_storage_nodes();
  cluster.wipe_node(cluster.get_node("storage4"));
  cluster.wipe_node(cluster.get_node("storage5"));
  start_nodes(NodeType::kStorage);
  expect_every_volume_refused();
}

TEST_F(AddedNodeRestoreTest, RefusesTheVolumesIfTheEmptyStorageNodesJoinTheRestoredBranch) {
  write_to_added_storage_nodes();
  stop_nodes({"host0", "host1", "host2", "host3"});
  cluster.wipe_node(cluster.get_node("storage4"));
  cluster.wipe_node(cluster.get_node("storage5"));
  start_named_nodes({"storage4", "storage5"});
  simulator.run_for(3s);
  start_nodes(NodeType::kStorage);
  start_nodes(NodeType::kHost);
  expect_every_volume_refused();
}

TEST_F(AddedNodeRestoreTest, WaitsForHostsAndRefusesTheirVolumeIfTheyAreLost) {
  write_to_added_hosts();
  expect_restore_to_wait("including host4, host5");
  EXPECT_THAT(restore_backup({"host4", "host5"})->refused_volumes(),
              testing::ElementsAre("volume0"));
}

TEST_F(AddedNodeRestoreTest, NodeOfTheRestoredBranchHidesNoMissingNode) {
  stop_nodes({"storage1", "storage2", "storage3"});
  take_backups();
  cluster.add_node(NodeType::kHost, "rack0");
  simulator.run_for(3s);
  crash_nodes(NodeType::kHost);
  crash_nodes(NodeType::kStorage);
  replace_etcd(etcd_snapshot, {NodeType::kManager});
  start_named_nodes({"storage1", "storage2", "storage3"});
  cluster.add_node(NodeType::kHost, "rack1");
  simulator.run_for(3s);
  create_spare_volume("created");
  start_named_nodes({"host0", "host1", "host2", "host3"});
  expect_restore_to_wait("1 node(s) that joined", {"storage0"});
}

TEST_F(AddedNodeRestoreTest, FragmentFromBeforeTheBranchRefusesNoMovedVolume) {
  const std::vector<std::string> names{"host0", show_volume("volume0")->mirror_host()};
  ASSERT_FALSE(names[1].empty());
  ASSERT_OK(change_attachment(0, ""));
  ASSERT_OK(change_attachment(1, ""));
  simulator.run_for(30s);
  crash_nodes(NodeType::kHost);
  crash_nodes(NodeType::kStorage);
  replace_etcd(etcd_snapshot, {NodeType::kManager});
  ASSERT_FALSE(change_paid_iops(0, 1234).is_ok());
  start_nodes(NodeType::kStorage);
  start_nodes(NodeType::kHost);
  stop_nodes(names);
  EXPECT_EQ(restore_backup(names)->refused_volumes_size(), 0);
}

TEST_F(AddedNodeRestoreTest, LaterEpochOfTheRestoredBranchHidesNoLostLog) {
  ASSERT_OK(change_attachment(0, ""));
  ASSERT_OK(change_attachment(1, ""));
  simulator.run_for(30s);
  stop_nodes({"host0", "host1", "storage1", "storage2", "storage3"});
  take_backups();
  // A write while the storage nodes run could reach the root, which would then refuse host0.
  get_volumes()[0]->set_enabled(false);
  attach_without_replicas(0, "host2");
  get_volumes()[0]->set_enabled(true);
  simulator.run_for(20s);
  crash_nodes(NodeType::kHost);
  crash_nodes(NodeType::kStorage);
  replace_etcd(etcd_snapshot, {NodeType::kManager});
  start_named_nodes({"host0", "host1", "storage1", "storage2", "storage3"});
  cluster.permit_data_errors();
  for (const char* host : {"host0", "", "host1", ""}) {
    simulator.run_for(10s);
    ASSERT_OK(change_attachment(0, host));
  }
  start_named_nodes({"storage0"});  // Its replica has the fragment on host2 and host3.
  const auto response = restore_backup({"host2", "host3"});
  ASSERT_OK(response.get_status());
  EXPECT_THAT(response->refused_volumes(), testing::Contains("volume0"));
}

}  // namespace
}  // namespace twinblk
