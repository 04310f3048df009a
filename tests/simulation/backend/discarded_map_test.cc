// I22 when the branch that a restore discards has moved data to another storage node.

#include "support/cluster/restore_fixture.h"

namespace twinblk {
namespace {

// storage0 and storage4 get the latest writes, and the other replica nodes then follow a
// rolled-back etcd.
class DiscardedMapRestoreTest : public RestoreTest {
 protected:
  void write_on_discarded_branch(Duration write_duration = 20s, Duration trim_duration = 15s) {
    const std::vector<std::string> outdated_names{"storage1", "storage2", "storage3"};
    cluster.crash_node(cluster.get_node("storage3"), CrashMode::kProcessKill);
    simulator.run_for(30s);  // storage0 then has every group.
    for (const std::string& name : outdated_names) {
      cluster.crash_node(cluster.get_node(name), CrashMode::kProcessKill);
    }
    take_backups();
    cluster.add_node(NodeType::kStorage, "rack1");
    simulator.run_for(write_duration);
    for (const std::unique_ptr<VolumeWorkload>& volume : get_volumes()) {
      volume->set_enabled(false);
    }
    simulator.run_for(trim_duration);  // The hosts destage and trim.
    crash_nodes(NodeType::kHost);
    crash_nodes(NodeType::kStorage);
    replace_etcd(etcd_snapshot, {NodeType::kManager});
    for (const std::string& name : outdated_names) {
      cluster.start_node(cluster.get_node(name));
    }
    simulator.run_for(3s);
    create_spare_volume("created");
    start_nodes(NodeType::kHost);
    cluster.permit_data_errors();
  }

  void expect_lift_with_current_data() {
    start_nodes(NodeType::kStorage);
    ASSERT_OK(get_status(restore_backup()));
    simulator.run_for(20s);
    EXPECT_EQ(restore_backup()->refused_volumes_size(), 0);
    read_surviving_data();
    ASSERT_OK(check_histories());
  }

  void expect_current_data() {
    for (std::size_t index = 0; index < get_volumes().size(); ++index) {
      ASSERT_OK(change_attachment(index, "host3"));
      ASSERT_OK(run_step("read", get_volumes()[index]->find_attached_guest()->read_whole_volume()));
    }
    ASSERT_OK(check_histories());
  }

  // The node fails before any replica has merged its data, and returns later.
  void expect_reads_to_wait_for(const std::string& name) {
    cluster.crash_node(cluster.get_node(name), CrashMode::kProcessKill);
    simulator.run_for(10s);
    read_surviving_data();
    for (const std::unique_ptr<VolumeWorkload>& volume : get_volumes()) {
      ASSERT_OK(volume->get_history().check_history());
    }
    cluster.start_node(cluster.get_node(name));
    // An attach that timed out without the root may still commit.
    simulator.run_for(20s);
    expect_current_data();
  }
};

TEST_F(DiscardedMapRestoreTest, WritesAreFoundWithoutOneOfTheirNodes) {
  write_on_discarded_branch();
  cluster.start_node(cluster.get_node("storage4"));
  ASSERT_EQ(restore_backup({"storage0"})->refused_volumes_size(), 0);
  expect_current_data();
}

TEST_F(DiscardedMapRestoreTest, VolumesAreRefusedUntilTheirNodesReturn) {
  write_on_discarded_branch();
  EXPECT_EQ(restore_backup({"storage0", "storage4"})->refused_volumes_size(), 3);
  expect_lift_with_current_data();
}

TEST_F(DiscardedMapRestoreTest, ReadsWaitForAHolderThatFailsAfterItsReport) {
  write_on_discarded_branch();
  cluster.start_node(cluster.get_node("storage4"));
  ASSERT_EQ(restore_backup({"storage0"})->refused_volumes_size(), 0);
  expect_reads_to_wait_for("storage4");
}

TEST_F(DiscardedMapRestoreTest, ReadsWaitForOneHolderIfAnUnlistedOneIsLost) {
  write_on_discarded_branch();
  cluster.start_node(cluster.get_node("storage0"));
  ASSERT_EQ(restore_backup({"storage4"})->refused_volumes_size(), 0);
  expect_reads_to_wait_for("storage0");
}

TEST_F(DiscardedMapRestoreTest, ReadsWaitForOneHolderIfAnotherHasAnEmptyDevice) {
  write_on_discarded_branch();
  cluster.get_node("storage0").devices[0]->wipe_contents();
  start_nodes(NodeType::kStorage);
  ASSERT_EQ(restore_backup()->refused_volumes_size(), 0);
  expect_reads_to_wait_for("storage4");
}

TEST_F(DiscardedMapRestoreTest, ReadsWaitForOneHolderIfAnotherIsRemovedAfterItsReport) {
  write_on_discarded_branch();
  start_nodes(NodeType::kStorage);
  ASSERT_EQ(restore_backup()->refused_volumes_size(), 0);
  cluster.crash_node(cluster.get_node("storage0"), CrashMode::kProcessKill);
  admin::v1::RemoveNodeRequest request;
  request.set_name("storage0");
  const auto removal = cluster.call_manager(&Manager::remove_node, request, kProgressTimeout);
  expect_reads_to_wait_for("storage4");
}

TEST_F(DiscardedMapRestoreTest, MapChangeOfTheLastSecondsIsNoticed) {
  write_on_discarded_branch(1s, 1900ms);
  EXPECT_EQ(restore_backup({"storage0", "storage4"})->refused_volumes_size(), 3);
  expect_lift_with_current_data();
}

}  // namespace
}  // namespace twinblk
