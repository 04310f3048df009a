// The roles of a third host: it stands in for a failed device, and knows how far a log is
// committed.

#include <gmock/gmock.h>

#include "metadata/lease/witness_host.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class ThirdHostTest : public ScriptedFixture {
 protected:
  std::string read_witness() { return get_witness_host(*read_record().fragments().rbegin()); }

  void fail_owner_device() {
    owner->devices.front()->get_options().write_error_probability = 1;
    ASSERT_OK(write_block(*owner, 0, 1));
  }
};

TEST_F(ThirdHostTest, HostOfTheOwnersRackReplacesItsFailedDeviceInTwoRacks) {
  options.rack_count = 2;
  options.storage_rack_count = 3;
  start_cluster();
  ASSERT_NO_FATAL_FAILURE(fail_owner_device());
  EXPECT_EQ(read_block(*owner, 0), 1);
  const proto::VolumeRecord record = read_record();
  std::set<std::string> racks;
  for (const std::string& host : list_copy_hosts(*find_open_fragment(record))) {
    racks.insert(cluster->get_node(host).rack);
  }
  EXPECT_EQ(racks.size(), 2);
}

TEST_F(ThirdHostTest, DeadWitnessIsReplaced) {
  options.host_count = 6;
  start_cluster();
  const std::string dead_host = read_witness();
  cluster->crash_node(cluster->get_node(dead_host), CrashMode::kPowerLoss);
  ASSERT_OK(write_block(*owner, 0, 1));
  simulator->run_for(40s);
  EXPECT_THAT(read_witness(), testing::Not(testing::AnyOf("", dead_host)));
}

TEST_F(ThirdHostTest, DeadHostOfTheOwnersRackIsNoWitness) {
  options.host_count = 3;
  options.rack_count = 2;
  options.storage_rack_count = 3;
  start_cluster();
  const std::string name = read_witness();
  SimulatedNode& witness = cluster->get_node(name);
  ASSERT_EQ(witness.rack, owner->rack);
  cluster->crash_node(witness, CrashMode::kPowerLoss);
  ASSERT_OK(write_block(*owner, 0, 1));
  simulator->run_for(40s);
  EXPECT_EQ(read_witness(), "");

  cluster->start_node(witness);
  simulator->run_for(10s);
  EXPECT_EQ(read_witness(), name);
}

// I9. Three hosts leave no witness for a fragment without a local copy.
TEST_F(ThirdHostTest, OwnerWithoutACopyShowsTheRollbackOfBothCopies) {
  options.host_count = 3;
  start_cluster();
  ASSERT_NO_FATAL_FAILURE(fail_owner_device());
  ASSERT_OK(run_operation(destage_volume()));
  std::map<SimulatedNode*, SimulatedDevice::Snapshot> snapshots;
  for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    if (host != owner) {
      snapshots[host] = host->devices.front()->take_snapshot();
    }
  }
  ASSERT_OK(write_block(*owner, 0, 2));
  set_backend_reachable(*owner, false);
  for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    if (host != owner) {
      cluster->crash_node(*host, CrashMode::kPowerLoss);
      host->devices.front()->restore_snapshot(snapshots[host]);
      cluster->start_node(*host);
    }
  }
  // Otherwise the owner seals the fragment at its last commit.
  for (const SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
    cluster->get_fabric().set_partitioned(owner->name, manager->name, true);
  }
  simulator->run_for(200ms);
  EXPECT_EQ(run_operation(attach_volume(*mirror)).get_code(), ErrorCode::kRefused);
}

}  // namespace
}  // namespace twinblk
