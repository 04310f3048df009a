// Large volumes overload one resource beside small ones that stay within their paid rates.

#include <gmock/gmock.h>

#include "base/probe.h"
#include "support/checkers/targets/target_check.h"
#include "support/cluster/overload_scenario.h"
#include "support/cluster/scenario_fixture.h"

namespace twinblk {
namespace {

using testing::Contains;

constexpr ExpectedFailure make_failure(double regression_limit) {
  return {.regression_limit = regression_limit, .is_deterministic = false};
}

struct OverloadCase {
  const char* name;
  OverloadOptions options;
  const char* expected_reason;
  std::optional<ExpectedFailure> goodput_failure;
  std::optional<ExpectedFailure> small_window_failure;
  std::optional<ExpectedFailure> large_window_failure;
  std::optional<ExpectedFailure> latency_failure;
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
  const std::uint64_t seal_count = get_probe_counter("host.live_fragment_sealed");
  const Duration quiet_latency = find_median_latency(small_volumes, scenario.run_for(1s));

  scenario.set_overloaded(true);
  const TimeInterval overload = scenario.run_for(5s);
  const std::vector<std::string> reasons = scenario.list_throttle_reasons(*large_volumes.front());
  scenario.set_overloaded(false);
  scenario.run_for(2s);
  const Duration recovered_latency = find_median_latency(small_volumes, scenario.run_for(1s));

  ASSERT_OK(scenario.get_cluster().get_violation());
  // The peak is measured with the controller under test, so compare both between versions.
  RecordProperty("goodput_iops", static_cast<int>(compute_goodput(large_volumes, overload) +
                                                  compute_goodput(small_volumes, overload)));
  expect_at_least("goodput_of_peak", scenario.compute_goodput_of_peak(overload), 0.9,
                  GetParam().goodput_failure);
  expect_at_least("small_worst_window", find_worst_window(small_volumes, overload), 0.9,
                  GetParam().small_window_failure);
  expect_at_least("large_worst_window", find_worst_window(large_volumes, overload), 0.9,
                  GetParam().large_window_failure);
  // Without the windows, a small request queues behind a thousand others for 25 to 90 ms.
  expect_at_most(
      "small_latency_ms",
      find_median_latency(small_volumes, overload) / std::chrono::duration<double, std::milli>(1),
      10, GetParam().latency_failure);
  EXPECT_LE(recovered_latency, 3 * quiet_latency / 2);
  EXPECT_EQ(get_probe_counter("host.live_fragment_sealed"), seal_count);
  EXPECT_THAT(reasons, Contains(GetParam().expected_reason));
}

constexpr GuestLoad kReads{.write_fraction = 0, .queue_depth = 256};

INSTANTIATE_TEST_SUITE_P(
    Bottlenecks, OverloadTest,
    testing::Values(OverloadCase{"HostCpu",
                                 {Bottleneck::kHostCpu},
                                 "host_saturated",
                                 make_failure(0.55),
                                 make_failure(0.7),
                                 make_failure(0.2),
                                 make_failure(25)},
                    OverloadCase{"HostCpuWithReads",
                                 {.bottleneck = Bottleneck::kHostCpu, .large_load = kReads},
                                 "fair_share"},
                    OverloadCase{"CacheDevice", {Bottleneck::kCacheDevice}, "fair_share"},
                    OverloadCase{"Backend", {Bottleneck::kBackend}, "backend_saturated"},
                    OverloadCase{"BackendWithReadBurst",
                                 {.bottleneck = Bottleneck::kBackend,
                                  .large_count = 6,
                                  .small_count = 2,
                                  .large_load = {.write_fraction = 0.3, .queue_depth = 256}},
                                 "backend_saturated"}),
    testing::PrintToStringParamName());

TEST(BackendOverloadTest, GoodputHoldsWithOtherSeed) {
  spdlog::set_level(spdlog::level::off);
  OverloadScenario scenario(/*seed=*/2, {Bottleneck::kBackend});
  scenario.run_for(1s);
  scenario.set_overloaded(true);
  expect_at_least("goodput_of_peak", scenario.compute_goodput_of_peak(scenario.run_for(5s)), 0.9,
                  make_failure(0.8));
}

double measure_large_mixed_requests(std::uint64_t seed) {
  spdlog::set_level(spdlog::level::off);
  OverloadScenario scenario(
      seed,
      {.bottleneck = Bottleneck::kStorageCpu,
       .large_load = {.request_bytes = 64 * kKiB, .write_fraction = 0.3, .queue_depth = 256}});
  scenario.set_overloaded(true);
  const TimeInterval interval = scenario.run_for(5s);
  expect_at_least("worst_mean", find_worst_window(scenario.get_large_volumes(), interval, 5s), 0.9);
  return find_worst_window(scenario.get_large_volumes(), interval);
}

TEST(StorageCpuOverloadTest, LargeMixedRequestsKeepTheirPaidRates) {
  expect_at_least("worst_window", measure_large_mixed_requests(get_test_seed()), 0.9);
}

TEST(StorageCpuOverloadTest, LargeMixedRequestsKeepTheirPaidRatesWithOtherSeeds) {
  expect_at_least("worst_window",
                  std::min(measure_large_mixed_requests(/*seed=*/11),
                           measure_large_mixed_requests(/*seed=*/21)),
                  0.9);
}

double measure_small_volumes_on_saturated_cache(std::uint64_t seed) {
  spdlog::set_level(spdlog::level::off);
  OverloadScenario scenario(
      seed, {.bottleneck = Bottleneck::kCacheDevice,
             .large_count = 8,
             .large_load = {.request_bytes = 64 * kKiB, .write_fraction = 0.3, .queue_depth = 32}});
  scenario.set_overloaded(true);
  return find_worst_window(scenario.get_small_volumes(), scenario.run_for(5s));
}

TEST(CacheDeviceOverloadTest, SmallVolumesKeepTheirPaidRatesBesideLargeMixedRequests) {
  expect_at_least("worst_window", measure_small_volumes_on_saturated_cache(get_test_seed()), 0.9);
}

TEST(CacheDeviceOverloadTest, SmallVolumesKeepTheirPaidRatesWithOtherSeed) {
  expect_at_least("worst_window", measure_small_volumes_on_saturated_cache(/*seed=*/29), 0.9,
                  make_failure(0.4));
}

TEST(GoodputCheckTest, FailsWhileOneStorageNodeInEachOfTwoRacksIsPaused) {
  spdlog::set_level(spdlog::level::off);
  OverloadScenario scenario(
      get_test_seed(), {.bottleneck = Bottleneck::kBackend, .large_count = 2, .small_count = 1});
  scenario.set_overloaded(true);
  ASSERT_OK(scenario.check_goodput());
  for (const char* name : {"storage1", "storage2"}) {
    scenario.get_cluster().set_paused(scenario.get_cluster().get_node(name), true);
  }
  EXPECT_EQ(scenario.check_goodput().get_code(), ErrorCode::kTimeout);
}

}  // namespace
}  // namespace twinblk
