// Small, deterministic versions of the scenarios, with the same targets. --gtest_random_seed varies
// them.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "fleet/scenarios.h"
#include "support/checkers/targets/target_check.h"

namespace twinblk {
namespace {

using testing::Contains;
using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;

// The last boot's duration, divided by the limit that the backend's capacity sets.
constexpr double kBootDurationTarget = 1.25;

class FleetTest : public testing::Test {
 protected:
  FleetTest() { spdlog::set_level(spdlog::level::off); }

  const std::vector<std::string>& run_scenario(const std::string& name) {
    options.seed += static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed));
    fleet.emplace(options);
    fleet->start_fleet();
    fleet->start_section(name);
    get_fleet_scenarios().at(name)(*fleet);
    return fleet->get_failures();
  }

  void keep_data_dirty() {
    options.cache_size_bytes = 8 * kGiB;
    options.destage_delay_ms = 60'000;
    options.has_small_destage_bursts = true;
  }

  FleetOptions options{.host_count = 48,
                       .rack_host_count = 2,
                       .storage_count = 12,
                       .rack_storage_count = 2,
                       .volume_count = 192,
                       .burst_volume_count = 200,
                       .cache_size_bytes = 256 * kMiB,
                       .observed_volume_count = 10,
                       .rack_dirty_bytes = 16 * kMiB};
  std::optional<Fleet> fleet;
};

TEST_F(FleetTest, SteadyFleetWritesOnlyMarksToEtcd) {
  options.background_iops = 2;
  EXPECT_THAT(run_scenario("steady"), IsEmpty());
}

TEST_F(FleetTest, AttachBurstSharesEtcdCalls) {
  EXPECT_THAT(run_scenario("attach"), IsEmpty());
  const std::map<std::string, double>& figures = fleet->get_figures();
  // Without batching, an attach takes three commits and five reads.
  EXPECT_LT(figures.at("attach.etcd_commit_count"), options.burst_volume_count);
  EXPECT_LT(figures.at("attach.etcd_read_count"), 2 * options.burst_volume_count);
}

TEST_F(FleetTest, AttachBurstSurvivesManagerLoss) {
  EXPECT_THAT(run_scenario("attach-manager-loss"), IsEmpty());
}

TEST_F(FleetTest, AttachBurstSurvivesEtcdElection) {
  EXPECT_THAT(run_scenario("attach-etcd-loss"), IsEmpty());
}

TEST_F(FleetTest, MigrationBurstPausesGuestsBriefly) {
  EXPECT_THAT(run_scenario("migrate"), IsEmpty());
}

TEST_F(FleetTest, MigrationBurstSurvivesManagerLoss) {
  EXPECT_THAT(run_scenario("migrate-manager-loss"), IsEmpty());
}

TEST_F(FleetTest, MigrationBurstSurvivesEtcdElection) {
  EXPECT_THAT(run_scenario("migrate-etcd-loss"), IsEmpty());
}

TEST_F(FleetTest, RestartedFleetServesItsData) {
  options.background_iops = 20;
  EXPECT_THAT(run_scenario("restart"), IsEmpty());
}

TEST_F(FleetTest, RestartCompletesAlthoughTheManagersAreOverloaded) {
  options.volume_count = 1400;
  options.manager_event_us = 2500;
  EXPECT_THAT(run_scenario("restart"), Each(HasSubstr("max_serving_s")));
  // This seed only just reaches the target; see journal/decisions/command-latency.md.
  expect_at_most("max_serving_s", fleet->get_figures().at("restart.max_serving_s"), 60,
                 ExpectedFailure{.regression_limit = 75, .is_deterministic = false});
}

// Several hosts fail together, and most targets of re-mirroring are also its sources.
TEST_F(FleetTest, RemirroringOfTwoLostHostsSparesOtherVolumes) {
  options.volume_count = 1000;
  keep_data_dirty();
  options.rack_dirty_bytes = 400 * kMiB;
  options.rate_divisor = 10;
  EXPECT_THAT(run_scenario("rack-loss"), Each(HasSubstr("sending_device_busy=")));
  // Some seeds reach the target; see journal/decisions/specification-check.md.
  expect_at_least("sending_device_busy", fleet->get_figures().at("rack-loss.sending_device_busy"),
                  0.7, ExpectedFailure{.regression_limit = 0.65, .is_deterministic = false});
}

TEST_F(FleetTest, RemirroringOfALostRackSparesOtherVolumes) {
  options.host_count = 64;
  options.rack_host_count = 1;
  options.volume_count = 1400;
  keep_data_dirty();
  options.rack_dirty_bytes = 256 * kMiB;
  options.rate_divisor = 10;
  EXPECT_THAT(run_scenario("rack-loss"), IsEmpty());
}

TEST_F(FleetTest, FlappingRackCausesNoSecondStormAndFreesItsLogs) {
  EXPECT_THAT(run_scenario("rack-flap"), IsEmpty());
}

TEST_F(FleetTest, StorageNodeLossStallsNoWrite) {
  EXPECT_THAT(run_scenario("storage-loss"), IsEmpty());
}

TEST_F(FleetTest, StorageRackLossStallsNoWrite) {
  options.storage_count = 16;  // The survivors can hold a group of 8+3.
  EXPECT_THAT(run_scenario("storage-rack-loss"), IsEmpty());
}

TEST_F(FleetTest, ColdBootsOnASaturatedBackendDoNotMultiplyTheirReads) {
  options.burst_volume_count = 60;
  options.observed_volume_count = 4;
  options.boot_bytes = 4 * kMiB;
  options.storage_iops = 1000;
  EXPECT_THAT(run_scenario("boot-private"), Each(HasSubstr("duration_ratio")));
  const std::map<std::string, double>& figures = fleet->get_figures();
  expect_at_most("median_ratio",
                 figures.at("boot-private.median_s") / figures.at("boot-private.limit_s"), 1.5,
                 ExpectedFailure{.regression_limit = 2, .is_deterministic = false});
  expect_at_most("duration_ratio", figures.at("boot-private.duration_ratio"), kBootDurationTarget,
                 ExpectedFailure{.regression_limit = 2.6, .is_deterministic = false});
}

TEST_F(FleetTest, ClonesBootFromOneImage) {
  options.burst_volume_count = 60;
  EXPECT_THAT(run_scenario("boot-image"), Each(HasSubstr("duration_ratio")));
  // All clones read the image's units in the same order.
  expect_at_most("duration_ratio", fleet->get_figures().at("boot-image.duration_ratio"),
                 kBootDurationTarget, ExpectedFailure{.regression_limit = 5});
}

TEST_F(FleetTest, FullStorageNodeRestartsAndCatchesUp) {
  options.storage_count = 3;
  options.rack_storage_count = 1;
  options.node_stored_bytes = 8 * kGiB;
  EXPECT_THAT(run_scenario("storage-restart"), IsEmpty());
}

TEST_F(FleetTest, MissedTargetIsReported) {
  options.paid_iops = 1000;
  options.cache_bytes_per_second = 2 * kMiB;
  options.observed_volume_count = 1;
  EXPECT_THAT(run_scenario("storage-loss"), Contains(HasSubstr("worst_window_paid_share")));
}

}  // namespace
}  // namespace twinblk
