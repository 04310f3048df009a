// Which hosts store the open fragment, and what happens when no two racks can.

#include <gmock/gmock.h>

#include "metadata/lease/lease_transitions.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class LocalStallTest : public ScriptedFixture {
 protected:
  bool has_local_copy() {
    const proto::VolumeRecord record = read_record();
    const proto::Fragment* open = find_open_fragment(record);
    return open != nullptr && has_copy_on_host(*open, owner->name);
  }

  // Delays the local copy of one write beyond the stall timeout.
  void stall_one_write() {
    set_device_latency(*owner, 500ms);
    ASSERT_OK(run_operation(get_guest(*owner).write_blocks({0, 1}, 1), 300ms));
    owner->devices.front()->get_options() = {};
    ASSERT_FALSE(has_local_copy());
  }
};

TEST_F(LocalStallTest, VolumeReturnsToLocalCopyWithin3SecondsOfEachIsolatedStall) {
  start_cluster();
  for (int stall_index = 0; stall_index < 3; ++stall_index) {
    ASSERT_NO_FATAL_FAILURE(stall_one_write());
    simulator->run_for(3s);
    EXPECT_TRUE(has_local_copy()) << "stall_index=" << stall_index;
    EXPECT_EQ(read_block(*owner, 0), 1);
    simulator->run_for(15s);
  }
}

TEST_F(LocalStallTest, DeviceThatStaysSlowIsTriedLessAndLessOften) {
  start_cluster();
  set_device_latency(*owner, 500ms);
  int delayed_write_count = 0;
  const Duration end_time = simulator->get_elapsed_time() + 120s;
  while (simulator->get_elapsed_time() < end_time) {
    const Duration start_time = simulator->get_elapsed_time();
    ASSERT_OK(run_operation(get_guest(*owner).write_blocks({0, 1}, 1), 300ms));
    delayed_write_count += simulator->get_elapsed_time() - start_time > 100ms ? 1 : 0;
    simulator->run_for(200ms);
  }
  // The first write, and the attempts after 2, 4, 8, 16, 30 and 30 s.
  EXPECT_EQ(delayed_write_count, 7);
}

// The parameter is whether a write is in flight when the other racks fail.
class SingleRackTest : public ScriptedFixture, public testing::WithParamInterface<bool> {};

// I1 and I2: the owner's rack has a second working host, which must not become the mirror.
TEST_P(SingleRackTest, NoWriteIsAcknowledgedUntilSecondRackReturns) {
  start_cluster();
  ASSERT_EQ(cluster->get_node("host3").rack, owner->rack);
  ASSERT_OK(write_block(*owner, 0, 1));
  for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    if (host->rack != owner->rack) {
      cluster->crash_node(*host, CrashMode::kPowerLoss);
    }
  }
  simulator->run_for(GetParam() ? 0s : 5s);
  Future<Status> write = get_guest(*owner).write_blocks({1, 1}, 2);
  simulator->run_for(60s);
  EXPECT_FALSE(write.is_ready());
  const proto::VolumeRecord record = read_record();
  EXPECT_EQ(find_open_fragment(record), nullptr);
  EXPECT_NE(run_operation(cluster->get_status())->health(), "ok");
  EXPECT_EQ(read_backend_block(0), 1);
  EXPECT_EQ(read_backend_block(1), 0);

  cluster->start_node(*mirror);
  ASSERT_OK(run_operation(std::move(write)));
  EXPECT_EQ(read_block(*owner, 1), 2);
}

INSTANTIATE_TEST_SUITE_P(IsWriteInFlight, SingleRackTest, testing::Bool());

}  // namespace
}  // namespace twinblk
