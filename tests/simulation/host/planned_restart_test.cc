// I20 for the blocks that a planned stop keeps in the read cache.

#include "base/probe.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kBlock = 40;
constexpr std::uint64_t kOtherBlock = 80;

class PlannedRestartTest : public ScriptedFixture {
 protected:
  // Both blocks hold 1, on the backend and in the owner's read cache.
  void SetUp() override {
    start_cluster();
    for (const std::uint64_t block : {kBlock, kOtherBlock}) {
      ASSERT_OK(write_block(*owner, block, 1));
    }
    ASSERT_OK(run_operation(destage_volume()));
    for (const std::uint64_t block : {kBlock, kOtherBlock}) {
      ASSERT_EQ(read_block(*owner, block), 1);
    }
    simulator->run_for(10ms);
  }

  void stop_owner() { simulator->run_until_ready(cluster->stop_host(*owner)); }

  void wait_for_takeover_and_destage() {
    ASSERT_TRUE(simulator->run_until([&] { return read_record().lease().host().empty(); }, 30s));
  }

  // The owner cannot reach the backend during the read.
  void expect_cached_block(std::uint64_t block, int value) {
    ASSERT_OK(run_operation(attach_volume(*owner)));
    set_backend_reachable(*owner, false);
    EXPECT_EQ(read_block(*owner, block), value);
    set_backend_reachable(*owner, true);
  }

  void start_owner() {
    cluster->start_node(*owner);
    simulator->run_for(1s);
  }
};

TEST_F(PlannedRestartTest, CacheStaysWarmThroughRepeatedRestarts) {
  for (int count = 0; count < 3; ++count) {
    stop_owner();
    start_owner();
    expect_cached_block(kBlock, 1);
  }
}

TEST_F(PlannedRestartTest, I20BlockThatTheMirrorDestagesIsDroppedAndOthersStay) {
  ASSERT_OK(write_block(*owner, kBlock, 2));
  stop_owner();
  wait_for_takeover_and_destage();
  start_owner();
  expect_cached_block(kOtherBlock, 1);
  EXPECT_EQ(read_block(*owner, kBlock), 2);
}

TEST_F(PlannedRestartTest, I20BlockOfAnUncommittedWriteIsDropped) {
  set_device_latency(*owner, 20ms);
  const Future<Status> write = get_guest(*owner).write_blocks({kBlock, 1}, 2);
  simulator->run_for(5ms);
  ASSERT_FALSE(write.is_ready());
  stop_owner();
  wait_for_takeover_and_destage();
  ASSERT_EQ(read_backend_block(kBlock), 2);
  start_owner();
  EXPECT_EQ(read_block(*owner, kBlock), 2);
}

TEST_F(PlannedRestartTest, I20CacheIsDroppedIfAnotherHostWroteTheVolume) {
  stop_owner();
  ASSERT_OK(run_operation(attach_volume(*mirror)));
  ASSERT_OK(write_block(*mirror, kBlock, 2));
  ASSERT_OK(run_operation(destage_volume()));
  start_owner();
  ASSERT_OK(run_operation(attach_volume(*owner)));
  EXPECT_EQ(read_block(*owner, kBlock), 2);
}

TEST_F(PlannedRestartTest, I20CacheOfAnOldDiskIsDropped) {
  stop_owner();
  const SimulatedDevice::Snapshot old_disk = owner->devices.front()->take_snapshot();
  start_owner();
  ASSERT_OK(write_block(*owner, kBlock, 2));
  ASSERT_OK(run_operation(destage_volume()));
  cluster->crash_node(*owner, CrashMode::kPowerLoss);
  owner->devices.front()->restore_snapshot(old_disk);
  const std::uint64_t outdated_count = get_probe_counter("cache.kept_blocks_outdated");
  start_owner();
  EXPECT_EQ(read_block(*owner, kBlock), 2);
  EXPECT_EQ(get_probe_counter("cache.kept_blocks_outdated"), outdated_count + 1);
}

}  // namespace
}  // namespace twinblk
