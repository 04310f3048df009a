// Reads of the backend, the log and a migration's peer that queue for longer than any timeout.

#include "support/cluster/load_scenario.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class ReadBurstTest : public ScriptedFixture {
 protected:
  static constexpr std::uint64_t kBlockCount = 16384;

  ReadBurstTest() {
    volume_size_bytes = kBlockCount * kBlockSize;
    options.storage_size_bytes = 512 * kMiB;
    options.scrub_interval = 24h;
  }

  // Reads the whole volume at once, and expects 1 in every block.
  void read_volume(const SimulatedNode& host, std::uint64_t request_block_count, Duration timeout) {
    std::vector<Future<Result<int>>> reads;
    for (std::uint64_t block = 0; block < kBlockCount; block += request_block_count) {
      reads.push_back(get_guest(host).read_blocks({block, request_block_count}));
    }
    simulator->run_for(timeout);
    for (Future<Result<int>>& read : reads) {
      ASSERT_TRUE(read.is_ready());
      ASSERT_OK(read.get_value().get_status());
      EXPECT_EQ(*read.get_value(), 1);
    }
  }
};

TEST_F(ReadBurstTest, DirtyReadsCompleteAtSpeedOfCacheDevice) {
  options.cache_size_bytes = 4 * kGiB;
  start_cluster();
  for (std::uint64_t block = 0; block < kBlockCount; ++block) {
    ASSERT_OK(write_block(*owner, block, 1));
  }
  set_device_iops(*cluster, NodeType::kHost, 3000);
  read_volume(*owner, /*request_block_count=*/256, 8s);
}

TEST_F(ReadBurstTest, ForwardedReadsCompleteAtSpeedOfBackend) {
  start_cluster();
  for (const std::uint64_t block : {std::uint64_t{0}, kBlockCount / 2}) {
    ASSERT_OK(run_operation(get_guest(*owner).write_blocks({block, kBlockCount / 2}, 1)));
  }
  ASSERT_OK(run_operation(destage_volume()));
  const SimulatedNode& destination = find_spare_host();
  admin::v1::MigrateVolumeRequest request;
  request.set_name(kVolumeName);
  request.set_host(destination.name);
  const auto response = run_operation(
      cluster->call_manager_with_retries(&Manager::migrate_volume, request, kTimeout));
  ASSERT_OK(response.get_status());
  set_device_iops(*cluster, NodeType::kStorage, 150);
  read_volume(destination, kBlockCount / 2, 12s);
}

TEST(TakeoverBacklogTest, SlowMirrorDestagesBacklogOfManyVolumes) {
  spdlog::set_level(spdlog::level::off);
  LoadScenario scenario(get_test_seed(), {.host_count = 3,
                                          .cache_size_bytes = 8 * kGiB,
                                          .storage_size_bytes = kGiB,
                                          .destage_delay = 600s,
                                          .cache_device = {.is_zero_elided = true},
                                          .storage_device = {.is_zero_elided = true},
                                          .stripes = kProductionStripes});
  SimulatedCluster& cluster = scenario.get_cluster();
  for (int index = 0; index < 30; ++index) {
    LoadedVolume& volume = scenario.add_volume("host0", 4 * kMiB, 5000);
    volume.load = {.write_fraction = 1, .queue_depth = 8};
    scenario.get_simulator().run_until([&] { return volume.completions.size() >= 600; });
    volume.load = {};
  }
  set_device_iops(cluster, NodeType::kHost, 1500);
  cluster.crash_node(cluster.get_node("host0"), CrashMode::kPowerLoss);
  scenario.run_for(60s);
  const auto status = scenario.get_simulator().run_until_ready(cluster.get_status());
  ASSERT_OK(status.get_status());
  EXPECT_EQ(status->dirty_bytes(), 0);
  EXPECT_GT(cluster.get_node("storage0").devices.front()->get_counters().written_bytes, 30 * kMiB);
}

}  // namespace
}  // namespace twinblk
