// The shares of a clone and a plain volume that read from a saturated backend.

#include "support/checkers/targets/target_check.h"
#include "support/cluster/load_scenario.h"
#include "support/cluster/scenario_fixture.h"

namespace twinblk {
namespace {

// Without `storage_shard_count`, each storage node divides the same capacity among a random number.
double measure_clone_to_plain_ratio(std::optional<std::uint32_t> storage_shard_count) {
  constexpr std::uint64_t kVolumeBytes = 512 * kMiB;
  spdlog::set_level(spdlog::level::off);
  LoadScenario scenario(get_test_seed(), {.host_count = 12,
                                          .storage_count = 3,
                                          .max_shard_count = 8,
                                          .storage_shard_count = storage_shard_count,
                                          .storage_size_bytes = 4 * kGiB,
                                          .scrub_interval = 1h,
                                          .cache_device = {.is_zero_elided = true},
                                          .storage_device = {.is_zero_elided = true}});
  const SimulatedNode* host = &scenario.find_host_with_most_shards();
  EXPECT_GT(host->devices.size(), 4);
  LoadedVolume* plain = &scenario.add_volume(host->name, kVolumeBytes, 500);
  scenario.create_image("base", *plain);
  LoadedVolume* clone =
      &scenario.add_volume(host->name, kVolumeBytes, 500, kVolumeBytes / 2, "base");
  scenario.destage_volume(*clone);
  for (const SimulatedNode* node : scenario.get_cluster().list_nodes(NodeType::kStorage)) {
    for (const auto& device : node->devices) {
      device->get_options().service_time = 1ms * std::ssize(node->devices);
    }
  }
  plain->load = clone->load = {.write_fraction = 0, .queue_depth = 256};
  scenario.run_for(3s);
  const TimeInterval interval = scenario.run_for(4s);
  return compute_goodput({&clone, 1}, interval) / compute_goodput({&plain, 1}, interval);
}

TEST(CloneShareTest, HalfWrittenCloneGetsShareOfPlainVolumeWithTwoBackThreads) {
  const double ratio = measure_clone_to_plain_ratio(1);
  expect_at_most("clone_to_plain_rate_ratio", ratio, 1.1);
  expect_at_least("clone_to_plain_rate_ratio_floor", ratio, 0.9);
}

TEST(CloneShareTest, EqualWeightsGetEqualRatesOnUnequalStorageShards) {
  const double ratio = measure_clone_to_plain_ratio(std::nullopt);
  expect_at_most("higher_to_lower_rate_ratio", std::max(ratio, 1 / ratio), 1.1);
}

}  // namespace
}  // namespace twinblk
