#include "host/device/cache_device.h"

#include <gtest/gtest.h>

#include "host/read_cache/model_backend.h"
#include "support/simulator/simulated_device.h"
#include "support/simulator/simulator.h"

namespace twinblk {
namespace {

using std::chrono::seconds;

class CacheBoundaryTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kDeviceBytes = 256 * kMiB;

  void reserve_burst() { simulator.run_until_ready(cache->reserve_space(kDeviceBytes / 3)); }

  Simulator simulator;
  SimulatedEventLoop loop{simulator};
  SimulatedDevice device{loop, kDeviceBytes};
  std::unique_ptr<CacheDevice> cache =
      simulator.run_until_ready(CacheDevice::open_device(loop, device));
};

TEST_F(CacheBoundaryTest, LogKeepsSpaceFor30SecondsAndReturnsItWithin40) {
  reserve_burst();
  const std::uint64_t raised_limit = cache->get_log_limit_bytes();
  EXPECT_GT(raised_limit, kDeviceBytes / 3);
  simulator.run_for(seconds(30));
  EXPECT_EQ(cache->get_log_limit_bytes(), raised_limit);
  simulator.run_for(seconds(10));
  EXPECT_EQ(cache->get_log_limit_bytes(), kDeviceBytes / 4);
}

TEST_F(CacheBoundaryTest, RepeatedBurstsKeepTheLimit) {
  reserve_burst();
  const std::uint64_t raised_limit = cache->get_log_limit_bytes();
  for (int index = 0; index < 5; ++index) {
    simulator.run_for(seconds(28));
    EXPECT_EQ(cache->get_log_limit_bytes(), raised_limit);
    reserve_burst();
  }
}

// The erasure of the saved index is lost, and the log then grows into that cache's space.
TEST_F(CacheBoundaryTest, OutdatedSavedCacheLeavesTheLogBeforeTheDeviceIsOpen) {
  const auto restart = [&] {
    cache.reset();
    device.crash(CrashMode::kProcessKill);
    cache = simulator.run_until_ready(CacheDevice::open_device(loop, device));
  };
  ModelVolume volume{.id = 1};
  ReadStatistics statistics;
  auto view = cache->get_read_cache().wrap_volume(std::make_unique<ModelBackend>(loop, volume),
                                                  kGiB, statistics);
  ASSERT_TRUE(simulator.run_until_ready(view->read({0, 1})).is_ok());
  simulator.run_for(seconds(1));
  view->keep_blocks({.object_id = 1}, {});
  view.reset();
  simulator.run_until_ready(cache->save_read_cache());
  const Buffer root_page = device.get_contents(kDeviceBytes - kBlockSize, kBlockSize);
  restart();
  reserve_burst();
  const BlockData data = BlockData::from_bytes(Buffer::allocate_zeroed(64 * kBlockSize));
  for (std::uint64_t sequence = 1; sequence <= 400; ++sequence) {
    const Record record{{VolumeId{1}, Epoch{1}, Sequence{sequence}}, {{0, 64}}, data};
    ASSERT_TRUE(simulator.run_until_ready((*cache->get_log())->append(record)).is_ok());
  }
  ASSERT_TRUE(simulator
                  .run_until_ready(
                      device.write(kDeviceBytes - kBlockSize, {root_page}, Durability::kSynced))
                  .is_ok());
  restart();
  ASSERT_GT(cache->get_log_limit_bytes(), kDeviceBytes / 3);
  EXPECT_TRUE(cache->get_read_cache().set_start_offset(cache->get_log_limit_bytes()).is_ready());
}

TEST(CacheDeviceTest, HungDeviceOpensWithoutLogAndSlowDeviceWithIt) {
  for (const bool is_hung : {true, false}) {
    Simulator simulator;
    SimulatedEventLoop loop{simulator};
    SimulatedDevice device{loop, 64 * kMiB};
    const Duration latency = seconds(is_hung ? 100'000 : 20);
    device.get_options() = {.min_latency = latency, .max_latency = latency};
    bool has_recovered = false;
    auto cache = CacheDevice::open_device(loop, device, [&] { has_recovered = true; });
    simulator.run_for(seconds(is_hung ? 35 : 1000));
    ASSERT_TRUE(cache.is_ready());
    EXPECT_EQ(cache.get_value()->get_log().is_ok(), !is_hung);
    EXPECT_FALSE(has_recovered);
    simulator.run_for(latency);
    EXPECT_EQ(has_recovered, is_hung);
  }
}

}  // namespace
}  // namespace twinblk
