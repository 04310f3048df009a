// Runs the rate controller with the production clients and storage shards, in virtual time.

#include <gtest/gtest.h>

#include "base/paid_io.h"
#include "support/checkers/targets/target_check.h"
#include "tenant_load.h"

namespace twinblk::stripe::testing {
namespace {

using namespace std::chrono_literals;

// Shares of the paid rate in every one-second window, and of the backend's capacity.
constexpr double kSteadyWindowTarget = 0.95;
constexpr double kDisturbedWindowTarget = 0.9;
constexpr double kUtilizationTarget = 0.9;

enum class Workload : std::uint8_t { kReads, kWrites, kMixed };

// The expensive plans share a host. The last two tenants read at depth 1.
std::vector<TenantOptions> make_fleet(Workload workload) {
  std::vector<std::uint64_t> rates{4000, 2000, 1000, 500, 500, 500, 500, 500, 500};
  std::vector<TenantOptions> tenants;
  for (const std::uint64_t paid_iops : rates) {
    const std::size_t index = tenants.size();
    const bool is_reading =
        workload == Workload::kReads || (workload == Workload::kMixed && index % 3 != 1);
    tenants.push_back(
        {.paid_iops = paid_iops,
         .host_index = paid_iops > 500 ? 0 : 1 + index % 2,
         .read_depth = is_reading ? std::clamp<std::size_t>(paid_iops / 64, 32, 256) : 0,
         .is_writing =
             workload == Workload::kWrites || (workload == Workload::kMixed && index % 3 != 0),
         .is_destage_urgent = !is_reading});
  }
  tenants.push_back({.paid_iops = 500, .read_depth = 1});
  tenants.push_back({.paid_iops = 500, .host_index = 1, .read_depth = 1});
  return tenants;
}

// Each of a writer's ten rounds a second also takes a log write and a sync on every drive.
double sum_device_iops(const std::vector<TenantOptions>& tenants, const DeviceRates& reservations) {
  const auto writer_count = std::ranges::count_if(tenants, &TenantOptions::is_writing);
  return reservations.get_total() +
         static_cast<double>(writer_count) * 10 * 2 * TenantLoad::kNodeCount;
}

void expect_no_suspension(const std::set<std::string>& suspended_nodes) {
  expect_at_most("suspended_node_count", static_cast<double>(suspended_nodes.size()), 0);
}

class FleetTest : public ::testing::TestWithParam<Workload> {
 protected:
  void start_load(double reservation_fraction) {
    capacity_iops_ = load_.sum_reservations().get_total() / reservation_fraction;
    load_.set_total_iops(capacity_iops_);
    load_.measure_for(700ms);
  }

  void verify_worst_window(double target) {
    expect_at_least("worst_window", load_.get_worst_window(), target);
  }

  void verify_utilization() {
    expect_at_least("utilization", load_.get_utilization(), kUtilizationTarget);
  }

  void verify_no_eviction() { expect_no_suspension(load_.get_suspended_nodes()); }

  std::vector<TenantOptions> tenants_ = make_fleet(GetParam());
  TenantLoad load_{tenants_};
  double capacity_iops_ = 0;
};

TEST_P(FleetTest, SaturatedBackendServesEveryReservation) {
  start_load(0.7);
  load_.measure_for(2s);
  verify_worst_window(kSteadyWindowTarget);
  verify_utilization();
  verify_no_eviction();
}

TEST_P(FleetTest, ReservationsHoldWhileCapacityHalves) {
  start_load(0.42);
  load_.set_total_iops(capacity_iops_ / 2);
  load_.measure_for(2s);
  verify_worst_window(kDisturbedWindowTarget);
  verify_utilization();
  verify_no_eviction();
}

TEST_P(FleetTest, ReservationsHoldWhileOneNodeHasHalfItsSpeed) {
  start_load(0.42);
  load_.set_node_iops(0, capacity_iops_ / TenantLoad::kNodeCount / 2);
  const DeviceCounters& counters = load_.get_device(0).get_counters();
  const Simulator& simulator = load_.get_cluster().get_simulator();
  const Duration initial_service_time = counters.service_time;
  const Duration start_time = simulator.get_elapsed_time();
  load_.measure_for(2s);
  verify_worst_window(kDisturbedWindowTarget);
  expect_at_least("slow_node_utilization",
                  std::chrono::duration<double>(counters.service_time - initial_service_time) /
                      (simulator.get_elapsed_time() - start_time),
                  kUtilizationTarget);
  if (GetParam() == Workload::kWrites) {
    // A write cannot choose its replicas, so the slow node limits the others to half their speed.
    constexpr double kNodeCount = TenantLoad::kNodeCount;
    constexpr double kMaxUtilization = (1 + (kNodeCount - 1) / 2) / kNodeCount;
    expect_at_least("utilization", load_.get_utilization(), kUtilizationTarget * kMaxUtilization);
  } else {
    verify_utilization();
  }
  verify_no_eviction();
}

TEST_P(FleetTest, OversubscribedVolumesDegradeInProportion) {
  constexpr double kReservationFraction = 1.4;
  const DeviceRates reservations = load_.sum_reservations();
  start_load(kReservationFraction * reservations.get_total() /
             sum_device_iops(tenants_, reservations));
  load_.measure_for(700ms);
  load_.measure_for(2s);
  verify_worst_window(kDisturbedWindowTarget / kReservationFraction);
  verify_utilization();
  // Readers at depth 1 may do better, by avoiding the shards that limit the writers.
  const double first_fraction = load_.get_iops(0) / static_cast<double>(tenants_[0].paid_iops);
  double max_deviation = 0;
  for (std::size_t index = 0; tenants_[index].read_depth != 1; ++index) {
    const double fraction = load_.get_iops(index) / static_cast<double>(tenants_[index].paid_iops);
    max_deviation = std::max(max_deviation, std::abs(fraction / first_fraction - 1));
  }
  expect_at_most("max_deviation", max_deviation, 0.1);
  verify_no_eviction();
}

TEST(OversubscribedRebuildTest, CatchUpKeepsItsShareWhenPaidRatesFarExceedTheCapacity) {
  TenantLoad load(std::vector<TenantOptions>(
      6, {.paid_iops = 2000, .is_writing = true, .is_destage_urgent = true}));
  load.set_total_iops(3000);
  load.measure_for(3s);
  StripeCluster& cluster = load.get_cluster();
  cluster.stop_server(cluster.get_servers()[0]);
  load.get_device(0).wipe_contents();
  cluster.start_server(cluster.get_servers()[0]);
  load.measure_for(1s);
  expect_condition("is_healthy_within_120_s", cluster.wait_until_healthy(120s));
}

TEST(OversubscribedRebuildTest, CatchUpTakesOnlyItsShare) {
  constexpr double kDeviceIops = 1000;
  TenantLoad load(std::vector<TenantOptions>(
      2, {.paid_iops = 2000, .is_writing = true, .is_destage_urgent = true}));
  load.set_total_iops(TenantLoad::kNodeCount * kDeviceIops);
  StripeCluster& cluster = load.get_cluster();
  TestServer& node = cluster.get_servers()[0];
  cluster.stop_server(node);
  load.measure_for(8s);
  cluster.start_server(node);
  load.measure_for(3s);
  const auto count_copied_ios = [&] {
    return static_cast<double>(
               cluster.check_redundancy().load.usage_by_node.at(node.record.name()).copied_bytes) /
           kPaidIoBytes;
  };
  const double initial_count = count_copied_ios();
  cluster.get_simulator().run_for(20s);  // A unit takes over a second.
  const double share = (count_copied_ios() - initial_count) / 20 / kDeviceIops;
  expect_at_most("catch_up_share", share, 0.105);
  // Each write takes three reads at the sources, which is twice the work of a copy.
  expect_at_least("catch_up_work_share", 2 * share, 0.07);
}

TEST(OversubscribedRebuildTest, CatchUpBetweenEquallySlowDevicesSuspendsNoNode) {
  TenantLoad load(std::vector{TenantOptions{.paid_iops = 50, .is_writing = true}});
  load.set_total_iops(TenantLoad::kNodeCount * 125);
  load.measure_for(10s);
  load.get_cluster().add_server(0).devices[0]->get_options().service_time = 8ms;
  load.measure_for(20s);
  EXPECT_GT(load.get_cluster().check_redundancy().load.usage_by_node.at("storage6").copied_bytes,
            0);
  expect_no_suspension(load.get_suspended_nodes());
}

// A drive of 8 MiB/s takes 0.17 s for a unit of a full stripe. The paid rates need 13% of that
// speed.
TEST(SlowDriveRebuildTest, WritersKeepTheirPaidRatesAfterTwoDrivesAreWiped) {
  TenantLoad load(std::vector<TenantOptions>(
      2, {.paid_iops = 100, .is_writing = true, .is_destage_urgent = true}));
  load.set_total_iops(TenantLoad::kNodeCount * 20'000);
  load.measure_for(500ms);
  load.set_total_iops(TenantLoad::kNodeCount * 8.0 * kMiB / kPaidIoBytes);
  load.measure_for(10s);
  load.measure_for(2s);
  expect_at_least("worst_window_before_rebuild", load.get_worst_window(), kSteadyWindowTarget);
  StripeCluster& cluster = load.get_cluster();
  for (const std::size_t index : {0U, 1U}) {
    cluster.stop_server(cluster.get_servers()[index]);
    load.get_device(index).wipe_contents();
    cluster.start_server(cluster.get_servers()[index]);
  }
  load.measure_for(StripeClusterOptions().controller.replacement_delay);
  load.measure_for(12s);
  const auto usage_by_node = cluster.check_redundancy().load.usage_by_node;
  EXPECT_GT(usage_by_node.at("storage0").copied_bytes + usage_by_node.at("storage1").copied_bytes,
            0);
  expect_at_least("worst_window", load.get_worst_window(), kDisturbedWindowTarget);
}

TEST_P(FleetTest, RebuildProgressesAndReservationsHold) {
  start_load(0.6);
  StripeCluster& cluster = load_.get_cluster();
  cluster.stop_server(cluster.get_servers()[0]);
  load_.get_device(0).wipe_contents();
  cluster.start_server(cluster.get_servers()[0]);
  load_.measure_for(StripeClusterOptions().controller.replacement_delay);
  expect_at_least("worst_window_before_rebuild", load_.get_worst_window(), kDisturbedWindowTarget);
  load_.measure_for(3s);
  verify_worst_window(kDisturbedWindowTarget);
  verify_utilization();
  expect_condition(
      "copies_over_300_blocks",
      cluster.check_redundancy().load.usage_by_node.at("storage0").copied_bytes > 300 * kBlockSize);
  for (Tenant& tenant : load_.get_tenants()) {
    tenant.stop_load();
  }
  EXPECT_TRUE(cluster.wait_until_healthy(20s));
}

TEST_P(FleetTest, ReservationsHoldOnDisksWithQuota) {
  const double iops = load_.sum_reservations().get_larger() / 0.7;
  load_.set_total_quota(iops);
  load_.measure_for(1s);
  load_.measure_for(3s);
  verify_worst_window(kSteadyWindowTarget);
  verify_utilization();
}

TEST_P(FleetTest, ReservationsRecoverWhenQuotaHalves) {
  const double iops = load_.sum_reservations().get_larger() / 0.42;
  load_.set_total_quota(iops);
  load_.measure_for(1s);
  load_.set_total_quota(iops / 2);
  load_.measure_for(2s);
  verify_worst_window(kDisturbedWindowTarget);
  verify_utilization();
}

TEST_P(FleetTest, ReservationsHoldWhenStorageLinksSaturateBeforeDevices) {
  for (const TestServer& node : load_.get_cluster().get_servers()) {
    load_.set_link_iops(node.record.name(),
                        load_.sum_reservations().get_link_total() / 0.5 / TenantLoad::kNodeCount);
  }
  load_.measure_for(1s);
  load_.measure_for(2s);
  verify_worst_window(kSteadyWindowTarget);
  verify_utilization();
}

TEST_P(FleetTest, ReservationsHoldWhenHostLinkSaturatesBeforeDevices) {
  load_.set_total_iops(load_.sum_reservations().get_total() / 0.3);
  load_.set_link_iops("host0", load_.sum_reservations().get_link_total() / 0.7);
  load_.measure_for(1s);
  load_.measure_for(2s);
  verify_worst_window(kSteadyWindowTarget);
  verify_utilization();
}

std::string get_workload_name(const ::testing::TestParamInfo<Workload>& test) {
  return std::array{"Reads", "Writes", "Mixed"}.at(to_integer(test.param));
}

INSTANTIATE_TEST_SUITE_P(RateControl, FleetTest,
                         ::testing::Values(Workload::kReads, Workload::kWrites, Workload::kMixed),
                         get_workload_name);

class WeightTest : public ::testing::TestWithParam<std::tuple<std::uint64_t, bool>> {};

TEST_P(WeightTest, SpareCapacityFollowsWeightsOfAnyScale) {
  const auto [scale, is_writing] = GetParam();
  std::vector<TenantOptions> tenants;
  for (const std::uint64_t weight : {1U, 2U, 4U}) {
    tenants.push_back({.paid_iops = 1000,
                       .weight = weight * scale,
                       .host_index = weight / 4,
                       .read_depth = is_writing ? 0U : 256U,
                       .is_writing = is_writing});
  }
  TenantLoad load(tenants);
  load.set_total_iops(is_writing ? 30'000 : 15'000);
  load.measure_for(1s);
  load.measure_for(2s);
  const double unit_iops = (load.get_iops(0) + load.get_iops(1) + load.get_iops(2) - 3000) / 7;
  double max_deviation = 0;
  for (std::size_t index = 0; index < tenants.size(); ++index) {
    max_deviation = std::max(
        max_deviation, std::abs((load.get_iops(index) - 1000) / unit_iops / (1 << index) - 1));
  }
  expect_at_most("max_deviation", max_deviation, 0.1);
  expect_at_least("utilization", load.get_utilization(), kUtilizationTarget);
}

INSTANTIATE_TEST_SUITE_P(RateControl, WeightTest,
                         ::testing::Combine(::testing::Values(1, 1'000'000'000),
                                            ::testing::Bool()));

// A writer's rounds can slip behind those of the others.
TEST(RateControlTest, OversubscribedWritersKeepTheirShareInEveryWindow) {
  constexpr double kReservationFraction = 1.4;
  TenantLoad load(make_fleet(Workload::kWrites));
  load.set_total_iops(sum_device_iops(make_fleet(Workload::kWrites), load.sum_reservations()) /
                      kReservationFraction);
  load.get_cluster().get_simulator().run_for(2s);
  load.measure_for(2s);
  expect_at_least("worst_window", load.get_worst_window() * kReservationFraction,
                  kDisturbedWindowTarget);
}

TEST(RateControlTest, ReservationsHoldWhileAQuotaIsLearned) {
  TenantLoad load(make_fleet(Workload::kReads));
  load.set_total_quota(load.sum_reservations().get_larger() / 0.7);
  load.measure_for(1s);
  expect_at_least("worst_window", load.get_worst_window(), kDisturbedWindowTarget);
}

TEST(RateControlTest, SingleVolumeWithLowestRateUsesIdleBackend) {
  TenantLoad load(std::vector{TenantOptions{.paid_iops = 1, .weight = 1, .read_depth = 512}});
  load.set_total_iops(20'000);
  load.measure_for(2s);
  expect_at_least("utilization", load.get_iops(0) / 20'000, kUtilizationTarget);
}

TEST(RateControlTest, QueueDepthGrowsForParallelDeviceWithHighLatency) {
  TenantLoad load(std::vector{TenantOptions{.read_depth = 256}});
  for (std::size_t index = 0; index < TenantLoad::kNodeCount; ++index) {
    load.get_device(index).get_options() = {
        .min_latency = 1ms, .max_latency = 9ms, .is_zero_elided = true};
  }
  load.measure_for(1s);
  load.measure_for(1s);
  expect_at_least("utilization", load.get_iops(0) * 0.0052 / 256, kUtilizationTarget);
}

TEST(RateControlTest, UrgentDestageTakesMostOfReservationFromReads) {
  TenantLoad load(
      {{.paid_iops = 2000, .read_depth = 64, .is_writing = true, .is_destage_urgent = true},
       {.paid_iops = 2000, .read_depth = 64, .is_writing = true},
       {.weight = 1'000'000, .read_depth = 256}});
  load.set_total_iops(15'000);
  load.measure_for(2700ms);
  const auto get_write_share = [&](std::size_t index) {
    return static_cast<double>(load.get_tenants()[index].get_write_count()) / (3 * 2000);
  };
  expect_at_least("urgent_write_share", get_write_share(0), 0.8);
  expect_at_most("other_write_share", get_write_share(1), 0.3);
  for (const std::size_t index : {0U, 1U}) {
    expect_at_least(fmt::format("paid_share{}", index), load.get_iops(index) / 2000,
                    kSteadyWindowTarget);
    expect_at_most(fmt::format("iops{}", index), load.get_iops(index), 2300);
  }
}

TEST(RateControlTest, ReservationsHoldWhenFarHeavierVolumeStopsAndRateChanges) {
  TenantLoad load({{.paid_iops = 2000, .weight = 1, .read_depth = 256},
                   {.weight = 1'000'000'000, .read_depth = 256}});
  load.set_total_iops(15'000);
  load.measure_for(1s);
  load.get_tenants()[0].set_rate(8000, 1);
  load.measure_for(1s);
  expect_at_most("changed_rate_error", std::abs(load.get_iops(0) / 8000 - 1), 0.1);
  load.get_tenants()[1].stop_load();
  load.measure_for(1s);
  expect_at_least("iops_after_stop", load.get_iops(0), 7600);
  load.measure_for(1s);
  expect_at_least("utilization", load.get_utilization(), kUtilizationTarget);
}

TEST(RateControlTest, VerySlowNodeDoesNotLimitEveryVolume) {
  TenantLoad load(std::vector{TenantOptions{.paid_iops = 2000, .is_writing = true}});
  load.set_total_iops(15'000);
  load.measure_for(1s);
  load.set_node_iops(0, 100);
  load.get_cluster().get_simulator().run_for(6s);
  load.measure_for(3s);
  expect_at_least("worst_window", load.get_worst_window(), kDisturbedWindowTarget);
}

// A pause of one process is no evidence against another. Three hosts oversubscribe the backend, and
// the parameter is the pause in milliseconds.
class PauseTest : public ::testing::TestWithParam<int> {
 protected:
  static std::vector<TenantOptions> make_tenants() {
    std::vector<TenantOptions> tenants(6);
    for (std::size_t index = 0; index < tenants.size(); ++index) {
      tenants[index] = {.paid_iops = 1000,
                        .host_index = index % 3,
                        .read_depth = 4,
                        .is_writing = true,
                        .is_destage_urgent = true};
    }
    return tenants;
  }

  // Returns the nodes that were suspended during several pauses of `loop`.
  std::set<std::string> run_pauses(SimulatedEventLoop& loop) {
    load_.set_total_iops(4000);
    load_.measure_for(3s);
    for (int count = 0; count < 4; ++count) {
      loop.pause();
      load_.measure_for(GetParam() * 1ms);
      loop.resume();
      load_.measure_for(1630ms);
    }
    return load_.get_suspended_nodes();
  }

  TenantLoad load_{make_tenants()};
};

TEST_P(PauseTest, PausedHostSuspendsNoNode) {
  expect_no_suspension(run_pauses(load_.get_host(0).loop));
}

TEST_P(PauseTest, PausedStorageNodeSuspendsNoOtherNode) {
  std::set<std::string> nodes = run_pauses(load_.get_cluster().get_servers().front().process->loop);
  // From 500 ms on, the paused node itself fails a poll while writes wait for it.
  if (GetParam() >= 500) {
    nodes.erase("storage0");
  }
  expect_no_suspension(nodes);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, PauseTest, ::testing::Values(50, 150, 600, 3000),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace twinblk::stripe::testing
