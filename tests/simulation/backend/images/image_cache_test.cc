// A host's cache of images, as its clones and its other volumes see it.

#include "support/cluster/load_scenario.h"
#include "support/cluster/scenario_fixture.h"

namespace twinblk {
namespace {

TEST(ImageCacheTest, CloneReadsThroughEveryShardWhileManagersAreDown) {
  spdlog::set_level(spdlog::level::off);
  LoadScenario scenario(get_test_seed(), {.max_shard_count = 8});
  SimulatedCluster& cluster = scenario.get_cluster();
  const SimulatedNode* host = &scenario.find_host_with_most_shards();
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
