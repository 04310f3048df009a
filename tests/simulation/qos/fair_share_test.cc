// A volume far above its paid rate, alone and beside others. The histories check its delayed writes
// and sliced reads.

#include "base/probe.h"
#include "support/cluster/scenario_fixture.h"

namespace twinblk {
namespace {

WorkloadOptions make_heavy_workload() {
  return {.size_bytes = 8 * kMiB,
          .worker_count = 4,
          .max_think_time = 10ms,
          .max_request_blocks = 48,
          .multi_block_fraction = 1,
          .hot_fraction = 0};
}

class FairShareClusterTest : public NodeFaultFixture {
 protected:
  void start_heavy_volume(std::size_t neighbour_count) {
    options.cluster.host_count = 3;
    options.cluster.cache_size_bytes = 256 * kMiB;
    options.volumes.assign(1 + neighbour_count, {});
    options.volumes.front() = make_heavy_workload();
    start_scenario();
  }

  const std::uint64_t initial_write_count = get_probe_counter("host.write_window_full");
  const std::uint64_t initial_read_count = get_probe_counter("host.read_sliced");
};

TEST_F(FairShareClusterTest, LoneVolumeHasNoWindow) {
  start_heavy_volume(0);
  EXPECT_EQ(get_probe_counter("host.write_window_full"), initial_write_count);
  EXPECT_EQ(get_probe_counter("host.read_sliced"), initial_read_count);
}

TEST_P(FairShareClusterTest, VolumeUnderWindowSurvivesMirrorFailure) {
  start_heavy_volume(3);
  EXPECT_GT(get_probe_counter("host.write_window_full"), initial_write_count);
  EXPECT_GT(get_probe_counter("host.read_sliced"), initial_read_count);
  inject_fault(*mirror, GetParam());
  simulator->run_for(1s);
  expect_latencies_below(1s, 1s);
}

INSTANTIATE_TEST_SUITE_P(Faults, FairShareClusterTest,
                         testing::Values(NodeFault::kKill, NodeFault::kPause), get_fault_name);

}  // namespace
}  // namespace twinblk
