// A cache device that works, but is slow or leaves some reads unanswered.

#include <gmock/gmock.h>

#include "metadata/lease/witness_host.h"
#include "support/checkers/targets/target_check.h"
#include "support/cluster/scripted_fixture.h"

namespace twinblk {
namespace {

class SlowCacheDeviceTest : public ScriptedFixture {
 protected:
  void start_with_large_cache(std::uint64_t seed = 1) {
    options.cache_size_bytes = 512 * kMiB;
    options.storage_size_bytes = kLargeDriveBytes;
    options.destage_delay = 100ms;
    start_cluster(seed);
  }

  // Keeps 2 MiB in flight until the fragment is sealed or `timeout` has passed. Returns the rate of
  // the writes, or nothing after a seal.
  std::optional<double> write_until_seal(Duration timeout) {
    const std::uint64_t epoch = read_record().epoch();
    const Duration start_time = simulator->get_elapsed_time();
    std::vector<Future<Status>> writes(32);
    double write_count = 0;
    while (simulator->get_elapsed_time() - start_time < timeout) {
      if (read_record().epoch() != epoch) {
        return std::nullopt;
      }
      for (std::uint64_t index = 0; index < writes.size(); ++index) {
        if (!writes[index].is_pending()) {
          writes[index] = get_guest(*owner).write_blocks({16 * index, 16}, 1);
          ++write_count;
        }
      }
      simulator->run_for(1ms);
    }
    return write_count / std::chrono::duration<double>(timeout).count();
  }
};

class VaryingLatencyTest : public SlowCacheDeviceTest,
                           public testing::WithParamInterface<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, VaryingLatencyTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(VaryingLatencyTest, BusyMirrorIsReplaced) {
  start_with_large_cache(GetParam());
  mirror->devices.front()->get_options().max_latency = 100ms;
  ASSERT_EQ(write_until_seal(3s), std::nullopt);
  EXPECT_NE(&find_current_mirror(), mirror);
}

TEST_P(VaryingLatencyTest, DevicesThatAllVaryAreKept) {
  start_with_large_cache(GetParam());
  for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    host->devices.front()->get_options().max_latency = 100ms;
  }
  EXPECT_NE(write_until_seal(10s), std::nullopt);
}

TEST_P(VaryingLatencyTest, WritesCompleteAlthoughEveryDeviceTakesSeconds) {
  start_with_large_cache(GetParam());
  for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
    set_device_latency(*host, 2s);
  }
  const Duration start_time = simulator->get_elapsed_time();
  for (std::uint64_t block = 0; block < 12; ++block) {
    ASSERT_OK(run_operation(get_guest(*owner).write_blocks({block, 1}, 1), 45s));
  }
  EXPECT_LT((simulator->get_elapsed_time() - start_time) / 1s, 120);
}

// Every cache device has been so slow that five successive fragments committed nothing.
class StallAfterSlowPeriodTest : public SlowCacheDeviceTest {
 protected:
  void SetUp() override {
    start_with_large_cache();
    set_all_latencies(3s);
    ASSERT_OK(run_operation(get_guest(*owner).write_blocks({0, 1}, 1), 45s));
    // A witness that stays slow is replaced, together with the fragment.
    set_device_latency(cluster->get_node(get_witness_host(*read_record().fragments().rbegin())),
                       100us);
  }

  void set_all_latencies(Duration latency) {
    for (SimulatedNode* host : cluster->list_nodes(NodeType::kHost)) {
      set_device_latency(*host, latency);
    }
  }

  void write_serially(Duration duration) {
    const Duration end_time = simulator->get_elapsed_time() + duration;
    while (simulator->get_elapsed_time() < end_time) {
      ASSERT_OK(write_block(*owner, 0, 2));
      simulator->run_for(100ms);
    }
  }

  // Starts a write, and returns the time until the fragment is replaced.
  double measure_replacement_ms() {
    const std::uint64_t epoch = read_record().epoch();
    const Duration start_time = simulator->get_elapsed_time();
    Future<Status> write = get_guest(*owner).write_blocks({0, 1}, 3);
    while (read_record().epoch() == epoch && simulator->get_elapsed_time() < start_time + 30s) {
      simulator->run_for(5ms);
    }
    const Duration duration = simulator->get_elapsed_time() - start_time;
    EXPECT_TRUE(run_operation(std::move(write), 45s).is_ok());
    return std::chrono::duration<double, std::milli>(duration).count();
  }

  void isolate_mirror() { cluster->get_fabric().set_isolated(find_current_mirror().name, true); }
};

TEST_F(StallAfterSlowPeriodTest, FragmentIsKeptWhileEveryDeviceStaysSlow) {
  const std::uint64_t epoch = read_record().epoch();
  write_serially(60s);
  EXPECT_EQ(read_record().epoch(), epoch);
}

TEST_F(StallAfterSlowPeriodTest, SilentMirrorIsReplacedWithin250Ms) {
  set_all_latencies(100us);
  write_serially(12s);
  isolate_mirror();
  EXPECT_LT(measure_replacement_ms(), 250);
}

TEST_F(StallAfterSlowPeriodTest, SilentMirrorDoesNotGetTheTimeoutOfASlowDevice) {
  write_serially(12s);
  isolate_mirror();
  // The owner's device takes 3 s, and two copies without progress have 1 s.
  EXPECT_LT(measure_replacement_ms(), 1100);
}

TEST_F(StallAfterSlowPeriodTest, HungDeviceOfAnIdleVolumeIsReplacedWithin250Ms) {
  set_all_latencies(100us);
  simulator->run_for(12s);
  set_device_latency(find_current_mirror(), 1h);
  EXPECT_LT(measure_replacement_ms(), 250);
}

TEST_F(StallAfterSlowPeriodTest, HungDeviceOfABusyVolumeIsReplacedWithin250Ms) {
  set_all_latencies(100us);
  write_serially(12s);
  set_device_latency(find_current_mirror(), 1h);
  EXPECT_LT(measure_replacement_ms(), 250);
}

TEST_F(StallAfterSlowPeriodTest, SilentMirrorOfAYoungFragmentIsReplacedWithin250Ms) {
  set_all_latencies(100us);
  write_serially(1s);
  isolate_mirror();
  EXPECT_LT(measure_replacement_ms(), 250);
}

TEST_F(StallAfterSlowPeriodTest, HungDeviceAmongSlowOnesIsReplacedWithin4Seconds) {
  set_device_latency(find_current_mirror(), 1h);
  expect_at_most("replacement_ms", measure_replacement_ms(), 4000,
                 ExpectedFailure{.regression_limit = 20'000});
}

// With 2 MiB in flight, it behaves like a saturated device of 40 MB/s, so its comparison takes 3 s.
TEST_F(SlowCacheDeviceTest, BusyMirrorWithConstantHighLatencyIsReplaced) {
  start_with_large_cache();
  ASSERT_NE(write_until_seal(20ms), std::nullopt);
  SimulatedDeviceOptions& device = mirror->devices.front()->get_options();
  device.min_latency = 50ms;
  device.max_latency = 50ms;
  ASSERT_EQ(write_until_seal(5s), std::nullopt);
  EXPECT_NE(&find_current_mirror(), mirror);
}

TEST_F(SlowCacheDeviceTest, HungReadOfTheReadCacheDegradesTheHealth) {
  start_cluster();
  ASSERT_OK(write_block(*owner, 0, 1));
  ASSERT_OK(run_operation(destage_volume()));
  ASSERT_OK(wait_for_full_health());
  SimulatedDevice& device = *owner->devices.front();
  for (int count = 0; count < 4; ++count) {
    ASSERT_EQ(read_block(*owner, 0), 1);
    simulator->run_for(1s);
  }
  // The log of an idle host has only the first quarter.
  const std::uint64_t block_count = device.get_size_bytes() / kBlockSize;
  for (std::uint64_t block = block_count / 2; block < block_count; ++block) {
    device.make_block_hang(block);
  }
  ASSERT_EQ(read_block(*owner, 0), 1);
  simulator->run_for(11s);
  const Result<admin::v1::ClusterStatus> status = run_operation(cluster->get_status());
  EXPECT_EQ(status->health(), "degraded");
  EXPECT_THAT(status->problems(), testing::ElementsAre(testing::HasSubstr("of the read cache")));
  ASSERT_OK(write_block(*owner, 0, 2));
  EXPECT_EQ(read_block(*owner, 0), 2);
}

}  // namespace
}  // namespace twinblk
