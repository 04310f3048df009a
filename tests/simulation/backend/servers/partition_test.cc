// A partition or pause of one process is no evidence against another.

#include "server_fixture.h"

namespace twinblk::stripe::testing {
namespace {

using NodeNames = std::set<std::string>;

class SuspensionTest : public ServerFixture {
 protected:
  // Two hosts, each with eight volumes that commit a few blocks at random times.
  void start_writers() {
    start_cluster({.server_count = 6});
    other_host_ = cluster_->create_client("host1");
    for (std::uint64_t id = 2; id < 18; ++id) {
      writers_.add_task(write_continuously(id % 2 == 0 ? *host_ : *other_host_,
                                           create_test_volume(*cluster_, VolumeId{id})));
    }
    for (std::size_t index = 0; index < 6; ++index) {
      get_device(index).get_options().max_latency = 20ms;
    }
    get_simulator().run_for(1s);
  }

  static Future<> write_continuously(TestClient& host, TestVolumeRecord record) {
    TestHolder holder(host, record);
    Status status = co_await holder.acquire_root();
    for (std::uint64_t stamp = 1; status.is_ok(); ++stamp) {
      const Duration delay = host.loop.generate_random() % (stamp % 8 == 0 ? 8000 : 200) * 1ms;
      co_await host.loop.sleep_for(delay);
      Future<Status> write = holder.commit_extents({make_extent({stamp % 8, 2}, stamp)});
      status = co_await write;
    }
    ADD_FAILURE() << status.get_message();
  }

  NodeNames list_suspended_nodes() {
    NodeNames names;
    for (const auto& [drive_id, drive] : get_table().get_drives()) {
      if (drive.suspension_count() > 0) {
        names.insert(drive.node_name());
      }
    }
    return names;
  }

  std::unique_ptr<TestClient> other_host_;
  TaskSet writers_;
};

// The parameter is the partition's duration in milliseconds.
class ServerPartitionTest : public SuspensionTest, public ::testing::WithParamInterface<int> {
 protected:
  // Returns the nodes that were suspended during several partitions and the recovery from them.
  NodeNames run_partitions(absl::FunctionRef<void()> start_partition) {
    start_writers();
    const Duration duration = GetParam() * 1ms;
    // TCP doubles its retransmission timeout, so a connection may stay stalled for as long again.
    cluster_->get_fabric().get_options().max_retransmission_delay = duration + 200ms;
    NodeNames names;
    for (int count = 0; count < 6; ++count) {
      start_partition();
      get_simulator().run_for(duration);
      cluster_->get_fabric().heal_partitions();
      get_simulator().run_for(duration + 4130ms);
      names.merge(list_suspended_nodes());
    }
    return names;
  }
};

TEST_P(ServerPartitionTest, IsolatedHostSuspendsNoNode) {
  EXPECT_EQ(run_partitions([this] { cluster_->get_fabric().set_isolated("host0", true); }),
            NodeNames());
}

TEST_P(ServerPartitionTest, HostThatReachesOnlyManagersSuspendsNoNode) {
  const auto start_partition = [this] {
    for (const TestServer& server : cluster_->get_servers()) {
      cluster_->get_fabric().set_partitioned("host0", server.record.name(), true);
    }
  };
  EXPECT_EQ(run_partitions(start_partition), NodeNames());
}

TEST_P(ServerPartitionTest, IsolatedServerSuspendsNoOtherNode) {
  NodeNames names = run_partitions([&] { cluster_->get_fabric().set_isolated("storage0", true); });
  names.erase("storage0");
  EXPECT_EQ(names, NodeNames());
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, ServerPartitionTest,
                         ::testing::Values(50, 500, 900, 1500, 3000, 10'000),
                         ::testing::PrintToStringParamName());

TEST_F(SuspensionTest, ServerThatOneHostCannotReachIsSuspendedWithin3Seconds) {
  start_writers();
  cluster_->get_fabric().set_partitioned("host0", "storage0", true);
  get_simulator().run_for(3s);
  EXPECT_EQ(list_suspended_nodes(), NodeNames{"storage0"});
}

TEST_F(SuspensionTest, WriteDoesNotWaitForRetransmissionAfterTwoRacksReturn) {
  start_writers();
  cluster_->get_fabric().get_options().max_retransmission_delay = 17s;
  for (std::uint64_t stamp = 1; stamp <= 4 && !HasFailure(); ++stamp) {
    ASSERT_TRUE(wait_until_healthy());
    get_simulator().run_for(20s);
    write_blocks({0, 512}, stamp);
    for (const char* name : {"storage1", "storage2", "storage4", "storage5"}) {
      cluster_->get_fabric().set_isolated(name, true);
    }
    Future<Status> write = start_write({0, 32}, stamp);
    get_simulator().run_for(17s);
    cluster_->get_fabric().heal_partitions();
    expect_completion(std::move(write), 5s);
  }
}

// Two drives are slower than the others, so one report about them would suffice.
TEST_F(SuspensionTest, HostPauseBetweenResponsesOfOneCommitSuspendsNoNode) {
  start_three_servers();
  set_latency(0, 150ms);
  set_latency(1, 150ms);
  for (const Duration pause : {1s, 8s, 10s}) {
    // The host waits for the units, or for the root.
    for (const Duration delay : {20ms, 600ms}) {
      Future<Status> write = start_write({0, 128}, 7);
      ASSERT_FALSE(completes_within(write, delay));
      host_->loop.pause();
      get_simulator().run_for(pause);
      host_->loop.resume();
      expect_completion(std::move(write), 2s);
      get_simulator().run_for(3s);
      EXPECT_EQ(list_suspended_nodes(), NodeNames());
    }
  }
}

TEST_F(SuspensionTest, ServerThatTheOnlyManagerCannotReachStopsNoWrite) {
  start_cluster({.manager_count = 2});
  cluster_->get_fabric().set_partitioned("manager0", "storage1", true);
  cluster_->get_managers().back().process = nullptr;
  get_simulator().run_for(30s);
  EXPECT_EQ(list_suspended_nodes(), NodeNames());
  write_blocks({0, 16}, 7, 100ms);
  EXPECT_EQ(check_test_volume(*cluster_, record_).get_message(), "ok");
}

// The units of the 1 MiB take 16 s.
TEST_F(SuspensionTest, WriteThatDelaysEveryServerIsSentOnce) {
  start_cluster({.server_count = 6});
  cluster_->get_managers().front().process = nullptr;
  cluster_->get_fabric().get_options().link_bytes_per_second = 128 * kKiB;
  const std::uint64_t& sent_bytes = cluster_->get_fabric().get_link("host0").outgoing.total_bytes;
  const std::uint64_t initial_bytes = sent_bytes;
  write_blocks({0, kMiB / kBlockSize}, 1, 29s);
  EXPECT_LT(sent_bytes - initial_bytes, 2 * kMiB + 128 * kKiB);
}

}  // namespace
}  // namespace twinblk::stripe::testing
