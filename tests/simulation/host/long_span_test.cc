// Spans that outlast destage_delay, and whose rounds are spread over time. The delays are a tenth
// of the defaults.

#include <gmock/gmock.h>

#include "base/probe.h"
#include "base/work_counters.h"
#include "host/host_options.h"
#include "support/cluster/scripted_fixture.h"
#include "support/faults/fault_injector.h"
#include "support/simulator/environment.h"

namespace twinblk {
namespace {

void set_long_delays(ClusterOptions& options) {
  options.cache_size_bytes = 256 * kMiB;
  options.storage_size_bytes = 8 * kGiB;
  options.destage_delay = 1s;
  options.stripes.stripe_data_page_count = 256;
  options.adjust_host_options = [](HostOptions& host) { host.max_destage_delay = 30s; };
}

class LongSpanTest : public ScriptedFixture {
 protected:
  static constexpr std::uint64_t kRecordBlockCount = 32;
  // Gives 2.5 MiB/s, so a span of 6 s has three full rounds.
  static constexpr Duration kBusyInterval = 50ms;

  void SetUp() override { set_long_delays(options); }

  // Writes consecutive ranges, and returns the time at which `is_done` became true.
  Duration write_until(Duration interval, const std::function<bool()>& is_done) {
    const Duration start_time = simulator->get_elapsed_time();
    for (Duration time = start_time; !is_done() && time < start_time + 60s; time += interval) {
      const std::uint64_t block = write_count_++ * kRecordBlockCount % block_count_;
      EXPECT_TRUE(
          run_operation(get_guest(*owner).write_blocks({block, kRecordBlockCount}, 1)).is_ok());
      simulator->run_for(time + interval - simulator->get_elapsed_time());
    }
    return simulator->get_elapsed_time() - start_time;
  }
  Duration write_until_commit(Duration interval) {
    const std::uint64_t count = commit_count_;
    return write_until(interval, [&] { return commit_count_ > count; });
  }
  Duration write_until_stripes(std::uint64_t block_count) {
    return write_until(kBusyInterval, [&] { return count_destaged_blocks() >= block_count; });
  }
  std::uint64_t count_destaged_blocks() const {
    return get_work_count(WorkKind::kDestagedStripeBlocks) - initial_block_count_;
  }

  const std::atomic<std::uint64_t>& commit_count_ = get_probe_counter("host.span_committed");
  const std::uint64_t initial_block_count_ = get_work_count(WorkKind::kDestagedStripeBlocks);
  std::uint64_t block_count_ = 4096;
  std::uint64_t write_count_ = 0;
};

MATCHER_P2(is_between, low, high, "") {
  *result_listener << "duration_ms=" << arg / 1ms;
  return arg >= low && arg <= high;
}

TEST_F(LongSpanTest, LightVolumeAbsorbsTheOverwritesOfTheLongestDelay) {
  block_count_ = 2 * kRecordBlockCount;
  start_cluster();
  EXPECT_THAT(write_until_commit(500ms), is_between(30s, 31s));
  EXPECT_EQ(count_destaged_blocks(), block_count_);
}

TEST_F(LongSpanTest, SpanStartsAfterTheLastWrite) {
  start_cluster();
  const std::uint64_t count = commit_count_;
  write_until(500ms, [&] { return write_count_ == 8; });
  EXPECT_EQ(commit_count_, count);
  simulator->run_for(800ms);
  EXPECT_EQ(query_trim_sequence(*mirror), 8);
}

TEST_F(LongSpanTest, SpansAreShortUntilTheUpgradeIsFinalized) {
  options.is_finalized = false;
  start_cluster();
  EXPECT_THAT(write_until_commit(kBusyInterval), is_between(1s, 1300ms));
}

TEST_F(LongSpanTest, BusyVolumeIsDestagedInSpacedRounds) {
  start_cluster();
  EXPECT_THAT(write_until_stripes(1024), is_between(6s, 6300ms));
  EXPECT_THAT(write_until_stripes(2048), is_between(600ms, 1s));
  EXPECT_THAT(write_until_stripes(3072), is_between(600ms, 1s));
  EXPECT_THAT(write_until_commit(kBusyInterval), is_between(600ms, 1s));
}

TEST_F(LongSpanTest, SpanOfASmallBudgetExceedsAQuarterAndDelaysNoWrite) {
  options.cache_size_bytes = 128 * kMiB;
  start_cluster();
  constexpr std::uint64_t kBudgetBlockCount = 128 * kMiB / 5 * 4 / 5 / kBlockSize;
  write_until_commit(kBusyInterval);
  EXPECT_GT(count_destaged_blocks(), kBudgetBlockCount * 39 / 100);
  EXPECT_EQ(
      write_until(kBusyInterval, [&, end = write_count_ + 200] { return write_count_ == end; }),
      200 * kBusyInterval);
}

// The budget holds 1.8 s of the writes. A silent root replica stalls commits for less than 1.5 s.
TEST_F(LongSpanTest, BudgetThatHoldsAStorageFailureCoversItAtTheEndOfASpan) {
  constexpr Duration kInterval = 10ms;
  options.cache_size_bytes = 145 * kMiB;
  options.stripes.map_memory_bytes = 64 * kMiB;
  start_cluster();
  const auto write_for = [&](Duration duration) {
    const std::uint64_t end_count = write_count_ + static_cast<std::uint64_t>(duration / kInterval);
    return write_until(kInterval, [&] { return write_count_ == end_count; });
  };
  write_for(3s);
  write_until_commit(kInterval);
  const Duration period = write_until_commit(kInterval);
  write_for(period - 3 * kInterval);
  set_storage_paused(true);
  EXPECT_EQ(write_for(1400ms) / 1ms, 1400) << "period_ms=" << period / 1ms;
}

TEST_F(LongSpanTest, SpanIsReadInTheOrderOfTheLog) {
  options.recent_data_bytes = 0;
  start_cluster();
  constexpr std::uint64_t kRecordCount = 2048;
  for (std::uint64_t index = 0; index < kRecordCount; ++index) {
    ASSERT_OK(write_block(*owner, index * 1201 % kRecordCount * 2, static_cast<int>(index % 200)));
  }
  const SimulatedDevice& device = *owner->devices.front();
  const std::uint64_t read_count = device.get_counters().read_count;
  ASSERT_OK(run_operation(destage_volume()));
  EXPECT_LT(device.get_counters().read_count - read_count, kRecordCount / 12);
  EXPECT_EQ(read_backend_block(2402), 1);
}

enum class SpanEvent : std::uint8_t { kSnapshot, kDetach, kDrain, kLostMirror };

// The second parameter is true if the event finds a span in progress.
class SpanEventTest : public LongSpanTest,
                      public testing::WithParamInterface<std::tuple<SpanEvent, bool>> {
 protected:
  Future<Status> start_event(SpanEvent event) {
    if (event == SpanEvent::kSnapshot) {
      admin::v1::CreateSnapshotsRequest request;
      request.add_names(fmt::format("{}@first", kVolumeName));
      co_return (co_await cluster->call_manager(&Manager::create_snapshots, request, 20s))
          .get_status();
    }
    if (event == SpanEvent::kDrain) {
      admin::v1::DrainNodeRequest request;
      request.set_name(mirror->name);
      request.set_mode(admin::v1::DrainNodeRequest::START);
      co_return (co_await cluster->call_manager(&Manager::drain_node, request, 20s)).get_status();
    }
    if (event == SpanEvent::kDetach) {
      co_return co_await detach_volume();
    }
    cluster->crash_node(*mirror, CrashMode::kProcessKill);
    co_return Status();
  }
};

// The delay after the last write is 10 s here, so only the event can start the destage.
TEST_P(SpanEventTest, BacklogIsDestagedAtOnce) {
  const auto [event, is_in_progress] = GetParam();
  options.destage_delay = 10s;
  options.cache_size_bytes = 512 * kMiB;
  block_count_ = 8192;
  volume_size_bytes = block_count_ * kBlockSize;
  start_cluster();
  if (is_in_progress) {
    write_until_stripes(1);
  } else {
    write_until(kBusyInterval, [&] { return write_count_ == 40; });
  }
  ASSERT_EQ(query_trim_sequence(*owner), 0);
  const Duration start_time = simulator->get_elapsed_time();
  ASSERT_OK(run_operation(start_event(event)));
  while (std::max(read_record().trim_sequence(), query_trim_sequence(*owner)) < write_count_ &&
         simulator->get_elapsed_time() < start_time + kTimeout) {
    simulator->run_for(50ms);
  }
  EXPECT_THAT(simulator->get_elapsed_time() - start_time, is_between(0s, 2s));
}

INSTANTIATE_TEST_SUITE_P(Events, SpanEventTest,
                         testing::Combine(testing::Values(SpanEvent::kSnapshot, SpanEvent::kDetach,
                                                          SpanEvent::kDrain,
                                                          SpanEvent::kLostMirror),
                                          testing::Bool()));

class LongSpanFaultTest : public testing::TestWithParam<std::uint64_t> {};

// The faults begin while a span has staged stripes and waits for its next round.
TEST_P(LongSpanFaultTest, HistoryIsValid) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  ScenarioOptions options{.volumes = {{.size_bytes = 16 * kMiB,
                                       .max_think_time = 150ms,
                                       .max_request_blocks = 64,
                                       .multi_block_fraction = 0.8,
                                       .write_fraction = 0.8,
                                       .hot_fraction = 0.1}}};
  set_long_delays(options.cluster);
  Scenario scenario(GetParam() + 100'000 * (get_test_seed() - 1), options);
  ASSERT_OK(scenario.start_volumes());
  const auto& delay_count = get_probe_counter("host.destage_round_delayed");
  ASSERT_TRUE(scenario.get_simulator().run_until(
      [&, initial_count = delay_count.load()] { return delay_count > initial_count; }, 60s));
  FaultInjector injector(scenario, DataLoss::kNone);
  ASSERT_OK(injector.inject_faults(8s));
  Status progress = scenario.verify_recovery();
  progress = progress.is_ok() ? scenario.check_volumes() : progress;
  ASSERT_OK(scenario.check_histories());
  ASSERT_OK(progress);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LongSpanFaultTest,
                         testing::Range<std::uint64_t>(
                             1, 1 + read_environment_integer("TWINBLK_LONG_SPAN_SEED_COUNT", 3)),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace twinblk
