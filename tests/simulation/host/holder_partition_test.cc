// A lease holder that reaches its copies but no manager.

#include "metadata/lease/lease_transitions.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

// The first mirror has only a sealed fragment, which is not destaged.
class HolderPartitionTest : public ScriptedFixture {
 protected:
  void SetUp() override {
    options.host_count = 6;
    start_cluster();
    set_backend_reachable(*owner, false);
    write_and_restart_mirror();
  }

  SimulatedNode& write_and_restart_mirror() {
    EXPECT_TRUE(write_block(*owner, 0, 1).is_ok());
    SimulatedNode& host = find_current_mirror();
    simulator->run_until_ready(cluster->stop_host(host, /*is_announced=*/true));
    cluster->start_node(host);
    simulator->run_for(3s);
    return host;
  }

  void partition_owner_from_managers() {
    for (const SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
      cluster->get_fabric().set_partitioned(owner->name, manager->name, true);
    }
  }
};

TEST_F(HolderPartitionTest, OwnerKeepsLeaseAfterDestageOfSealedFragment) {
  partition_owner_from_managers();
  set_backend_reachable(*owner, true);
  simulator->run_for(70s);
  ASSERT_EQ(read_backend_block(0), 1);
  EXPECT_EQ(read_record().lease().host(), owner->name);
}

TEST_F(HolderPartitionTest, OwnerKeepsLeaseDuringRepair) {
  SimulatedNode& second_mirror = write_and_restart_mirror();
  partition_owner_from_managers();
  cluster->wipe_node(second_mirror);
  simulator->run_for(30s);
  EXPECT_EQ(read_record().lease().host(), owner->name);
}

TEST_F(HolderPartitionTest, CopyReleasesLeaseOfDetachedVolume) {
  ASSERT_OK(run_operation(detach_volume()));
  simulator->run_for(2s);
  ASSERT_EQ(read_record().lease().host(), owner->name);
  partition_owner_from_managers();
  set_backend_reachable(*owner, true);
  EXPECT_TRUE(simulator->run_until([this] { return read_record().fragments().empty(); }, 30s));
}

}  // namespace
}  // namespace twinblk
