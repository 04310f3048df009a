// The capacity that a shard reports excludes the device operations for its own metadata.

#include "backend_fixture.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;
using ReportedCapacityTest = BackendFixture;

TEST_F(ReportedCapacityTest, CapacityMatchesTheRateOfWritesThatMissTheTableCache) {
  constexpr std::uint64_t kWriteCount = 2048;
  start_cluster(
      {.node_count = 3, .device_size_bytes = kGiB, .storage = {.table_cache_bytes = 2 * kMiB}});
  for (std::size_t index = 0; index < 3; ++index) {
    get_device(index).get_options().service_time = 200us;
  }
  Duration initial_busy_time{};
  for (std::uint64_t stamp = 1; stamp <= 6; ++stamp) {
    initial_busy_time = get_device(0).get_counters().service_time;
    ASSERT_TRUE(get_simulator().run_until_ready(start_scattered_write(kWriteCount, stamp)).is_ok());
  }
  const std::chrono::duration<double> busy_time =
      get_device(0).get_counters().service_time - initial_busy_time;
  const double delivered_iops = 3 * kWriteCount / busy_time.count();
  EXPECT_NEAR(static_cast<double>(cluster_->check_redundancy().load.capacity_iops), delivered_iops,
              0.15 * delivered_iops);
}

}  // namespace
}  // namespace twinblk::testing
