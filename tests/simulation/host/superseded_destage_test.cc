// A lease holder that opens the backend late, with a log that needs no seal.

#include "base/probe.h"
#include "metadata/lease/lease_transitions.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class SupersededDestageTest : public ScriptedFixture {
 protected:
  // The owner takes a new lease on a sealed log in which block 0 is dirty with value 1.
  // Its process keeps the capability of the earlier lease.
  void reattach_until_lease_is_acquired(std::uint64_t seed) {
    start_cluster(seed);
    ASSERT_OK(write_block(*owner, 0, 1));
    cluster->set_units_reachable(*owner, false);
    ASSERT_OK(run_operation(detach_volume()));
    simulator->run_for(100ms);
    ASSERT_EQ(find_open_fragment(read_record()), nullptr);
    ASSERT_EQ(read_backend_block(0), 0);
    const std::uint64_t old_epoch = read_record().lease().epoch();
    const Future<Status> attach = attach_volume(*owner);
    ASSERT_TRUE(simulator->run_until([&] { return read_record().lease().epoch() > old_epoch; }));
  }

  void set_manager_requests_blocked(bool is_blocked) {
    for (const SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
      cluster->get_fabric().set_link_blocked(owner->name, manager->name, is_blocked);
    }
  }

  void destroy_and_abandon_storage() {
    admin::v1::AbandonStorageRequest request;
    request.set_accept_data_loss(true);
    for (SimulatedNode* node : cluster->list_nodes(NodeType::kStorage)) {
      request.add_node_names(node->name);
      cluster->wipe_node(*node);
      cluster->start_node(*node);
    }
    simulator->run_for(3s);
    const auto response = run_operation(
        cluster->call_manager_with_retries(&Manager::abandon_storage, request, kTimeout));
    ASSERT_OK(response.get_status());
    ASSERT_GT(response->lost_group_count(), 0);
    simulator->run_for(5s);
  }

  void run_superseded_holder(std::uint64_t seed) {
    ASSERT_NO_FATAL_FAILURE(reattach_until_lease_is_acquired(seed));
    // The owner loads its index, and waits for the group table.
    set_manager_requests_blocked(true);
    simulator->run_for(100ms);
    SimulatedFabric& fabric = cluster->get_fabric();
    fabric.set_isolated(owner->name, true);
    SimulatedNode& new_owner = find_spare_host();
    ASSERT_OK(run_operation(attach_volume(new_owner)));
    ASSERT_OK(write_block(new_owner, 0, 2));
    ASSERT_OK(run_operation(destage_volume()));
    ASSERT_NO_FATAL_FAILURE(destroy_and_abandon_storage());

    // The seed decides whether the owner first receives the table or the volume's new record.
    simulator->run_for(simulator->get_random().generate_duration(0s, 4s));
    fabric.reset_connections(owner->name);
    cluster->set_units_reachable(*owner, true);
    set_manager_requests_blocked(false);
    for (const SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
      fabric.set_partitioned(owner->name, host->name, host != owner);
    }
    fabric.set_isolated(owner->name, false);
    const auto& fenced_count = get_probe_counter("rpc.request_fenced");
    const std::uint64_t old_count = fenced_count;
    if (simulator->run_until([&] { return fenced_count > old_count; }, 10s)) {
      ++late_opening_count;
    }
    for (const SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
      fabric.set_partitioned(owner->name, manager->name, true);
    }
    simulator->run_for(10s);
    const auto extents = run_operation(observer->reader.read_blocks(read_record(), {0, 1}));
    EXPECT_EQ(extents.get_status().get_code(), ErrorCode::kRefused);
  }

  void destroy_cluster() {
    observer.reset();
    cluster.reset();
    log_scope.reset();
    simulator.reset();
  }

  int late_opening_count = 0;
};

TEST_F(SupersededDestageTest, HolderThatOpensBackendAfterAcceptedLossWritesNoOldData) {
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    SCOPED_TRACE(seed);
    ASSERT_NO_FATAL_FAILURE(run_superseded_holder(seed));
    destroy_cluster();
  }
  EXPECT_GT(late_opening_count, 0);
}

TEST_F(SupersededDestageTest, ConfirmedHolderDestagesWhileMetadataIsUnavailable) {
  ASSERT_NO_FATAL_FAILURE(reattach_until_lease_is_acquired(/*seed=*/1));
  ASSERT_OK(write_block(*owner, 1, 2));
  cluster->get_metadata_server().set_available(false);
  cluster->set_units_reachable(*owner, true);
  simulator->run_for(90s);
  EXPECT_EQ(read_backend_block(0), 1);
  EXPECT_EQ(read_backend_block(1), 2);
}

}  // namespace
}  // namespace twinblk
