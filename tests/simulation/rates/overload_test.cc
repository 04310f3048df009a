// Large volumes overload one resource beside small ones that stay within their paid rates.

#include <gmock/gmock.h>

#include "base/probe.h"
#include "support/checkers/targets/target_check.h"
#include "support/cluster/overload_scenario.h"
#include "support/cluster/scenario_fixture.h"

namespace twinblk {
namespace {

using testing::Contains;

double count_seals() { return static_cast<double>(get_probe_counter("host.live_fragment_sealed")); }

struct OverloadCase {
  const char* name;
  OverloadOptions options;
  const char* expected_reason;
};

std::ostream& operator<<(std::ostream& stream, const OverloadCase& overload_case) {
  return stream << overload_case.name;
}

class OverloadTest : public testing::TestWithParam<OverloadCase> {
 protected:
  static void SetUpTestSuite() {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
  }
};

TEST_P(OverloadTest, GoodputAndPaidRatesHoldAndLatencyRecovers) {
  OverloadScenario scenario(get_test_seed(), GetParam().options);
  const std::vector<LoadedVolume*>& small_volumes = scenario.get_small_volumes();
  const std::vector<LoadedVolume*>& large_volumes = scenario.get_large_volumes();
  const double initial_seal_count = count_seals();
  const Duration quiet_latency = find_median_latency(small_volumes, scenario.run_for(1s));

  scenario.set_overloaded(true);
  const TimeInterval overload = scenario.run_for(5s);
  const std::vector<std::string> reasons = scenario.list_throttle_reasons(*large_volumes.front());
  scenario.set_overloaded(false);
  scenario.run_for(2s);
  const Duration recovered_latency = find_median_latency(small_volumes, scenario.run_for(1s));

  ASSERT_OK(scenario.get_cluster().get_violation());
  expect_at_least("goodput_of_peak", scenario.compute_goodput_of_peak(overload), 0.9);
  expect_at_least("small_worst_window", find_worst_window(small_volumes, overload), 0.9);
  expect_at_least("large_worst_window", find_worst_window(large_volumes, overload), 0.9);
  // Without the windows, a small request queues behind a thousand others for 25 to 90 ms.
  expect_at_most(
      "small_latency_ms",
      find_median_latency(small_volumes, overload) / std::chrono::duration<double, std::milli>(1),
      10);
  expect_at_most("recovered_to_quiet_latency_ratio",
                 std::chrono::duration<double>(recovered_latency) / quiet_latency, 1.5);
  expect_at_most("seal_count", count_seals() - initial_seal_count, 0);
  expect_condition("reports_reason", testing::Value(reasons, Contains(GetParam().expected_reason)));
}

constexpr GuestLoad kReads{.write_fraction = 0, .queue_depth = 256};

INSTANTIATE_TEST_SUITE_P(
    Bottlenecks, OverloadTest,
    testing::Values(
        OverloadCase{
            "HostCpu", {.bottleneck = Bottleneck::kHostCpu, .peak_iops = 8220}, "host_saturated"},
        OverloadCase{
            "HostCpuWithReads",
            {.bottleneck = Bottleneck::kHostCpu, .large_load = kReads, .peak_iops = 18'977},
            "fair_share"},
        OverloadCase{"CacheDevice",
                     {.bottleneck = Bottleneck::kCacheDevice, .peak_iops = 14'380},
                     "fair_share"},
        OverloadCase{"Backend",
                     {.bottleneck = Bottleneck::kBackend, .peak_iops = 6775},
                     "backend_saturated"},
        OverloadCase{"BackendWithReadBurst",
                     {.bottleneck = Bottleneck::kBackend,
                      .large_count = 6,
                      .small_count = 2,
                      .large_load = {.write_fraction = 0.3, .queue_depth = 256},
                      .peak_iops = 11'035},
                     "backend_saturated"}),
    testing::PrintToStringParamName());

TEST(StorageCpuOverloadTest, LargeMixedRequestsKeepTheirPaidRates) {
  spdlog::set_level(spdlog::level::off);
  OverloadScenario scenario(
      get_test_seed(),
      {.bottleneck = Bottleneck::kStorageCpu,
       .large_load = {.request_bytes = 64 * kKiB, .write_fraction = 0.3, .queue_depth = 256},
       .peak_iops = 3148});
  scenario.set_overloaded(true);
  const TimeInterval interval = scenario.run_for(5s);
  expect_at_least("worst_mean", find_worst_window(scenario.get_large_volumes(), interval, 5s), 0.9);
  expect_at_least("worst_window", find_worst_window(scenario.get_large_volumes(), interval), 0.9);
}

TEST(CacheDeviceOverloadTest, SmallVolumesKeepTheirPaidRatesBesideLargeMixedRequests) {
  spdlog::set_level(spdlog::level::off);
  OverloadScenario scenario(
      get_test_seed(),
      {.bottleneck = Bottleneck::kCacheDevice,
       .large_count = 8,
       .large_load = {.request_bytes = 64 * kKiB, .write_fraction = 0.3, .queue_depth = 32},
       .peak_iops = 11'148});
  scenario.set_overloaded(true);
  expect_at_least("worst_window",
                  find_worst_window(scenario.get_small_volumes(), scenario.run_for(5s)), 0.9);
}

// `workload_seed` selects the load and the faults.
struct RandomOverloadCase {
  std::uint64_t workload_seed;
  double peak_iops;
};

std::ostream& operator<<(std::ostream& stream, const RandomOverloadCase& overload_case) {
  return stream << overload_case.workload_seed;
}

class RandomOverloadTest : public testing::TestWithParam<RandomOverloadCase> {};

void expect_no_collapse(OverloadScenario& scenario, const std::string& phase) {
  const OverloadScenario::Rates rates = scenario.measure_rates();
  ASSERT_OK(scenario.get_cluster().get_violation());
  constexpr double kTarget = OverloadScenario::kMinLiveFraction;
  expect_at_least("goodput_of_peak_" + phase, rates.goodput_of_peak, kTarget);
  expect_at_least("large_window_" + phase, rates.large_window, kTarget);
  expect_at_least("small_window_" + phase, rates.small_window, kTarget);
}

TEST_P(RandomOverloadTest, GoodputReturnsAfterFaults) {
  spdlog::set_level(spdlog::level::off);
  RandomSource random(~GetParam().workload_seed);
  OverloadOptions options = choose_overload_options(random);
  ASSERT_EQ(options.bottleneck, Bottleneck::kStorageCpu);
  options.peak_iops = GetParam().peak_iops;
  OverloadScenario scenario(get_test_seed(), options);
  const double initial_seal_count = count_seals();
  scenario.set_overloaded(true);
  expect_no_collapse(scenario, "before_faults");
  expect_at_most("seal_count_before_faults", count_seals() - initial_seal_count, 0);
  run_random_faults(scenario, random);
  expect_no_collapse(scenario, "after_faults");
}

INSTANTIATE_TEST_SUITE_P(Workloads, RandomOverloadTest,
                         testing::Values(RandomOverloadCase{19, 10'843},
                                         RandomOverloadCase{22, 2666},
                                         RandomOverloadCase{32, 3148}),
                         testing::PrintToStringParamName());

TEST(GoodputCheckTest, FailsWhileOneStorageNodeInEachOfTwoRacksIsPaused) {
  spdlog::set_level(spdlog::level::off);
  OverloadScenario scenario(
      get_test_seed(),
      {.bottleneck = Bottleneck::kBackend, .large_count = 2, .small_count = 1, .peak_iops = 6270});
  scenario.set_overloaded(true);
  expect_condition("passes_without_a_fault", scenario.check_goodput().is_ok());
  for (const char* name : {"storage1", "storage2"}) {
    scenario.get_cluster().set_paused(scenario.get_cluster().get_node(name), true);
  }
  EXPECT_EQ(scenario.check_goodput().get_code(), ErrorCode::kTimeout);
}

}  // namespace
}  // namespace twinblk
