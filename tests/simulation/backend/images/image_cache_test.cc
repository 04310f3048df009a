// A host's cache of images, as its clones and its other volumes see it.

#include "support/checkers/targets/target_check.h"
#include "support/cluster/load_scenario.h"
#include "support/cluster/scenario_fixture.h"

namespace twinblk {
namespace {

const SimulatedNode* find_host_with_most_shards(SimulatedCluster& cluster) {
  return std::ranges::max(cluster.list_nodes(NodeType::kHost), {},
                          [](const SimulatedNode* node) { return node->devices.size(); });
}

// Without `storage_shard_count`, each storage node divides the same capacity among a random number.
double measure_clone_to_plain_ratio(std::uint64_t seed,
                                    std::optional<std::uint32_t> storage_shard_count) {
  constexpr std::uint64_t kVolumeBytes = 512 * kMiB;
  spdlog::set_level(spdlog::level::off);
  LoadScenario scenario(seed, {.host_count = 12,
                               .storage_count = 3,
                               .max_shard_count = 8,
                               .storage_shard_count = storage_shard_count,
                               .storage_size_bytes = 4 * kGiB,
                               .scrub_interval = 1h,
                               .cache_device = {.is_zero_elided = true},
                               .storage_device = {.is_zero_elided = true}});
  const SimulatedNode* host = find_host_with_most_shards(scenario.get_cluster());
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

TEST(ImageCacheTest, HalfWrittenCloneGetsShareOfPlainVolumeWithTwoBackThreads) {
  const double ratio = measure_clone_to_plain_ratio(get_test_seed(), 1);
  expect_at_most("clone_to_plain_rate_ratio", ratio, 1.1);
  EXPECT_GE(ratio, 0.9);
}

TEST(ImageCacheTest, EqualWeightsGetEqualRatesOnUnequalStorageShards) {
  const double ratio = measure_clone_to_plain_ratio(get_test_seed(), std::nullopt);
  expect_at_most("higher_to_lower_rate_ratio", std::max(ratio, 1 / ratio), 1.1,
                 ExpectedFailure{.regression_limit = 1.4, .is_deterministic = false});
}

TEST(ImageCacheTest, CloneReadsThroughEveryShardWhileManagersAreDown) {
  spdlog::set_level(spdlog::level::off);
  LoadScenario scenario(get_test_seed(), {.max_shard_count = 8});
  SimulatedCluster& cluster = scenario.get_cluster();
  const SimulatedNode* host = find_host_with_most_shards(cluster);
  ASSERT_GT(host->devices.size(), 1);
  scenario.create_image("base", scenario.add_volume("host0", 4 * kMiB, 1000));
  LoadedVolume& clone = scenario.add_volume(host->name, 4 * kMiB, 1000, /*fill_bytes=*/0, "base");
  scenario.run_for(3s);
  for (SimulatedNode* manager : cluster.list_nodes(NodeType::kManager)) {
    cluster.crash_node(*manager, CrashMode::kProcessKill);
  }
  clone.load = {.write_fraction = 0, .queue_depth = 1, .requests_per_second = 100};
  scenario.run_for(15s);
  ASSERT_GT(clone.completions.size(), 1400);
  EXPECT_LT(std::ranges::max(clone.completions, {}, &LoadedVolume::Completion::latency).latency,
            50ms);
}

class CacheReservationTest : public testing::Test {
 protected:
  CacheReservationTest() { spdlog::set_level(spdlog::level::off); }

  void run_reads(LoadedVolume& volume, Duration duration) {
    volume.load = {.write_fraction = 0, .queue_depth = 64, .requests_per_second = 20'000};
    scenario.run_for(duration);
    volume.load = {};
  }

  std::uint64_t get_miss_bytes(const LoadedVolume& volume) {
    admin::v1::ShowVolumeRequest request;
    request.set_name(volume.name);
    auto call = scenario.get_cluster().call_manager(&Manager::show_volume, request, 30s);
    return scenario.get_simulator().run_until_ready(call)->read_miss_bytes();
  }

  void expect_cache_hits(LoadedVolume* volume) {
    volume->load = {.write_fraction = 0, .queue_depth = 64, .requests_per_second = 1000};
    EXPECT_LT(find_median_latency({&volume, 1}, scenario.run_for(300ms)) / 1us, 1000);
  }

  LoadScenario scenario{get_test_seed(),
                        {.cache_size_bytes = 64 * kMiB,
                         .storage_size_bytes = 512 * kMiB,
                         .storage_device = {.min_latency = 2ms, .max_latency = 2ms}}};
};

TEST_F(CacheReservationTest, IdleImageDoesNotCancelReservationOfVolume) {
  scenario.create_image("base", scenario.add_volume("host1", kMiB, 1000));
  LoadedVolume& clone = scenario.add_volume("host0", kMiB, 160'000, /*fill_bytes=*/0, "base");
  clone.load = {.write_fraction = 0, .queue_depth = 1, .requests_per_second = 100};
  scenario.run_for(100ms);
  clone.load = {};
  scenario.attach_volume(clone, "host1");
  LoadedVolume& small = scenario.add_volume("host0", 12 * kMiB, 5000);
  LoadedVolume& large = scenario.add_volume("host0", 72 * kMiB, 5000);
  // The log also returns the space that the initial writes took from the cache.
  scenario.run_for(45s);
  run_reads(small, 2s);
  run_reads(large, 8s);
  expect_cache_hits(&small);
}

TEST_F(CacheReservationTest, IdleCloneCountsOnceInOtherReservations) {
  scenario.create_image("base", scenario.add_volume("host1", kMiB, 1000));
  LoadedVolume& clone = scenario.add_volume("host0", kMiB, 80'000, /*fill_bytes=*/0, "base");
  LoadedVolume& small = scenario.add_volume("host0", 7 * kMiB, 20'000);
  LoadedVolume& large = scenario.add_volume("host0", 72 * kMiB, 5000);
  run_reads(clone, 10ms);
  scenario.run_for(45s);
  run_reads(small, 2s);
  run_reads(large, 8s);
  const std::uint64_t miss_bytes = get_miss_bytes(small);
  run_reads(small, 300ms);
  EXPECT_EQ(get_miss_bytes(small), miss_bytes);
}

TEST_F(CacheReservationTest, IdleCloneKeepsItsReservation) {
  scenario.create_image("base", scenario.add_volume("host1", 12 * kMiB, 1000));
  LoadedVolume& clone = scenario.add_volume("host0", 12 * kMiB, 20'000, /*fill_bytes=*/0, "base");
  LoadedVolume& large = scenario.add_volume("host0", 72 * kMiB, 5000);
  run_reads(clone, 2s);
  scenario.run_for(45s);
  run_reads(large, 8s);
  expect_cache_hits(&clone);
}

}  // namespace
}  // namespace twinblk
