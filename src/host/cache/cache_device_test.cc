#include "host/cache/cache_device.h"

#include <gtest/gtest.h>

#include "simulation/simulated_device.h"
#include "simulation/simulator.h"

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
