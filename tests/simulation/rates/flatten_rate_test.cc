// The copies of two flattens beside a reader on a saturated backend.

#include "base/probe.h"
#include "support/checkers/targets/target_check.h"
#include "support/cluster/load_scenario.h"
#include "support/cluster/scenario_fixture.h"

namespace twinblk {
namespace {

TEST(FlattenRateTest, B12CopiesLeaveAnotherVolumeItsPaidRate) {
  constexpr std::uint64_t kVolumeBytes = 256 * kMiB;
  spdlog::set_level(spdlog::level::off);
  ClusterOptions options{.storage_count = 3,
                         .storage_size_bytes = 16 * kGiB,
                         .scrub_interval = 1h,
                         .cache_device = {.is_zero_elided = true},
                         .storage_device = {.is_zero_elided = true}};
  options.stripes = kProductionStripes;
  LoadScenario scenario(get_test_seed(), options);
  SimulatedCluster& cluster = scenario.get_cluster();
  LoadedVolume* reader = &scenario.add_volume("host0", kVolumeBytes, 1500);
  scenario.create_image("base", *reader);
  std::vector<LoadedVolume*> clones;
  for (const char* host : {"host0", "host1"}) {
    clones.push_back(&scenario.add_volume(host, kVolumeBytes, 200, /*fill_bytes=*/0, "base"));
  }
  for (const SimulatedNode* node : cluster.list_nodes(NodeType::kStorage)) {
    node->devices.front()->get_options().service_time = 1ms;
  }
  reader->load = {.write_fraction = 0, .queue_depth = 256};
  scenario.run_for(3s);

  const std::uint64_t commit_count = get_probe_counter("host.base_extents_committed");
  for (const LoadedVolume* clone : clones) {
    admin::v1::FlattenVolumeRequest request;
    request.set_name(clone->name);
    request.set_returns_after_start(true);
    ASSERT_OK(get_status(scenario.get_simulator().run_until_ready(
        cluster.call_manager(&Manager::flatten_volume, request, 10s))));
  }
  const TimeInterval interval = scenario.run_for(30s);
  expect_at_least("worst_window", find_worst_window({&reader, 1}, interval), 0.9);
  expect_condition("flattens_progress", get_probe_counter("host.base_extents_committed") >=
                                            commit_count + clones.size());
}

}  // namespace
}  // namespace twinblk
