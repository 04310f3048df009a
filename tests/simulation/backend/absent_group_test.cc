// I7, I9: storage devices that are absent during a log's recovery may return with newer data.

#include "metadata/lease/lease_transitions.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class AbsentGroupTest : public ScriptedFixture {
 protected:
  using Snapshots = std::map<std::string, SimulatedDevice::Snapshot>;

  void SetUp() override {
    options.host_count = 2;
    options.storage_count = 3;
    options.destage_delay = 200ms;
    start_cluster();
  }

  Snapshots take_snapshots(NodeType type) {
    Snapshots snapshots;
    for (const SimulatedNode* node : cluster->list_nodes(type)) {
      snapshots[node->name] = node->devices.front()->take_snapshot();
    }
    return snapshots;
  }

  // A node without a snapshot gets an empty device.
  void restart_nodes(NodeType type, Snapshots snapshots = {}) {
    for (SimulatedNode* node : cluster->list_nodes(type)) {
      cluster->crash_node(*node, CrashMode::kProcessKill);
      for (const auto& device : node->devices) {
        device->restore_snapshot(snapshots[node->name]);
      }
      cluster->start_node(*node);
    }
  }
};

TEST_F(AbsentGroupTest, RollbackOfBothLogsIsNotServed) {
  ASSERT_OK(write_block(*owner, 0, 1));
  const Snapshots old_logs = take_snapshots(NodeType::kHost);
  ASSERT_OK(write_block(*owner, 0, 2));
  simulator->run_for(1s);
  const Snapshots stores = take_snapshots(NodeType::kStorage);
  restart_nodes(NodeType::kManager);
  restart_nodes(NodeType::kStorage);
  restart_nodes(NodeType::kHost, old_logs);
  Future<Result<int>> read = get_guest(*owner).read_block(0);
  simulator->run_for(20s);
  restart_nodes(NodeType::kStorage, stores);
  EXPECT_EQ(run_operation(std::move(read)).get_status().get_code(), ErrorCode::kRefused);
  simulator->run_for(5s);
  EXPECT_EQ(read_backend_block(0), 2);
}

TEST_F(AbsentGroupTest, AcceptedLossEndsWaitOfRecovery) {
  ASSERT_OK(write_block(*owner, 0, 1));
  restart_nodes(NodeType::kStorage);
  restart_nodes(NodeType::kHost, take_snapshots(NodeType::kHost));
  simulator->run_for(20s);
  admin::v1::AbandonStorageRequest request;
  request.set_accept_data_loss(true);
  for (const SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
    request.add_node_names(node->name);
  }
  ASSERT_OK(get_status(run_operation(
      cluster->call_manager_with_retries(&Manager::abandon_storage, request, kTimeout))));
  // The volume's root is lost with the drives.
  EXPECT_EQ(run_operation(get_guest(*owner).read_block(0)).get_status().get_code(),
            ErrorCode::kRefused);
}

// The mirror destages its tail to two replicas, and the third one returns first.
TEST_F(AbsentGroupTest, BlockOfDroppedTailKeepsItsContentsWhenDevicesReturn) {
  set_device_latency(*owner, 1h);
  const Future<Status> tail_write = get_guest(*owner).write_blocks({0, 1}, 2);
  simulator->run_for(5ms);
  set_device_latency(*owner, 100us);
  const std::string first_name = cluster->list_nodes(NodeType::kStorage).front()->name;
  cluster->get_fabric().set_partitioned(mirror->name, first_name, true);
  cluster->set_paused(*owner, true);
  ASSERT_OK(run_operation(detach_volume()));
  simulator->run_for(300ms);
  cluster->wipe_node(*mirror);
  Snapshots stores = take_snapshots(NodeType::kStorage);
  restart_nodes(NodeType::kStorage);
  cluster->get_fabric().heal_partitions();
  cluster->set_paused(*owner, false);
  cluster->start_node(*mirror);
  const Future<Status> first_attach = attach_volume(*owner);
  simulator->run_for(10s);

  restart_nodes(NodeType::kStorage, {{first_name, stores[first_name]}});
  simulator->run_for(10s);
  ASSERT_OK(run_operation(attach_volume(*owner)));
  const int value = read_block(*owner, 0);
  stores[first_name] = take_snapshots(NodeType::kStorage)[first_name];
  restart_nodes(NodeType::kStorage, stores);
  simulator->run_for(10s);
  EXPECT_EQ(read_backend_block(0), value);
}

}  // namespace
}  // namespace twinblk
