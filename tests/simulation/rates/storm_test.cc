// The paid rates of bystanders during the failures that appear only at scale, and the reports of
// load that does not fit.

#include <gmock/gmock.h>

#include "host/host_options.h"
#include "support/checkers/targets/target_check.h"
#include "support/cluster/load_scenario.h"
#include "support/cluster/scenario_fixture.h"

namespace twinblk {
namespace {

constexpr double kWindowTarget = 0.9;

class StormTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kPaidIops = 200;
  static constexpr std::size_t kRackCount = 4;

  StormTest() { spdlog::set_level(spdlog::level::off); }

  static std::string get_host(std::size_t index) { return fmt::format("host{}", index); }
  // The hosts outside the first rack, in turn.
  static std::string get_other_host(std::size_t index) {
    return get_host(1 + index % 3 + index / 3 % 2 * kRackCount);
  }

  void limit_backend(Duration service_time) {
    for (SimulatedNode* node : scenario->get_cluster().list_nodes(NodeType::kStorage)) {
      node->devices.front()->get_options().service_time = service_time;
    }
  }

  // Twelve guests in the first rack saturate a backend of 12,000 IOPS and fill their dirty budgets.
  // Each other host has a bystander, whose reads mostly miss.
  void start_guests() {
    options.cache_size_bytes = 320 * kMiB;
    scenario.emplace(get_test_seed(), options);
    for (std::size_t index = 0; index < 6; ++index) {
      bystanders.push_back(&scenario->add_volume(get_other_host(index), 64 * kMiB, kPaidIops));
    }
    for (std::size_t index = 0; index < 12; ++index) {
      movers.push_back(
          &scenario->add_volume(get_host(index % 2 * kRackCount), 16 * kMiB, kPaidIops));
    }
    scenario->run_for(2s);
    limit_backend(500us);
    for (LoadedVolume* volume : bystanders) {
      volume->load = {.write_fraction = 0.5, .queue_depth = 64, .requests_per_second = kPaidIops};
    }
    set_mover_load({.request_bytes = 16 * kKiB, .write_fraction = 1, .queue_depth = 4});
    scenario->run_for(2s);
    expect_at_least("initial_window", find_worst_window(bystanders, scenario->run_for(2s)),
                    kWindowTarget);
    EXPECT_GT(get_status().dirty_bytes(), 16 * kMiB);
    expect_at_least("saturated_shard_count",
                    static_cast<double>(get_status().saturated_shard_count()), 1);
    start_time = scenario->get_simulator().get_elapsed_time();
  }

  void set_mover_load(GuestLoad load) {
    for (LoadedVolume* volume : movers) {
      volume->load = load;
    }
  }

  admin::v1::ClusterStatus get_status() {
    return *scenario->get_simulator().run_until_ready(scenario->get_cluster().get_status());
  }

  // Returns the fraction of 20 reports that show it.
  double sample_oversubscription(Duration interval) {
    int report_count = 0;
    for (int count = 0; count < 20; ++count) {
      scenario->run_for(interval);
      report_count += get_status().is_oversubscribed() ? 1 : 0;
    }
    return report_count / 20.0;
  }

  // Calls `method` for all movers at once, without a retry.
  template <typename Request, typename Response>
  void call_for_movers(SimulatedCluster::AdminMethod<Request, Response> method,
                       Request request = {}) {
    std::vector<Future<Result<Response>>> calls;
    for (const LoadedVolume* volume : movers) {
      request.set_name(volume->name);
      if constexpr (requires { request.host(); }) {
        request.set_host(get_other_host(calls.size()));
      }
      calls.push_back(scenario->get_cluster().call_manager(method, request, 30s));
    }
    for (Future<Result<Response>>& call : calls) {
      const Status status = scenario->get_simulator().run_until_ready(call).get_status();
      EXPECT_TRUE(status.is_ok()) << status.get_message();
    }
  }

  void force_attachments() {
    admin::v1::AttachVolumeRequest request;
    request.set_force(true);
    call_for_movers(&Manager::attach_volume, request);
  }

  double measure_bystanders() {
    const TimeInterval interval = scenario->run_for(6s);
    expect_condition("movers_progress",
                     find_worst_window(movers, {interval.end_time - 2s, interval.end_time}) > 0);
    EXPECT_TRUE(scenario->get_cluster().get_violation().is_ok());
    return find_worst_window(bystanders, {start_time, interval.end_time});
  }

  double measure_rack_loss() {
    start_guests();
    SimulatedCluster& cluster = scenario->get_cluster();
    for (const std::size_t index : {std::size_t{0}, kRackCount}) {
      cluster.crash_node(cluster.get_node(get_host(index)), CrashMode::kPowerLoss);
    }
    force_attachments();
    return measure_bystanders();
  }

  ClusterOptions options{.host_count = 2 * kRackCount,
                         .storage_count = 6,
                         .rack_count = kRackCount,
                         .cache_size_bytes = 128 * kMiB,
                         .storage_size_bytes = kGiB,
                         .storage_rack_count = 3,
                         .stripes = kProductionStripes};
  std::optional<LoadScenario> scenario;
  std::vector<LoadedVolume*> bystanders;
  std::vector<LoadedVolume*> movers;
  Duration start_time{};
};

TEST_F(StormTest, LostRackWithBacklogsSparesBystanders) {
  expect_at_least("worst_window", measure_rack_loss(), kWindowTarget);
}

TEST_F(StormTest, LostRackSparesBystandersOnSlowCpus) {
  options.host_cpu = options.storage_cpu =
      CpuModel{.event_time = 60us, .message_time = 30us, .kib_time = 12us};
  expect_at_least("worst_window", measure_rack_loss(), kWindowTarget);
}

TEST_F(StormTest, ColdBootsSpareBystanders) {
  start_guests();
  set_mover_load({.request_bytes = 64 * kKiB,
                  .write_fraction = 0,
                  .queue_depth = 4,
                  .requests_per_second = 1000});
  force_attachments();
  expect_at_least("worst_window", measure_bystanders(), kWindowTarget);
}

TEST_F(StormTest, MigrationsWithBacklogsSpareBystanders) {
  start_guests();
  // A LoadGuest runs on each export, so they only read until the sources' exports have ended.
  const GuestLoad write_load = movers.front()->load;
  set_mover_load({.write_fraction = 0, .queue_depth = 4, .requests_per_second = kPaidIops});
  call_for_movers(&Manager::migrate_volume);
  call_for_movers(&Manager::commit_migration);
  force_attachments();
  scenario->run_for(100ms);
  set_mover_load(write_load);
  expect_at_least("worst_window", measure_bystanders(), kWindowTarget);
}

TEST_F(StormTest, HostServesThePaidRatesThatItHasAccepted) {
  options.host_cpu = CpuModel{.event_time = 2us, .message_time = 4us};
  options.adjust_host_options = [](HostOptions& host) { host.shard.max_paid_iops = 200'000; };
  scenario.emplace(get_test_seed(), options);
  for (int count = 0; count < 10; ++count) {
    movers.push_back(&scenario->add_volume("host0", kMiB, 20'000));
  }
  set_mover_load({.queue_depth = 32, .requests_per_second = 20'000});
  expect_at_least("worst_window", find_worst_window(movers, scenario->run_for(2s)), kWindowTarget);
}

// The volumes of `twinblk bench` at a tenth of their rates. The CPU model is calibrated to the real
// host, which serves every rate until collection starts and about 0.87 of them afterwards.
TEST_F(StormTest, FullHostKeepsItsRatesDuringCollection) {
  options = {
      .host_count = 2,
      .storage_count = 11,
      .cache_size_bytes = 400 * kMiB,
      .storage_size_bytes = 256 * kGiB,
      .scrub_interval = 1h,
      .storage_rack_count = 6,
      .cache_device = {.max_latency = 60us, .is_zero_elided = true},
      .storage_device = {.max_latency = 60us, .is_zero_elided = true},
      .host_cpu = CpuModel{.event_time = 7200ns, .message_time = 14400ns, .kib_time = 1500ns},
      .stripes = kProductionStripes};
  scenario.emplace(get_test_seed(), options);
  std::vector<std::uint64_t> paid_rates{2000, 800, 500, 400, 300, 200, 200, 150, 150};
  paid_rates.insert(paid_rates.end(), 5, 100);
  paid_rates.insert(paid_rates.end(), 16, 50);
  for (const std::uint64_t paid_iops : paid_rates) {
    movers.push_back(&scenario->add_volume("host0", paid_iops / 50 * kMiB, paid_iops));
  }
  for (const LoadedVolume* volume : movers) {
    scenario->destage_volume(*volume);
  }
  for (LoadedVolume* volume : movers) {
    volume->load = {
        .request_bytes = 8 * kKiB, .queue_depth = 32, .requests_per_second = volume->paid_iops};
  }
  constexpr double kTotalPaidIops = 6000;
  expect_at_least("initial_served_fraction",
                  compute_goodput(movers, scenario->run_for(2s)) / kTotalPaidIops, 0.95);
  scenario->run_for(2s);
  const TimeInterval interval = scenario->run_for(8s);
  expect_at_least("served_fraction", compute_goodput(movers, interval) / kTotalPaidIops, 0.98);
  expect_at_least("worst_window", find_worst_window(movers, interval), kWindowTarget);
}

TEST_F(StormTest, CpuShortfallIsSharedByPaidRate) {
  options.host_cpu = CpuModel{.event_time = 20us, .message_time = 40us};
  scenario.emplace(get_test_seed(), options);
  for (const std::uint64_t paid_iops : {8000U, 8000U, 2000U, 2000U}) {
    movers.push_back(&scenario->add_volume("host0", kMiB, paid_iops));
  }
  for (LoadedVolume* volume : movers) {
    volume->load = {.queue_depth = 32, .requests_per_second = volume->paid_iops};
  }
  scenario->run_for(1s);
  const TimeInterval interval = scenario->run_for(2s);
  const double served_fraction = compute_goodput(movers, interval) / 20'000;
  // The shares are relative to served_fraction, so slower code must not lower it unnoticed.
  constexpr double kReferenceServedFraction = 0.225;
  expect_at_least("served_fraction", served_fraction, 0.9 * kReferenceServedFraction);
  ASSERT_LT(served_fraction, kWindowTarget);
  expect_at_least("worst_share", find_worst_window(movers, interval) / served_fraction,
                  kWindowTarget);
  expect_condition("volume_reports_host",
                   testing::Value(scenario->list_throttle_reasons(*movers.front()),
                                  testing::Contains("host_oversubscribed")));
  expect_condition(
      "status_reports_host",
      testing::Value(get_status().warnings(),
                     testing::Contains(testing::HasSubstr("host0 lacks the CPU time"))));

  movers[0]->load.queue_depth = movers[1]->load.queue_depth = movers[2]->load.queue_depth = 0;
  scenario->run_for(2s);
  expect_at_least("recovered_window", find_worst_window({&movers[3], 1}, scenario->run_for(1s)),
                  kWindowTarget);
  expect_condition("report_ends",
                   testing::Value(scenario->list_throttle_reasons(*movers.back()),
                                  testing::Not(testing::Contains("host_oversubscribed"))));
}

TEST_F(StormTest, OversubscriptionIsReportedDespiteSlowSyncs) {
  options.storage_count = 3;
  options.cache_size_bytes = 16 * kMiB;
  scenario.emplace(get_test_seed(), options);
  movers.push_back(&scenario->add_volume("host0", 256 * kMiB, 3000, 0));
  limit_backend(1ms);
  for (SimulatedNode* node : scenario->get_cluster().list_nodes(NodeType::kStorage)) {
    node->devices.front()->get_options().sync_latency = 500ms;
  }
  set_mover_load({.write_fraction = 1, .queue_depth = 32});
  scenario->run_for(5s);
  ASSERT_LT(compute_goodput(movers, scenario->run_for(5s)), 1500);
  expect_at_least("reported_fraction", sample_oversubscription(700ms), 0.9);
}

TEST_F(StormTest, OversubscriptionByAReaderWithAShortQueueIsReportedUntilItsRateFits) {
  options.storage_count = 3;
  options.cache_size_bytes = 16 * kMiB;
  scenario.emplace(get_test_seed(), options);
  movers.push_back(&scenario->add_volume("host0", 128 * kMiB, 4500));
  scenario->destage_volume(*movers.front());
  limit_backend(1ms);
  set_mover_load({.write_fraction = 0, .queue_depth = 24});
  scenario->run_for(3s);
  ASSERT_LT(find_worst_window(movers, scenario->run_for(2s)), kWindowTarget);
  expect_at_least("reported_fraction", sample_oversubscription(100ms), 1);
  scenario->set_paid_iops(*movers.front(), 2700);
  scenario->run_for(2s);
  expect_at_most("false_report_fraction", sample_oversubscription(100ms), 0);
}

TEST_F(StormTest, WriterThatGetsItsRateNearTheCapacityIsNotReportedAsOversubscribed) {
  options.host_count = options.storage_count = 3;
  options.storage_size_bytes = 256 * kGiB;
  options.cache_device = options.storage_device = {.max_latency = 60us, .is_zero_elided = true};
  options.scrub_interval = 1h;
  scenario.emplace(get_test_seed(), options);
  constexpr std::uint64_t kWriterIops = 1110;
  movers.push_back(&scenario->add_volume("host0", 32 * kMiB, kWriterIops));
  scenario->destage_volume(*movers.front());
  limit_backend(Duration(1s) / 1700);
  set_mover_load({.request_bytes = 16 * kKiB, .write_fraction = 1, .queue_depth = 32});
  scenario->run_for(5s);
  constexpr int kSampleCount = 40;
  int false_report_count = 0;
  for (int index = 0; index < kSampleCount; ++index) {
    const Duration end_time = scenario->run_for(250ms).end_time;
    const bool has_rate = find_worst_window(movers, {end_time - 3s, end_time}) >= kWindowTarget;
    false_report_count += get_status().is_oversubscribed() && has_rate ? 1 : 0;
  }
  expect_at_most("false_report_fraction", static_cast<double>(false_report_count) / kSampleCount,
                 0);
}

// No drive has a fault, but units wait in the drives' queues. The cluster has 24 groups.
TEST_F(StormTest, SaturatedDrivesDegradeNoGroup) {
  scenario.emplace(get_test_seed(), options);
  for (std::size_t index = 0; index < options.host_count; ++index) {
    movers.push_back(&scenario->add_volume(get_host(index), 64 * kMiB, 20, /*fill_bytes=*/0));
  }
  limit_backend(10ms);
  set_mover_load({.request_bytes = 256 * kKiB, .write_fraction = 1, .queue_depth = 32});
  scenario->run_for(2s);
  constexpr int kSampleCount = 40;
  double group_count_sum = 0;
  for (int index = 0; index < kSampleCount; ++index) {
    scenario->run_for(250ms);
    const admin::v1::ClusterStatus status = get_status();
    ASSERT_NE(status.health(), "critical");
    for (const std::string& problem : status.problems()) {
      if (problem.ends_with("groups lack verified units")) {
        group_count_sum += std::stoi(problem);
      }
    }
  }
  expect_at_most("mean_degraded_group_count", group_count_sum / kSampleCount, 0);
}

TEST_F(StormTest, ReportedCapacityIsNearWhatAnOverwriterGets) {
  options.storage_count = 3;
  options.cache_size_bytes = 16 * kMiB;
  scenario.emplace(get_test_seed(), options);
  LoadedVolume& writer = scenario->add_volume("host0", 32 * kMiB, 100);
  movers.push_back(&writer);
  limit_backend(1ms);
  writer.choose_offset = [block = std::uint64_t{0}]() mutable {
    return (block += 7) * 16 * kKiB % (32 * kMiB);
  };
  set_mover_load({.request_bytes = 16 * kKiB, .write_fraction = 1, .queue_depth = 32});
  scenario->run_for(20s);
  const DeviceCounters& counters =
      scenario->get_cluster().get_node("storage0").devices.front()->get_counters();
  const Duration initial_busy_time = counters.service_time;
  const double device_iops = 3 * compute_goodput(movers, scenario->run_for(30s));
  const auto capacity_iops = static_cast<double>(get_status().backend_capacity_iops());
  const double utilization =
      std::chrono::duration<double>(counters.service_time - initial_busy_time) / 30s;
  expect_at_most("busy_capacity_error", std::abs(capacity_iops * utilization / device_iops - 1),
                 0.15);
  // The busiest device limits the writer, so it cannot use the whole sum.
  expect_at_most("capacity_error", std::abs(capacity_iops / device_iops - 1), 0.09);
}

TEST_F(StormTest, HostThatServesEveryPaidRateIsNotReportedAsSaturated) {
  options.host_cpu = CpuModel{.event_time = 2us, .message_time = 4us};
  scenario.emplace(get_test_seed(), options);
  constexpr std::uint64_t kIops = 2000;
  for (int count = 0; count < 6; ++count) {
    movers.push_back(&scenario->add_volume("host0", 32 * kMiB, kIops));
  }
  set_mover_load({.queue_depth = 64, .requests_per_second = kIops});
  scenario->run_for(2s);
  int report_count = 0;
  double worst_window = 1;
  for (const LoadedVolume* volume : movers) {
    worst_window = std::min(worst_window, find_worst_window(movers, scenario->run_for(1s)));
    report_count += static_cast<int>(
        std::ranges::count(scenario->list_throttle_reasons(*volume), "host_saturated"));
  }
  expect_at_least("worst_window", worst_window, kWindowTarget);
  expect_at_most("report_count", report_count, 0);
}

}  // namespace
}  // namespace twinblk
