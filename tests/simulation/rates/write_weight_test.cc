// Spare capacity by weight for writers, measured at the guest and so through the dirty budget.

#include "support/checkers/targets/target_check.h"
#include "support/cluster/load_scenario.h"
#include "support/cluster/scenario_fixture.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kPaidIops = 100;
constexpr int kDeviceIops = 667;
// Each write takes 20 KiB of the log.
constexpr std::uint64_t kLargeCacheBytes = 320 * kMiB;

// Each of three writers gets a spare rate in proportion to its weight.
void expect_weighted_shares(std::uint64_t cache_size_bytes) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  LoadScenario scenario(get_test_seed(), {.host_count = 3,
                                          .storage_count = 6,
                                          .cache_size_bytes = cache_size_bytes,
                                          .storage_size_bytes = 4 * kGiB,
                                          .scrub_interval = 1h,
                                          .cache_device = {.is_zero_elided = true},
                                          .storage_device = {.is_zero_elided = true},
                                          .stripes = kProductionStripes});
  std::vector<LoadedVolume*> writers;
  for (const std::uint64_t weight : {1U, 2U, 4U}) {
    const std::string host = fmt::format("host{}", writers.size());
    writers.push_back(&scenario.add_volume(host, 512 * kMiB, kPaidIops, 0));
    scenario.set_paid_iops(*writers.back(), kPaidIops, weight);
  }
  for (SimulatedNode* node : scenario.get_cluster().list_nodes(NodeType::kStorage)) {
    node->devices.front()->get_options().service_time = Duration(1s) / kDeviceIops;
  }
  for (LoadedVolume* writer : writers) {
    writer->load = {.request_bytes = 16 * kKiB, .write_fraction = 1, .queue_depth = 32};
  }
  scenario.run_for(10s);
  const auto sum_busy_seconds = [&] {
    std::chrono::duration<double> busy_time{};
    for (SimulatedNode* node : scenario.get_cluster().list_nodes(NodeType::kStorage)) {
      busy_time += node->devices.front()->get_counters().service_time;
    }
    return busy_time.count();
  };
  const double initial_busy_seconds = sum_busy_seconds();
  const TimeInterval interval = scenario.run_for(4s);
  const double total_iops = compute_goodput(writers, interval);
  expect_at_least("utilization", (sum_busy_seconds() - initial_busy_seconds) / 4 / 6, 0.85);
  if (cache_size_bytes == kLargeCacheBytes) {
    // With 3+3, each write takes two operations. A small budget's stripes are written twice.
    expect_at_least("goodput", total_iops / (3 * kDeviceIops), 0.75);
  }
  double worst_share = 1;
  for (std::size_t index = 0; index < writers.size(); ++index) {
    const double spare_iops = compute_goodput({&writers[index], 1}, interval) - kPaidIops;
    worst_share =
        std::min(worst_share, spare_iops / ((total_iops - 3 * kPaidIops) * (1 << index) / 7));
  }
  expect_at_least("worst_share", worst_share, 0.9);
}

TEST(WriteWeightTest, SpareCapacityFollowsWeights) { expect_weighted_shares(kLargeCacheBytes); }

TEST(WriteWeightTest, SpareCapacityFollowsWeightsWithABudgetOfThreeSeconds) {
  expect_weighted_shares(kLargeCacheBytes / 8);
}

}  // namespace
}  // namespace twinblk
