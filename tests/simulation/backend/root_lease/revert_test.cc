#include "manager/binding_request.h"
#include "simulation/backend/root_lease/root_lease_fixture.h"

namespace twinblk {
namespace {

class RevertTest : public RootLeaseFixture {
 protected:
  // Blocks 0 to 63 have the value 1 in "first", 2 in "second" and 3 in the volume.
  void SetUp() override {
    start_cluster({0, 64});
    create_snapshot("source@first");
    write_blocks("source", {0, 80}, 2);
    create_snapshot("source@second");
    write_blocks("source", {0, 96}, 3);
  }

  int read_after_attach(BlockRange range = {0, 64}) {
    attach_volume("source", find_running_host());
    const int value = read_blocks("source", range);
    apply_command(&Manager::detach_volume, "source");
    return value;
  }

  // Returns once the revert is in etcd, with the managers restarted before any holder knows of it.
  void interrupt_revert() {
    detach_and_release("source");
    const auto call = cluster->call_manager(&Manager::revert_volume,
                                            make_revert_request("source", "first"), kTimeout);
    ASSERT_TRUE(simulator.run_until([&] { return read_record("source").has_revert(); }, kTimeout));
    kill_managers();
    for (SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
      cluster->start_node(*manager);
    }
    simulator.run_for(1ms);
  }
};

TEST_F(RevertTest, B9EachRevertTakesUnderASecondAndKeepsEverySnapshot) {
  detach_and_release("source");
  for (int index = 0; index < 8; ++index) {
    const Duration start_time = simulator.get_elapsed_time();
    ASSERT_OK(revert_volume("source", index % 2 == 0 ? "second" : "first"));
    EXPECT_LT(simulator.get_elapsed_time() - start_time, 1s);
  }
  EXPECT_EQ(read_after_attach(), 1);
  EXPECT_EQ(read_after_attach({64, 32}), 0);
  ASSERT_OK(revert_volume("source", "second"));
  EXPECT_EQ(read_after_attach({0, 80}), 2);
  check_volume("source");
}

TEST_F(RevertTest, B6BlocksOfADeletedTargetSurviveCollection) {
  apply_command(&Manager::detach_volume, "source");
  ASSERT_OK(revert_volume("source", "first"));
  apply_command(&Manager::delete_snapshot, "source@first");
  apply_command(&Manager::delete_snapshot, "source@second");
  simulator.run_for(10s);
  EXPECT_EQ(check_volume("source").live_bytes(), 64 * kBlockSize);
  EXPECT_EQ(read_after_attach(), 1);
}

TEST_F(RevertTest, AttachedVolumeAndUnknownSnapshotAreRejected) {
  EXPECT_EQ(revert_volume("source", "first").get_code(), ErrorCode::kFailedPrecondition);
  apply_command(&Manager::detach_volume, "source");
  EXPECT_EQ(revert_volume("source", "third").get_code(), ErrorCode::kNotFound);
  EXPECT_EQ(revert_volume("source", "").get_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(read_after_attach(), 3);
}

TEST_F(RevertTest, I20ReadCacheThatWasSavedBeforeTheRevertIsDropped) {
  apply_command(&Manager::destage_volume, "source");
  for (int index = 0; index < 4; ++index) {
    ASSERT_EQ(read_blocks("source", {0, 4}), 3);
    simulator.run_for(1s);
  }
  SimulatedNode& owner = cluster->get_node("host0");
  simulator.run_until_ready(cluster->stop_host(owner));
  apply_command(&Manager::detach_volume, "source");
  ASSERT_OK(revert_volume("source", "first"));
  cluster->start_node(owner);
  simulator.run_for(1s);
  attach_volume("source", "host0");
  EXPECT_EQ(read_blocks("source", {0, 4}), 1);
}

TEST_F(RevertTest, ConcurrentCallsWithoutBindingsTakeEffectInTurn) {
  detach_and_release("source");
  for (int delay_us = 0; delay_us <= 2000; delay_us += 100) {
    const auto request = make_revert_request("source", "first");
    auto earlier = cluster->call_manager(&Manager::revert_volume, request, 20s);
    simulator.run_for(std::chrono::microseconds(delay_us));
    auto later = cluster->call_manager(&Manager::revert_volume, request, 20s);
    ASSERT_TRUE(simulator.run_until_ready(earlier).is_ok()) << delay_us;
    ASSERT_TRUE(simulator.run_until_ready(later).is_ok()) << delay_us;
  }
  EXPECT_EQ(read_after_attach(), 1);
}

TEST_F(RevertTest, AttachCompletesAnInterruptedRevert) {
  interrupt_revert();
  attach_volume("source", "host1");
  write_blocks("source", {0, 1}, 4);
  detach_and_release("source");
  EXPECT_EQ(read_after_attach({0, 1}), 4);
  EXPECT_EQ(read_after_attach({1, 63}), 1);
}

TEST_F(RevertTest, InterruptedRevertPrecedesTheDeletionOfItsTarget) {
  interrupt_revert();
  apply_command(&Manager::delete_snapshot, "source@first");
  wait_for_release("source");
  EXPECT_EQ(read_after_attach(), 1);
}

TEST_F(RevertTest, B9SnapshotAfterAnInterruptedRevertHasTheRevertedContents) {
  interrupt_revert();
  create_snapshot("source@third");
  attach_new_clone("clone", "source@third");
  EXPECT_EQ(read_blocks("clone", {0, 64}), 1);
}

TEST_F(RevertTest, B9SnapshotOfTheDetachedVolumePrecedesTheRevert) {
  detach_and_release("source");
  create_snapshot("source@third");
  ASSERT_OK(revert_volume("source", "first"));
  ASSERT_OK(revert_volume("source", "third"));
  EXPECT_EQ(read_after_attach(), 3);
}

TEST_F(RevertTest, LateCallUndoesNeitherALaterWriteNorALaterRevert) {
  apply_command(&Manager::detach_volume, "source");
  admin::v1::RevertVolumeRequest request = make_revert_request("source", "first");
  *request.mutable_binding() = *run_command(&Manager::bind_command, make_binding_request(request));
  ASSERT_OK(get_status(run_command(&Manager::revert_volume, request)));
  attach_volume("source", "host0");
  write_blocks("source", {0, 64}, 4);
  apply_command(&Manager::detach_volume, "source");
  ASSERT_OK(get_status(run_command(&Manager::revert_volume, request)));
  EXPECT_EQ(read_after_attach(), 4);

  *request.mutable_binding() = *run_command(&Manager::bind_command, make_binding_request(request));
  ASSERT_OK(revert_volume("source", "second"));
  EXPECT_FALSE(run_command(&Manager::revert_volume, request).is_ok());
  EXPECT_EQ(read_after_attach(), 2);
}

}  // namespace
}  // namespace twinblk
