// What guests and operators see while a node runs but cannot be used.

#include <gmock/gmock.h>

#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class UnreachablePeerTest : public ScriptedFixture {
 protected:
  void write_and_kill_both_hosts() {
    start_cluster();
    ASSERT_OK(write_block(*owner, 0, 1));
    cluster->crash_node(*owner, CrashMode::kProcessKill);
    cluster->crash_node(*mirror, CrashMode::kProcessKill);
  }

  void start_owner_and_expect_waiting_read() {
    cluster->start_node(*owner);
    read = get_guest(*owner).read_block(0);
    simulator->run_for(20s);
    EXPECT_EQ(read_record().refusal(), "");
    EXPECT_FALSE(read.is_ready());
  }

  void expect_written_value() {
    const Result<int> value = run_operation(std::move(read));
    ASSERT_OK(value.get_status());
    EXPECT_EQ(*value, 1);
  }

  Future<Result<int>> read;
};

// What every release does with a frame of another protocol version.
Future<> close_after_first_frame(std::unique_ptr<Listener> listener) {
  while (true) {
    const std::unique_ptr<Stream> stream = co_await listener->accept();
    std::ignore = co_await stream->receive();
  }
}

TEST_F(UnreachablePeerTest, VolumeWaitsForMirrorWithOtherProtocolVersion) {
  ASSERT_NO_FATAL_FAILURE(write_and_kill_both_hosts());
  {
    SimulatedNetwork network(cluster->get_fabric(), cluster->get_operator_loop(),
                             {mirror->name, "host"});
    const Future<> server = close_after_first_frame(*network.listen(mirror->name + ":7000"));
    start_owner_and_expect_waiting_read();
  }
  cluster->start_node(*mirror);
  expect_written_value();
}

TEST_F(UnreachablePeerTest, VolumeWaitsForMirrorThatReplaysItsLog) {
  ASSERT_NO_FATAL_FAILURE(write_and_kill_both_hosts());
  set_device_latency(*mirror, 25s);
  cluster->start_node(*mirror);
  start_owner_and_expect_waiting_read();
  set_device_latency(*mirror, 100us);
  expect_written_value();
}

class RefusedDestinationTest : public UnreachablePeerTest,
                               public testing::WithParamInterface<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, RefusedDestinationTest, testing::Range<std::uint64_t>(1, 9));

// The seed decides whether the read arrives before the destination has inspected the copies again.
TEST_P(RefusedDestinationTest, ReadOnSourceWaitsAndSucceeds) {
  start_cluster(GetParam());
  ASSERT_OK(write_block(*owner, 0, 1));
  const SimulatedNode& destination = find_spare_host();
  admin::v1::MigrateVolumeRequest request;
  request.set_name(kVolumeName);
  request.set_host(destination.name);
  ASSERT_TRUE(
      run_operation(cluster->call_manager(&Manager::migrate_volume, request, kTimeout)).is_ok());
  const auto set_partitioned = [&](bool is_partitioned) {
    for (const SimulatedNode* host : {owner, mirror}) {
      cluster->get_fabric().set_partitioned(destination.name, host->name, is_partitioned);
    }
  };
  set_partitioned(true);
  get_guest(destination).start_ring();
  simulator->run_for(20s);
  ASSERT_NE(read_record().refusal(), "");
  read = get_guest(*owner).read_block(0);
  simulator->run_for(simulator->get_random().generate_duration(0s, 4s));
  set_partitioned(false);
  expect_written_value();
}

TEST_F(UnreachablePeerTest, ReadThatCannotReachBackendIsReportedAsProblem) {
  start_cluster();
  // The map alone answers for an unwritten block, and a new lease starts with an empty read cache.
  ASSERT_OK(write_block(*owner, 0, 1));
  ASSERT_OK(run_operation(destage_volume()));
  ASSERT_OK(run_operation(detach_volume()));
  ASSERT_OK(run_operation(attach_volume(*owner)));
  set_backend_reachable(*owner, false);
  read = get_guest(*owner).read_block(0);
  simulator->run_for(15s);
  const auto status = run_operation(cluster->get_status());
  ASSERT_OK(status.get_status());
  EXPECT_THAT(status->problems(), testing::Contains(testing::HasSubstr("stage=backend_read")));
  set_backend_reachable(*owner, true);
  EXPECT_TRUE(run_operation(std::move(read)).is_ok());
  ASSERT_OK(wait_for_full_health());
}

}  // namespace
}  // namespace twinblk
