// I7, I13: the drop of a tail keeps the trim points on which the remaining records depend.

#include "metadata/lease/lease_transitions.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class DroppedTailTrimTest : public ScriptedFixture {
 protected:
  void SetUp() override {
    options.host_count = 6;
    options.rack_count = 6;
    options.destage_delay = 10ms;
    start_cluster();
    for (const SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
      cluster->set_units_reachable(*host, false);
    }
    ASSERT_OK(write_block(*owner, 0, 1));
  }

  void set_mirror_silent(bool is_silent) {
    for (const SimulatedNode* node : cluster->list_nodes()) {
      if (node->type != NodeType::kStorage) {
        cluster->get_fabric().set_link_blocked(mirror->name, node->name, is_silent);
      }
    }
  }

  void trim_only_mirror() {
    for (const SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
      cluster->get_fabric().set_partitioned(owner->name, manager->name, true);
    }
    set_mirror_silent(true);
    cluster->set_units_reachable(*owner, true);
    simulator->run_for(900ms);
    ASSERT_EQ(read_backend_block(0), 1);
    ASSERT_EQ(query_trim_sequence(*owner), 0U);
  }

  // The new owner becomes `owner`.
  void lose_owner_with_pending_tail() {
    cluster->get_fabric().set_link_blocked(owner->name, mirror->name, true);
    const Future<Status> tail_write = get_guest(*owner).write_blocks({1, 1}, 2);
    simulator->run_for(5ms);
    set_device_latency(*owner, 1h);
    SimulatedNode& new_owner = find_spare_host();
    const Future<Status> attach = attach_volume(new_owner);
    ASSERT_TRUE(simulator->run_until(
        [this] { return read_record().fragments(0).tail().is_copy_pending(); }, kTimeout));
    cluster->wipe_node(*std::exchange(owner, &new_owner));
    set_mirror_silent(false);
    simulator->run_for(20s);
    ASSERT_TRUE(has_dropped_records(read_record()));
  }

  void expect_acknowledged_write() {
    EXPECT_EQ(read_record().refusal(), "");
    cluster->set_units_reachable(*owner, true);
    EXPECT_EQ(read_block(*owner, 0), 1);
  }
};

TEST_F(DroppedTailTrimTest, TrimPointOfSurvivorCounts) {
  trim_only_mirror();
  lose_owner_with_pending_tail();
  expect_acknowledged_write();
}

TEST_F(DroppedTailTrimTest, TrimThatSurvivorCompletesAfterItsFenceCounts) {
  simulator->run_for(300ms);
  mirror->devices.front()->get_options().sync_latency = 2800ms;
  trim_only_mirror();
  lose_owner_with_pending_tail();
  expect_acknowledged_write();
}

}  // namespace
}  // namespace twinblk
