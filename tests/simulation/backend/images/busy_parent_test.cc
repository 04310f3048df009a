// Reads of a snapshot whose volume is overwritten and collected meanwhile.

#include "simulation/backend/images/clone_fixture.h"

namespace twinblk {
namespace {

class BusyParentTest : public CloneFixture {
 protected:
  static constexpr std::uint64_t kBlockCount = 4096;

  void SetUp() override {
    options.storage_count = 3;
    options.destage_delay = 50ms;
    options.storage_size_bytes = 256 * kMiB;
    start_cluster({0, kBlockCount});
    create_snapshot("source@base");
    writer = overwrite_source();
    simulator.run_for(5s);
    const std::string mirror = apply_command(&Manager::show_volume, "source").mirror_host();
    reader_host = mirror == "host1" ? "host2" : "host1";
    attach_new_clone("clone", "source@base", reader_host);
    ASSERT_EQ(read_blocks("clone", {0, 1}), 1);
    simulator.run_for(1s);
  }

  Future<> overwrite_source() {
    for (std::uint64_t index = 0;; ++index) {
      const BlockRange range{index * 37 % (kBlockCount / 16) * 16, 16};
      require_success(co_await guests.at("source")->write_blocks(range, 2));
      co_await cluster->get_operator_loop().sleep_for(10ms);
    }
  }

  static std::uint64_t count_reloads() {
    return get_probe_counter("stripe_volume.snapshot_reader_reloaded_root");
  }

  // Returns the longest of `count` uncached reads, between which the parent has checkpoints.
  Duration measure_reads(std::uint64_t count) {
    const std::uint64_t reload_count = count_reloads();
    Duration max_latency{};
    for (std::uint64_t index = 1; index <= count; ++index) {
      const Duration start_time = simulator.get_elapsed_time();
      EXPECT_EQ(read_blocks("clone", {next_block += 170, 1}), 1);
      max_latency = std::max(max_latency, simulator.get_elapsed_time() - start_time);
      simulator.run_for(300ms);
    }
    EXPECT_GT(count_reloads(), reload_count);
    return max_latency;
  }

  std::string reader_host;
  std::uint64_t next_block = 0;
  Future<> writer;
};

TEST_F(BusyParentTest, DistantReaderFinishesAndThenPinsNoSpace) {
  const std::uint64_t usual_bytes = cluster->count_stored_bytes();
  cluster->get_fabric().set_extra_latency(reader_host, 75ms);
  simulator.run_for(3s);
  EXPECT_LT(measure_reads(3), 20s);
  EXPECT_GT(get_probe_counter("stripe_root.deletion_waited_for_reader"), 0U);
  simulator.run_for(15s);
  EXPECT_LT(cluster->count_stored_bytes(), usual_bytes * 3 / 2);
}

TEST_F(BusyParentTest, HungReaderKeepsNoPin) {
  const std::uint64_t usual_bytes = cluster->count_stored_bytes();
  const std::uint64_t pin_count = get_probe_counter("stripe_volume.root_pinned");
  cluster->get_fabric().set_extra_latency(reader_host, 75ms);
  const Future<Result<int>> read = guests.at("clone")->read_blocks({2048, 1});
  ASSERT_TRUE(simulator.run_until(
      [&] { return get_probe_counter("stripe_volume.root_pinned") > pin_count; }, 20s));
  // It still reaches the root's replicas, so it could renew its pin.
  cluster->set_units_reachable(cluster->get_node(reader_host), false);
  simulator.run_for(30s);
  // Each of its rarer and rarer attempts pins a root for some seconds.
  int pinned_seconds = 0;
  for (int seconds = 0; seconds < 40; ++seconds) {
    simulator.run_for(1s);
    pinned_seconds += cluster->count_stored_bytes() > usual_bytes * 3 / 2 ? 1 : 0;
  }
  EXPECT_FALSE(read.is_ready());
  EXPECT_LT(pinned_seconds, 15);
}

TEST_F(BusyParentTest, KilledStorageNodeDelaysNoRead) {
  cluster->crash_node(cluster->get_node("storage1"), CrashMode::kProcessKill);
  simulator.run_for(5s);
  EXPECT_LT(measure_reads(20), 300ms);
}

TEST_F(BusyParentTest, SilentStorageNodeDelaysNoRead) {
  cluster->crash_node(cluster->get_node("storage1"), CrashMode::kPowerLoss);
  simulator.run_for(5s);
  EXPECT_LT(measure_reads(20), 300ms);
}

TEST_F(BusyParentTest, ReadsNeedNeitherTheManagersNorOneStorageNode) {
  kill_managers();
  EXPECT_LT(measure_reads(3), 300ms);
  cluster->crash_node(cluster->get_node("storage1"), CrashMode::kPowerLoss);
  simulator.run_for(5s);
  EXPECT_LT(measure_reads(20), 300ms);
}

}  // namespace
}  // namespace twinblk
