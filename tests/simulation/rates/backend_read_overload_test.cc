// Scans that overload the backend, beside a reader of single blocks.

#include "support/checkers/targets/target_check.h"
#include "support/cluster/load_scenario.h"
#include "support/cluster/scenario_fixture.h"

namespace twinblk {
namespace {

std::uint64_t sum_read_bytes(SimulatedCluster& cluster, NodeType type) {
  std::uint64_t size_bytes = 0;
  for (const SimulatedNode* node : cluster.list_nodes(type)) {
    size_bytes += node->devices.front()->get_counters().read_bytes;
  }
  return size_bytes;
}

class BackendReadOverloadTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kPaidIops = 500;
  static constexpr int kStorageCount = 3;

  static void SetUpTestSuite() { spdlog::set_level(spdlog::level::off); }

  // The scans read 1 MiB at depth 32. The last volume reads 4 KiB on a host of its own.
  void start_scans(int scan_count, int backend_iops) {
    for (int index = 0; index <= scan_count; ++index) {
      const std::string host = fmt::format("host{}", index < scan_count ? index % 3 : 3);
      volumes.push_back(&scenario.add_volume(host, 64 * kMiB, kPaidIops));
    }
    scenario.run_for(5s);
    set_device_iops(scenario.get_cluster(), NodeType::kStorage, backend_iops / kStorageCount);
    for (LoadedVolume* volume : volumes) {
      volume->load = {.request_bytes = kMiB, .write_fraction = 0, .queue_depth = 32};
    }
    volumes.back()->load = {.write_fraction = 0, .queue_depth = 16};
  }

  LoadScenario scenario{get_test_seed(),
                        {.storage_count = kStorageCount,
                         .storage_size_bytes = 4 * kGiB,
                         .scrub_interval = 24h,
                         .storage_device = {.is_zero_elided = true},
                         .stripes = kProductionStripes}};
  std::vector<LoadedVolume*> volumes;
};

TEST_F(BackendReadOverloadTest, TenTimesOverloadKeepsGoodputAndEndsWithinSeconds) {
  constexpr int kBackendIops = 600;
  start_scans(/*scan_count=*/11, kBackendIops);
  scenario.run_for(20s);
  expect_at_least("goodput_of_capacity",
                  compute_goodput(volumes, scenario.run_for(40s)) / kBackendIops, 0.9);
  set_device_iops(scenario.get_cluster(), NodeType::kStorage, 4000);
  scenario.run_for(3s);
  expect_at_least("recovered_window", find_worst_window(volumes, scenario.run_for(4s), 2s), 0.9);
}

TEST_F(BackendReadOverloadTest, TenTimesOverloadIsSharedInProportion) {
  start_scans(/*scan_count=*/11, /*backend_iops=*/600);
  scenario.run_for(20s);
  expect_at_least("small_reader_share",
                  compute_goodput({&volumes.back(), 1}, scenario.run_for(40s)) / (0.1 * kPaidIops),
                  0.9);
}

TEST_F(BackendReadOverloadTest, ColdScansLeaveNeighbourItsPaidRateAndReadEachBlockOnce) {
  start_scans(/*scan_count=*/7, /*backend_iops=*/6000);
  scenario.run_for(5s);
  const std::uint64_t old_bytes = sum_read_bytes(scenario.get_cluster(), NodeType::kStorage);
  const TimeInterval interval = scenario.run_for(15s);
  expect_at_least("worst_window", find_worst_window({&volumes.back(), 1}, interval), 0.9);
  const auto read_bytes =
      static_cast<double>(sum_read_bytes(scenario.get_cluster(), NodeType::kStorage) - old_bytes);
  expect_at_most("read_amplification",
                 read_bytes / (15 * compute_goodput(volumes, interval) * 16 * kKiB), 1.1);
}

}  // namespace
}  // namespace twinblk
