#include "backend/chunk/placement/shard_monitor.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace twinblk::placement {
namespace {

using namespace std::chrono_literals;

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
    monitor.record_slow_report(shard_id, "host0", TimePoint());
    monitor.record_slow_report(shard_id, "host1", TimePoint());
  }
  monitor.update_shards(map, observations, TimePoint() + std::chrono::seconds(1));
  return std::ranges::count_if(map.shards(), &proto::PlacementShard::is_suspended);
}

TEST(ShardMonitorTest, OneSlowRackIsSuspended) { EXPECT_EQ(count_suspensions(15), 15); }

TEST(ShardMonitorTest, WidespreadSlownessSuspendsNoNode) { EXPECT_EQ(count_suspensions(100), 0); }

// Five shards of equal speed. The observations concern the first.
class SlowShardTest : public testing::Test {
 protected:
  SlowShardTest() {
    for (int index = 0; index < 5; ++index) {
      observations_.push_back({.node_name = "storage" + std::to_string(index)});
      observations_.back().status.emplace().set_operation_time_us(500);
    }
    monitor_.update_shards(map_, observations_, now_);
  }

  void report_shard(const std::string& host) { monitor_.record_slow_report(0, host, now_); }

  void set_status(std::uint64_t operation_time_us, float floor_divisor) {
    observations_[0].status->set_operation_time_us(operation_time_us);
    observations_[0].status->set_floor_divisor(floor_divisor);
  }

  bool is_suspended_after_poll(Duration interval = 250ms) {
    now_ += interval;
    monitor_.update_shards(map_, observations_, now_);
    return map_.shards(0).is_suspended();
  }

  ShardMonitor monitor_{{}};
  proto::PlacementMap map_;
  std::vector<ShardObservation> observations_;
  TimePoint now_;
};

TEST_F(SlowShardTest, IsolatedReportsOfOneHostSuspendNothing) {
  for (int count = 0; count < 10; ++count) {
    report_shard("host0");
    report_shard("host0");
    EXPECT_FALSE(is_suspended_after_poll(2s));
  }
}

TEST_F(SlowShardTest, PersistentReportsOfOneHostSuspendTheShard) {
  for (const bool is_expected : {false, false, true}) {
    report_shard("host0");
    EXPECT_EQ(is_suspended_after_poll(), is_expected);
  }
}

TEST_F(SlowShardTest, OneReportAndOneFailedPollSuspendTheShard) {
  report_shard("host0");
  observations_[0].status.reset();
  observations_[0].has_timed_out = true;
  EXPECT_TRUE(is_suspended_after_poll());
}

TEST_F(SlowShardTest, ReportsAboutAnEndedSilenceDoNotSuspendTheShardAgain) {
  const std::optional<proto::ShardStatus> status = std::exchange(observations_[0].status, {});
  for (const bool is_expected : {false, true, true}) {
    EXPECT_EQ(is_suspended_after_poll(), is_expected);
  }
  observations_[0].status = status;
  EXPECT_FALSE(is_suspended_after_poll(2s));
  for (const bool is_expected : {false, false, true}) {
    report_shard("host0");
    report_shard("host1");
    EXPECT_EQ(is_suspended_after_poll(), is_expected);
  }
}

TEST_F(SlowShardTest, OneReportAndSlowDeviceSuspendTheShard) {
  report_shard("host0");
  set_status(50'000, 1);
  EXPECT_TRUE(is_suspended_after_poll());
}

TEST_F(SlowShardTest, DeviceThatLimitsFloorsIsSuspendedOnlyAfterEvictionDelay) {
  for (int index = 0; index < 20; ++index) {
    set_status(index % 4 == 3 ? 500 : 50'000, 10);
    EXPECT_FALSE(is_suspended_after_poll());
  }
  set_status(50'000, 10);
  EXPECT_FALSE(is_suspended_after_poll());
  EXPECT_TRUE(is_suspended_after_poll(1s));
}

}  // namespace
}  // namespace twinblk::placement
