// The division of a host's saturated link, which is one first-in, first-out queue of a finite rate.

#include <gmock/gmock.h>

#include "support/checkers/targets/target_check.h"
#include "support/cluster/load_scenario.h"
#include "support/cluster/scenario_fixture.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kLinkBytesPerSecond = 30'000'000;
constexpr std::uint64_t kLowPaidIops = 50;
constexpr double kShareTarget = 0.9;
constexpr double kUtilizationTarget = 0.95;

class LinkRateTest : public testing::Test {
 protected:
  LinkRateTest() {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
  }

  void start_cluster() { scenario.emplace(get_test_seed(), options); }
  SimulatedFabric& get_fabric() { return scenario->get_cluster().get_fabric(); }

  LoadedVolume& add_volume(std::uint64_t paid_iops) {
    return *volumes.emplace_back(&scenario->add_volume("host0", 512 * kMiB, paid_iops, 0));
  }

  // Its reads miss the cache, which start_cluster_for_readers() makes small.
  LoadedVolume& add_reader(std::uint64_t paid_iops, std::uint64_t weight) {
    LoadedVolume& volume = scenario->add_volume("host0", 96 * kMiB, paid_iops);
    scenario->destage_volume(volume);
    scenario->set_paid_iops(volume, paid_iops, weight);
    return *volumes.emplace_back(&volume);
  }

  void start_cluster_for_readers() {
    options.cache_size_bytes = 8 * kMiB;
    options.max_shard_count = 1;
    direction = &SimulatedLink::incoming;
    start_cluster();
  }

  void start_readers() {
    for (LoadedVolume* volume : volumes) {
      volume->load = {.request_bytes = 16 * kKiB, .write_fraction = 0, .queue_depth = 128};
    }
  }

  void offer_paid_rates() {
    for (LoadedVolume* volume : volumes) {
      volume->load = {.request_bytes = 16 * kKiB,
                      .write_fraction = 1,
                      .queue_depth = 32,
                      .requests_per_second = volume->paid_iops};
    }
  }

  // Sets the link's rate, and measures once the controller has had `settling_duration`.
  TimeInterval measure_link(const std::string& name, std::uint64_t bytes_per_second,
                            Duration settling_duration) {
    get_fabric().set_fifo_rate("host0", bytes_per_second);
    scenario->run_for(settling_duration);
    const std::uint64_t initial_bytes = (get_fabric().get_link("host0").*direction).total_bytes;
    const TimeInterval interval = scenario->run_for(4s);
    const std::uint64_t sent_bytes =
        (get_fabric().get_link("host0").*direction).total_bytes - initial_bytes;
    expect_at_least(name + "_utilization",
                    static_cast<double>(sent_bytes) / static_cast<double>(4 * bytes_per_second),
                    kUtilizationTarget);
    return interval;
  }

  // The lowest of the volumes' values divided by the highest.
  template <typename Function>
  double compare_volumes(TimeInterval interval, Function compute_value) {
    std::vector<double> values;
    values.reserve(volumes.size());
    for (std::size_t index = 0; index < volumes.size(); ++index) {
      values.push_back(compute_value(index, compute_goodput({&volumes[index], 1}, interval)));
    }
    return std::ranges::min(values) / std::ranges::max(values);
  }

  double compare_paid_shares(TimeInterval interval) {
    return compare_volumes(interval, [this](std::size_t index, double iops) {
      return iops / static_cast<double>(volumes[index]->paid_iops);
    });
  }

  // For the weights 1, 2 and 4.
  double compare_spare_shares(TimeInterval interval) {
    return compare_volumes(interval, [](std::size_t index, double iops) {
      return (iops - kLowPaidIops) / (1 << index);
    });
  }

  bool has_link_warning() {
    const auto status =
        scenario->get_simulator().run_until_ready(scenario->get_cluster().get_status());
    return std::ranges::any_of(status->warnings(), [](const std::string& warning) {
      return warning.starts_with("the network link of host host0 is saturated");
    });
  }

  ClusterOptions options{.host_count = 4,
                         .storage_count = 6,
                         .rack_count = 4,
                         .max_shard_count = 2,
                         .cache_size_bytes = 320 * kMiB,
                         .storage_size_bytes = 4 * kGiB,
                         .scrub_interval = 1h,
                         .cache_device = {.is_zero_elided = true},
                         .storage_device = {.is_zero_elided = true},
                         .stripes = kProductionStripes};
  SimulatedLink::Direction SimulatedLink::* direction = &SimulatedLink::outgoing;
  std::optional<LoadScenario> scenario;
  std::vector<LoadedVolume*> volumes;
};

double find_max_latency_ms(const LoadedVolume& volume, TimeInterval interval) {
  Duration latency{};
  for (const LoadedVolume::Completion& completion : volume.completions) {
    if (completion.time >= interval.start_time && completion.time < interval.end_time) {
      latency = std::max(latency, completion.latency);
    }
  }
  return std::chrono::duration<double, std::milli>(latency).count();
}

// With 3+3, a write of 16 KiB sends 48 KiB, so the link holds about 600 of them a second.
TEST_F(LinkRateTest, PaidRatesThatDoNotFitGetEqualSharesOfAChangingLink) {
  start_cluster();
  LoadedVolume& quiet = scenario->add_volume("host0", 512 * kMiB, 200, 0);
  for (const std::uint64_t paid_iops : {700U, 300U, 100U, 100U}) {
    add_volume(paid_iops);
  }
  quiet.load = {.write_fraction = 1, .queue_depth = 8, .requests_per_second = 20};
  offer_paid_rates();
  for (const auto& [name, bytes_per_second] :
       {std::pair("full", kLinkBytesPerSecond), {"halved", kLinkBytesPerSecond / 2}}) {
    const TimeInterval interval = measure_link(name, bytes_per_second, 3s);
    expect_at_least(fmt::format("{}_share_ratio", name), compare_paid_shares(interval),
                    kShareTarget);
    expect_at_most(fmt::format("{}_quiet_latency_ms", name), find_max_latency_ms(quiet, interval),
                   100);
  }
  expect_condition("is_link_named", has_link_warning());

  get_fabric().set_fifo_rate("host0", 0);
  scenario->run_for(2s);
  expect_at_least("recovered_window", find_worst_window(volumes, scenario->run_for(1s)), 0.9);
  expect_condition("is_warning_removed", !has_link_warning());
}

TEST_F(LinkRateTest, SpareCapacityFollowsWeights) {
  start_cluster();
  for (const std::uint64_t weight : {1U, 2U, 4U}) {
    scenario->set_paid_iops(add_volume(kLowPaidIops), kLowPaidIops, weight);
  }
  for (LoadedVolume* volume : volumes) {
    volume->load = {.request_bytes = 16 * kKiB, .write_fraction = 1, .queue_depth = 32};
  }
  const TimeInterval interval = measure_link("link", kLinkBytesPerSecond, 5s);
  expect_at_least("spare_share_ratio", compare_spare_shares(interval), kShareTarget);
  expect_at_least("worst_window", find_worst_window(volumes, interval), 0.9);
}

TEST_F(LinkRateTest, ReadMissesThatDoNotFitGetEqualSharesAndLeaveWritesAlone) {
  start_cluster_for_readers();
  for (const std::uint64_t paid_iops : {2400U, 900U, 300U}) {
    add_reader(paid_iops, paid_iops);
  }
  LoadedVolume* const writer = &scenario->add_volume("host0", 96 * kMiB, 3000, 0);
  writer->load = {.write_fraction = 1, .queue_depth = 32, .requests_per_second = 100};
  start_readers();
  const TimeInterval interval = measure_link("link", kLinkBytesPerSecond, 3s);
  expect_at_least("share_ratio", compare_paid_shares(interval), kShareTarget);
  expect_at_least("writer_share", compute_goodput({&writer, 1}, interval) / 100, 0.9);
  expect_condition("is_link_named", has_link_warning());
}

TEST_F(LinkRateTest, SpareCapacityForReadMissesFollowsWeights) {
  start_cluster_for_readers();
  for (const std::uint64_t weight : {1U, 2U, 4U}) {
    add_reader(kLowPaidIops, weight);
  }
  start_readers();
  const TimeInterval interval = measure_link("link", kLinkBytesPerSecond, 5s);
  expect_at_least("spare_share_ratio", compare_spare_shares(interval), kShareTarget);
}

TEST_F(LinkRateTest, HeavyWriterThatStartsLeavesThePaidRates) {
  start_cluster();
  add_volume(300);
  add_volume(100);
  offer_paid_rates();
  LoadedVolume& heavy = scenario->add_volume("host0", 512 * kMiB, 50, 0);
  get_fabric().set_fifo_rate("host0", kLinkBytesPerSecond);
  const Duration start_time = scenario->run_for(2s).end_time;
  heavy.load = {.request_bytes = 256 * kKiB, .write_fraction = 1, .queue_depth = 16};
  const TimeInterval interval = measure_link("link", kLinkBytesPerSecond, 2s);
  expect_at_least("worst_window", find_worst_window(volumes, {start_time, interval.end_time}), 0.9);
}

TEST_F(LinkRateTest, SlowLinkOfOneStorageNodeLowersNoReservation) {
  start_cluster();
  add_volume(400);
  add_volume(100);
  offer_paid_rates();
  get_fabric().set_fifo_rate(scenario->get_cluster().list_nodes(NodeType::kStorage).front()->name,
                             1'000'000);
  expect_at_least("worst_window", find_worst_window(volumes, scenario->run_for(4s)), 0.9);
  expect_condition("is_link_not_named", !has_link_warning());
}

TEST_F(LinkRateTest, JitterIsNotTakenForAQueue) {
  start_cluster();
  add_volume(1500);
  offer_paid_rates();
  volumes[0]->load.queue_depth = 512;
  scenario->run_for(1s);
  get_fabric().get_options().max_latency = 40ms;
  expect_at_least("paid_share", compute_goodput(volumes, scenario->run_for(6s)) / 1500, 0.95);
}

// The delay appears after the connections have measured their round trips.
TEST_F(LinkRateTest, LongerRouteIsNotTakenForAQueue) {
  start_cluster();
  add_volume(400);
  add_volume(100);
  offer_paid_rates();
  scenario->run_for(1s);
  get_fabric().set_extra_latency("host0", 25ms);
  scenario->run_for(3s);
  expect_at_least("paid_share", compute_goodput(volumes, scenario->run_for(3s)) / 500, 0.95);
  expect_condition("is_link_not_named", !has_link_warning());
}

// Two volumes need two thirds of the link. An idle one has dirty data, and loses its mirror.
TEST_F(LinkRateTest, BystandersKeepTheirRatesDuringRemirroring) {
  options.cache_size_bytes = 4 * kGiB;
  options.max_shard_count = 1;
  options.destage_delay = 1min;
  start_cluster();
  scenario->add_volume("host0", 64 * kMiB, 100);
  SimulatedCluster& cluster = scenario->get_cluster();
  SimulatedNode& mirror =
      *std::ranges::max(cluster.list_nodes(NodeType::kHost), {}, [this](SimulatedNode* node) {
        return get_fabric().get_link(node->name).incoming.total_bytes;
      });
  get_fabric().set_fifo_rate("host0", kLinkBytesPerSecond);
  add_volume(300);
  add_volume(100);
  cluster.crash_node(mirror, CrashMode::kProcessKill);
  offer_paid_rates();
  const Duration start_time = scenario->run_for(1s).start_time;
  const auto get_single_copy_bytes = [&] {
    return scenario->get_simulator().run_until_ready(cluster.get_status())->single_copy_bytes();
  };
  expect_condition("is_remirroring", get_single_copy_bytes() > 0);
  expect_at_least("worst_window",
                  find_worst_window(volumes, {start_time, scenario->run_for(5s).end_time}), 0.9);
  // The fixed share alone needs 28 s.
  for (int second = 6; second < 30 && get_single_copy_bytes() > 0; ++second) {
    scenario->run_for(1s);
  }
  expect_condition("is_remirrored", get_single_copy_bytes() == 0);
}

}  // namespace
}  // namespace twinblk
