// A pause of one process is no evidence against another.

#include <gtest/gtest.h>

#include <set>

#include "backend_fixture.h"
#include "tenant_load.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;

// Three hosts on an oversubscribed backend. The parameter is the pause in milliseconds.
class PauseTest : public ::testing::TestWithParam<int> {
 protected:
  static std::vector<TenantOptions> make_tenants() {
    std::vector<TenantOptions> tenants(6);
    for (std::size_t index = 0; index < tenants.size(); ++index) {
      tenants[index] = {.paid_iops = 1000,
                        .host_index = index % 3,
                        .read_depth = 4,
                        .is_writing = true,
                        .is_destage_urgent = true};
    }
    return tenants;
  }

  void SetUp() override {
    load_.set_total_iops(4000);
    load_.measure_for(3s);
  }

  // Returns the ids of the shards that were suspended during several pauses of `loop`.
  std::set<std::uint32_t> run_pauses(SimulatedEventLoop& loop) {
    std::set<std::uint32_t> suspended_ids;
    for (int count = 0; count < 4; ++count) {
      loop.pause();
      load_.measure_for(GetParam() * 1ms);
      loop.resume();
      load_.measure_for(1630ms);
      const proto::PlacementMap map = load_.get_cluster().get_map();
      for (const proto::PlacementShard& shard : map.shards()) {
        if (shard.suspension_count() > 0) {
          suspended_ids.insert(shard.id());
        }
      }
    }
    return suspended_ids;
  }

  TenantLoad load_{make_tenants()};
};

TEST_P(PauseTest, PausedHostSuspendsNoNode) {
  EXPECT_EQ(run_pauses(load_.get_host(0).loop), std::set<std::uint32_t>());
}

TEST_P(PauseTest, PausedStorageNodeSuspendsNoOtherNode) {
  std::set<std::uint32_t> ids = run_pauses(load_.get_cluster().get_nodes().front().process->loop);
  // From 500 ms on, the paused node itself fails a poll while writes wait for it.
  if (GetParam() >= 500) {
    ids.erase(0);
  }
  EXPECT_EQ(ids, std::set<std::uint32_t>());
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, PauseTest, ::testing::Values(50, 150, 600, 3000),
                         ::testing::PrintToStringParamName());

using HostPauseTest = BackendFixture;

// Two devices are slower than the others, so one report about them would suffice.
TEST_F(HostPauseTest, PauseBetweenResponsesOfOneWriteSuspendsNoNode) {
  start_cluster({.node_count = 5});
  for (const std::size_t index : {0U, 1U}) {
    get_device(index).get_options() = {.min_latency = 150ms, .max_latency = 150ms};
  }
  for (const Duration pause : {1s, 8s, 10s}) {
    Future<Status> write = start_write({0, 8 * kChunkBlockCount}, 7);
    ASSERT_FALSE(completes_within(write, 20ms));
    host_->loop.pause();
    get_simulator().run_for(pause);
    host_->loop.resume();
    ASSERT_TRUE(completes_within(write, 1s));
    get_simulator().run_for(1s);
    const proto::PlacementMap map = cluster_->get_map();
    for (const proto::PlacementShard& shard : map.shards()) {
      EXPECT_EQ(shard.suspension_count(), 0U) << shard.node_name();
    }
  }
}

using PausedNodeTest = BackendFixture;

TEST_F(PausedNodeTest, AllocationQueriesLeaveAllShardsOfAPausedNodeAfter120Ms) {
  start_cluster({.node_count = 3, .shard_count = 2});
  write_blocks({0, 32 * kChunkBlockCount}, 7);
  get_node(0).process->loop.pause();
  const Duration start_time = get_simulator().get_elapsed_time();
  for (std::uint64_t index = 0; index < 32; ++index) {
    const BlockRange range{index * kChunkBlockCount, kChunkBlockCount};
    ASSERT_TRUE(get_simulator().run_until_ready(volume_->find_written_ranges(range)).is_ok());
  }
  EXPECT_LT((get_simulator().get_elapsed_time() - start_time) / 1ms, 150);
  get_node(0).process->loop.resume();
}

}  // namespace
}  // namespace twinblk::testing
