// A partition of one process is no evidence against another, also while TCP recovers from it.

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "backend_fixture.h"
#include "base/task_set.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;
using NodeNames = std::set<std::string>;

// Two hosts, each with eight volumes that destage a few blocks at random times.
class PartitionFixture : public BackendFixture {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 6});
    other_host_ = cluster_->create_host("host1");
    for (std::size_t index = 0; index < 6; ++index) {
      get_device(index).get_options().max_latency = 20ms;
    }
    for (std::uint64_t id = 2; id < 18; ++id) {
      writers_.add_task(write_continuously(id % 2 == 0 ? *host_ : *other_host_, VolumeId{id}));
    }
    get_simulator().run_for(1s);
  }

  static Future<> write_continuously(TestHost& host, VolumeId volume_id) {
    const std::unique_ptr<BackendVolume> volume =
        co_await host.backend->open_volume(volume_id, Epoch{1});
    for (std::uint64_t stamp = 1;; ++stamp) {
      co_await host.loop.sleep_for(host.loop.generate_random() % (stamp % 8 == 0 ? 8000 : 200) *
                                   1ms);
      const BlockRange range{(stamp % 8 + 1) * kChunkBlockCount - 1, 2};
      Future<Status> write = volume->write({make_extent(range, stamp)});
      const Status status = co_await write;
      CHECK(status.is_ok(), "{}", status);
    }
  }

  NodeNames list_suspended_nodes() const {
    NodeNames names;
    const proto::PlacementMap map = cluster_->get_map();
    for (const proto::PlacementShard& shard : map.shards()) {
      if (shard.suspension_count() > 0) {
        names.insert(shard.node_name());
      }
    }
    return names;
  }

  std::unique_ptr<TestHost> other_host_;
  TaskSet writers_;
};

// The parameter is the partition's duration in milliseconds.
class PartitionTest : public PartitionFixture, public ::testing::WithParamInterface<int> {
 protected:
  // Returns the nodes that were suspended during several partitions and the recovery from them.
  NodeNames run_partitions(const std::function<void()>& start_partition) {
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

TEST_P(PartitionTest, IsolatedHostSuspendsNoNode) {
  EXPECT_EQ(run_partitions([this] { cluster_->get_fabric().set_isolated("host0", true); }),
            NodeNames());
}

TEST_P(PartitionTest, HostThatReachesOnlyManagersSuspendsNoNode) {
  const auto start_partition = [this] {
    for (const TestStorageNode& node : cluster_->get_nodes()) {
      cluster_->get_fabric().set_partitioned("host0", node.record.name(), true);
    }
  };
  EXPECT_EQ(run_partitions(start_partition), NodeNames());
}

TEST_P(PartitionTest, IsolatedStorageNodeSuspendsNoOtherNode) {
  const std::string name = get_node(0).record.name();
  NodeNames names = run_partitions([&] { cluster_->get_fabric().set_isolated(name, true); });
  names.erase(name);
  EXPECT_EQ(names, NodeNames());
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, PartitionTest,
                         ::testing::Values(50, 500, 900, 1500, 3000, 10'000),
                         ::testing::PrintToStringParamName());

using PartialPartitionTest = PartitionFixture;

TEST_F(PartialPartitionTest, NodeThatOneHostCannotReachIsSuspendedWithin3Seconds) {
  cluster_->get_fabric().set_partitioned("host0", get_node(0).record.name(), true);
  get_simulator().run_for(3s);
  EXPECT_EQ(list_suspended_nodes(), NodeNames{get_node(0).record.name()});
}

// Only one of the two can be evicted, so no write to the other is abandoned.
TEST_F(PartialPartitionTest, WriteDoesNotWaitForRetransmissionAfterTwoRacksReturn) {
  cluster_->get_fabric().get_options().max_retransmission_delay = 17s;
  for (std::uint64_t stamp = 1; stamp <= 4; ++stamp) {
    ASSERT_TRUE(cluster_->wait_until_healthy());
    get_simulator().run_for(20s);
    write_blocks({0, 32 * kChunkBlockCount}, stamp);
    for (const char* name : {"storage1", "storage2", "storage4", "storage5"}) {
      cluster_->get_fabric().set_isolated(name, true);
    }
    Future<Status> write = start_scattered_write(32, stamp);
    get_simulator().run_for(17s);
    cluster_->get_fabric().heal_partitions();
    ASSERT_TRUE(completes_within(write, 5s)) << "stamp=" << stamp;
  }
}

// A message of 1 MiB takes 8 s.
class SlowLinkTest : public BackendFixture {
 protected:
  // The shards of the small extents finish early. Returns the number of closed connections.
  std::uint64_t write_large_extent(std::uint64_t small_extent_count) {
    start_cluster({.node_count = 6, .device_size_bytes = kGiB, .placement = {.group_count = 16}});
    cluster_->get_managers().front().process = nullptr;
    cluster_->get_fabric().get_options().link_bytes_per_second = 128 * kKiB;
    std::vector<Extent> extents{make_extent({0, kMiB / kBlockSize}, 1)};
    for (std::uint64_t chunk = 1; chunk <= small_extent_count; ++chunk) {
      extents.push_back(make_extent({chunk * 4 * kMiB / kBlockSize, 1}, 0));
    }
    const std::uint64_t initial_count = get_probe_counter("rpc.silent_connection_closed");
    write_ = volume_->write(std::move(extents));
    completes_within(write_, 29s);
    return get_probe_counter("rpc.silent_connection_closed") - initial_count;
  }

  Future<Status> write_;
};

TEST_F(SlowLinkTest, DelayedShardIsNotMistakenForAPartitionedOne) {
  EXPECT_EQ(write_large_extent(8), 0U);
  EXPECT_TRUE(write_.is_ready());
}

// journal/bugs/slow-link-livelocks-destage.md
TEST_F(SlowLinkTest, WriteThatDelaysEveryShardKeepsItsConnections) {
  expect_at_most("closed_connection_count", static_cast<double>(write_large_extent(0)), 0,
                 ExpectedFailure{.regression_limit = 30});
}

}  // namespace
}  // namespace twinblk::testing
