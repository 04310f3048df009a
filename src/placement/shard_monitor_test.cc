#include "placement/shard_monitor.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace twinblk::placement {
namespace {

// Returns the number of suspended nodes, of 300, after hosts have reported some as slow.
std::ptrdiff_t count_suspensions(std::uint32_t reported_count) {
  std::vector<ShardObservation> observations(300);
  for (std::size_t index = 0; index < observations.size(); ++index) {
    observations[index].node_name = "storage" + std::to_string(index);
    observations[index].status.emplace();
  }
  ShardMonitor monitor({});
  proto::PlacementMap map;
  monitor.update_shards(map, observations, TimePoint());
  for (std::uint32_t shard_id = 0; shard_id < reported_count; ++shard_id) {
    monitor.record_slow_report(shard_id);
  }
  monitor.update_shards(map, observations, TimePoint() + std::chrono::seconds(1));
  return std::ranges::count_if(map.shards(), &proto::PlacementShard::is_suspended);
}

TEST(ShardMonitorTest, OneSlowRackIsSuspended) { EXPECT_EQ(count_suspensions(15), 15); }

TEST(ShardMonitorTest, WidespreadSlownessSuspendsNoNode) { EXPECT_EQ(count_suspensions(100), 0); }

}  // namespace
}  // namespace twinblk::placement
