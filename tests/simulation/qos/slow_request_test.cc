// The stage that the log and `volume show` give for a slow request, and the reported activity.

#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "host/host_shard.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

using testing::Contains;
using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;

class SlowRequestTest : public ScriptedFixture {
 protected:
  void start_with_threshold(Duration threshold) {
    options.adjust_host_options = [threshold](HostOptions& host) {
      host.slow_request_threshold = threshold;
    };
    start_cluster();
    spdlog::set_default_logger(std::make_shared<spdlog::logger>("captured", sink));
  }

  // The map answers for an unwritten block, so only a stored one that is not cached needs a drive.
  void start_with_uncached_block() {
    start_with_threshold(1s);
    const auto logger = spdlog::default_logger();
    logger->set_level(spdlog::level::off);
    ASSERT_OK(write_block(*owner, 0, 1));
    ASSERT_OK(run_operation(destage_volume()));
    cluster->crash_node(*owner, CrashMode::kProcessKill);
    cluster->start_node(*owner);
    ASSERT_OK(write_block(*owner, 1, 1));
    simulator->run_for(15s);
    logger->set_level(spdlog::level::info);
  }

  std::vector<std::string> list_log_lines(const std::string& text) const {
    std::vector<std::string> lines = sink->last_formatted();
    std::erase_if(lines, [&](const std::string& line) { return line.find(text) == line.npos; });
    return lines;
  }

  void expect_lines(const std::string& state, const std::string& details) const {
    const std::vector<std::string> lines = list_log_lines("slow request " + state);
    EXPECT_THAT(lines, Contains(HasSubstr("volume=volume0")));
    EXPECT_THAT(lines, Each(HasSubstr(details)));
  }

  // Checks that the request is logged while it waits, and again after `end_fault` lets it complete.
  template <typename T>
  void expect_stage(
      Future<T> request, Duration wait_duration, const std::string& details,
      const std::function<void()>& end_fault = [] {}) {
    simulator->run_for(wait_duration);
    ASSERT_FALSE(request.is_ready());
    expect_lines("is pending", details);
    EXPECT_THAT(list_log_lines("slow request completed"), IsEmpty());
    end_fault();
    ASSERT_TRUE(run_operation(std::move(request)).is_ok());
    expect_lines("completed", details);
  }

  Future<Status> start_write(BlockRange range = {0, 1}) {
    return get_guest(*owner).write_blocks(range, 1);
  }

  void set_limit(std::uint64_t limit_iops) {
    admin::v1::UpdateVolumeRequest request;
    request.set_name(kVolumeName);
    request.set_paid_iops(limit_iops);
    request.set_limit_iops(limit_iops);
    ASSERT_TRUE(
        run_operation(cluster->call_manager(&Manager::update_volume, request, kTimeout)).is_ok());
  }

  void set_other_hosts_paused(bool is_paused) {
    for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
      if (host != owner) {
        cluster->set_paused(*host, is_paused);
      }
    }
  }

  admin::v1::VolumeActivity get_activity() {
    const admin::v1::ListBusiestVolumesRequest request;
    return run_operation(cluster->call_manager(&Manager::list_busiest_volumes, request, kTimeout))
        ->volumes(0)
        .activity();
  }

  std::shared_ptr<spdlog::sinks::ringbuffer_sink_st> sink =
      std::make_shared<spdlog::sinks::ringbuffer_sink_st>(10'000);
};

TEST_F(SlowRequestTest, WriteWaitsForLimit) {
  start_with_threshold(1s);
  set_limit(10);
  expect_stage(start_write({0, 256}), 2s, "operation=write stage=limit ");
}

TEST_F(SlowRequestTest, ReadWaitsForLimit) {
  start_with_threshold(1s);
  set_limit(4);
  ASSERT_OK(run_operation(start_write({0, 64})));
  expect_stage(get_guest(*owner).read_block(0), 2s, "operation=read stage=limit ");
}

TEST_F(SlowRequestTest, WriteWaitsForDirtyBudget) {
  start_with_threshold(1s);
  set_storage_paused(true);
  expect_stage(start_write({0, 2048}), 5s, "operation=write stage=dirty_budget ", [this] {
    EXPECT_EQ(get_activity().slow_stage(), "dirty_budget");
    set_storage_paused(false);
  });
}

TEST_F(SlowRequestTest, WriteWaitsForOpenFragment) {
  start_with_threshold(1s);
  cluster->crash_node(*owner, CrashMode::kProcessKill);
  set_other_hosts_paused(true);
  cluster->start_node(*owner);
  expect_stage(start_write(), 3s, "operation=write stage=lease ",
               [this] { set_other_hosts_paused(false); });
}

TEST_F(SlowRequestTest, ReadWaitsForLease) {
  start_with_threshold(1s);
  set_other_hosts_paused(true);
  simulator->run_for(2s);
  expect_stage(get_guest(*owner).read_block(0), 3s, "operation=read stage=lease ",
               [this] { set_other_hosts_paused(false); });
}

// The next three stay below the stall timeout, which would replace the copy.
TEST_F(SlowRequestTest, WriteWaitsForLocalCopy) {
  start_with_threshold(40ms);
  set_device_latency(*owner, 100ms);
  expect_stage(start_write(), 80ms, "operation=write stage=local_copy ");
}

TEST_F(SlowRequestTest, WriteWaitsForMirror) {
  start_with_threshold(40ms);
  set_device_latency(*mirror, 100ms);
  expect_stage(start_write(), 80ms, "operation=write stage=mirror ");
}

TEST_F(SlowRequestTest, WriteWaitsForBothCopies) {
  start_with_threshold(40ms);
  set_device_latency(*owner, 100ms);
  set_device_latency(*mirror, 100ms);
  expect_stage(start_write(), 80ms, "operation=write stage=both_copies ");
}

TEST_F(SlowRequestTest, ReadWaitsForLog) {
  options.recent_data_bytes = 0;
  start_with_threshold(40ms);
  ASSERT_OK(write_block(*owner, 0, 1));
  set_device_latency(*owner, 100ms);
  set_device_latency(*mirror, 100ms);
  expect_stage(get_guest(*owner).read_block(0), 80ms, "operation=read stage=log_read ");
}

TEST_F(SlowRequestTest, ReadWaitsForBackend) {
  start_with_uncached_block();
  set_storage_paused(true);
  expect_stage(get_guest(*owner).read_block(0), 3s, "operation=read stage=backend_read ",
               [this] { set_storage_paused(false); });
}

TEST_F(SlowRequestTest, PartialWriteWaitsForBackend) {
  start_with_uncached_block();
  set_storage_paused(true);
  expect_stage(get_guest(*owner).write_bytes({512, 512}, 1), 3s,
               "operation=write stage=backend_read ", [this] { set_storage_paused(false); });
}

TEST_F(SlowRequestTest, PauseOfHostIsAttributedToEventLoop) {
  start_with_threshold(100ms);
  set_device_latency(*owner, 2ms);
  Future<Status> write = start_write();
  simulator->run_for(1ms);
  cluster->set_paused(*owner, true);
  simulator->run_for(120ms);
  cluster->set_paused(*owner, false);
  ASSERT_OK(run_operation(std::move(write)));
  expect_lines("completed", "stage=event_loop ");
}

TEST_F(SlowRequestTest, LogIsRateLimited) {
  start_with_threshold(40ms);
  set_limit(10);
  for (int index = 0; index < 150; ++index) {
    ASSERT_OK(write_block(*owner, 0, 1));
  }
  EXPECT_EQ(list_log_lines("slow request is pending").size(), 2);
  const std::vector<std::string> lines = list_log_lines("slow request completed");
  ASSERT_EQ(lines.size(), 2);
  EXPECT_THAT(lines[1], testing::ContainsRegex("unlogged_count=(99|100)"));
}

TEST_F(SlowRequestTest, ActivityHasLatencyAndDirtyAgeAndThenExpires) {
  start_with_threshold(1s);
  set_device_latency(*mirror, 10ms);
  ASSERT_OK(write_block(*owner, 0, 1));
  simulator->run_for(3s);
  ASSERT_OK(write_block(*owner, 1, 1));
  EXPECT_EQ(read_block(*owner, 0), 1);
  EXPECT_NEAR(static_cast<double>(get_activity().write_p50_us()), 11'500, 1500);
  EXPECT_NEAR(static_cast<double>(get_activity().oldest_dirty_age_ms()), 3000, 100);
  EXPECT_EQ(get_activity().recent_hit_bytes(), kBlockSize);

  ASSERT_OK(run_operation(destage_volume()));
  simulator->run_for(11s);
  EXPECT_EQ(get_activity().oldest_dirty_age_ms(), 0);
  EXPECT_EQ(get_activity().write_p99_us(), 0);
  EXPECT_EQ(get_activity().recent_hit_bytes(), 0);
  ASSERT_OK(write_block(*owner, 2, 1));
  EXPECT_LT(get_activity().oldest_dirty_age_ms(), 100);
  EXPECT_EQ(get_activity().completed_io_count(), 4);
  EXPECT_THAT(list_log_lines("slow request"), IsEmpty());
}

}  // namespace
}  // namespace twinblk
