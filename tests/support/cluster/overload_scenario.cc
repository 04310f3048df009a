#include "support/cluster/overload_scenario.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

// About a tenth of a real core, so that a few thousand requests a second saturate it.
constexpr CpuModel kSlowCpu{.event_time = 8us, .message_time = 8us, .kib_time = 3us};
constexpr CpuModel kFastCpu{.event_time = 1us, .message_time = 1us, .kib_time = 300ns};
constexpr std::uint64_t kInitialPaidIops = 100;
constexpr double kSmallToLargeRate = 0.1;
constexpr Duration kRecoveryDuration = 8s;

ClusterOptions make_cluster_options(Bottleneck bottleneck) {
  ClusterOptions options{.host_count = 3,
                         .manager_count = 1,
                         .cache_size_bytes = 96 * kMiB,
                         .storage_size_bytes = 512 * kMiB,
                         .recent_data_bytes = 12 * kMiB,
                         .scrub_interval = 24h,
                         .network = {.rechunk_probability = 0},
                         .cache_device = {.is_zero_elided = true},
                         .storage_device = {.is_zero_elided = true},
                         .host_cpu = bottleneck == Bottleneck::kHostCpu ? kSlowCpu : kFastCpu,
                         .storage_cpu = kFastCpu,
                         .stripes = kProductionStripes};
  if (bottleneck == Bottleneck::kStorageCpu) {
    options.storage_cpu = {.event_time = 50us, .message_time = 50us, .kib_time = 20us};
  }
  options.cache_device.service_time = bottleneck == Bottleneck::kCacheDevice ? 200us : 0us;
  options.storage_device.service_time = bottleneck == Bottleneck::kBackend ? 300us : 0us;
  return options;
}

// Each ends by itself and destroys no data.
void inject_random_fault(OverloadScenario& scenario, RandomSource& random) {
  SimulatedCluster& cluster = scenario.get_cluster();
  SimulatedFabric& fabric = cluster.get_fabric();
  const std::vector<SimulatedNode*> nodes = cluster.list_nodes();
  SimulatedNode& node = *random.choose_element(nodes);
  const Duration duration = random.generate_duration(50ms, random.generate_bool(0.5) ? 1s : 10s);
  const std::uint64_t fault_index = random.generate_below(5);
  spdlog::info("fault_index={} node={} duration_ms={}", fault_index, node.name, duration / 1ms);
  for (const bool is_active : {true, false}) {
    if (fault_index == 0) {
      cluster.set_paused(node, is_active);
    } else if (fault_index == 1) {
      fabric.set_isolated(node.name, is_active);
    } else if (fault_index == 2) {
      fabric.set_extra_latency(node.name, is_active ? 100ms : 0ms);
    } else if (fault_index == 3) {
      fabric.reset_connections(node.name);
    } else if (is_active) {
      cluster.crash_node(node, CrashMode::kPowerLoss);
    } else {
      cluster.start_node(node);
    }
    scenario.run_for(is_active ? duration : 100ms);
  }
}

Status run_overload_phases(OverloadScenario& scenario, RandomSource& random) {
  const std::uint64_t seal_count = get_probe_counter("host.live_fragment_sealed");
  scenario.set_overloaded(true);
  RETURN_IF_ERROR(scenario.check_goodput());
  if (get_probe_counter("host.live_fragment_sealed") != seal_count) {
    return make_error(ErrorCode::kInternal, "a fragment was sealed without a fault");
  }
  run_random_faults(scenario, random);
  const Status status = scenario.check_goodput();
  return status.is_ok() ? status : make_error(status.get_code(), "after the faults: {}", status);
}

}  // namespace

OverloadScenario::OverloadScenario(std::uint64_t seed, const OverloadOptions& options)
    : LoadScenario(seed, make_cluster_options(options.bottleneck)),
      large_load_(options.large_load) {
  while (large_volumes_.size() < options.large_count) {
    large_volumes_.push_back(&add_volume("host0", 32 * kMiB, kInitialPaidIops));
  }
  double measured_peak_iops = 0;
  for (const std::uint64_t queue_depth : {4U, 16U}) {
    for (LoadedVolume* volume : large_volumes_) {
      volume->load = large_load_;
      volume->load.queue_depth = queue_depth;
    }
    run_for(2s);
    measured_peak_iops = std::max(measured_peak_iops, compute_goodput(large_volumes_, run_for(1s)));
  }
  peak_iops_ = options.peak_iops.value_or(measured_peak_iops);
  set_overloaded(false);
  const double large_iops = options.reservation_fraction * peak_iops_ /
                            (static_cast<double>(options.large_count) +
                             kSmallToLargeRate * static_cast<double>(options.small_count));
  for (LoadedVolume* volume : large_volumes_) {
    set_paid_iops(*volume, static_cast<std::uint64_t>(large_iops));
  }
  const auto small_iops = static_cast<std::uint64_t>(kSmallToLargeRate * large_iops);
  while (small_volumes_.size() < options.small_count) {
    small_volumes_.push_back(&add_volume("host0", 4 * kMiB, small_iops));
  }
  run_for(3s);
  for (LoadedVolume* volume : small_volumes_) {
    volume->load = {.write_fraction = large_load_.write_fraction,
                    .queue_depth = 256,
                    .requests_per_second = small_iops};
  }
  spdlog::info("measured_peak_iops={:.0f} large_iops={:.0f}", measured_peak_iops, large_iops);
}

void OverloadScenario::set_overloaded(bool is_overloaded) {
  for (LoadedVolume* volume : large_volumes_) {
    volume->load = large_load_;
    volume->load.queue_depth = is_overloaded ? large_load_.queue_depth : 0;
  }
}

double OverloadScenario::compute_goodput_of_peak(TimeInterval interval) const {
  return (compute_goodput(large_volumes_, interval) + compute_goodput(small_volumes_, interval)) /
         peak_iops_;
}

OverloadScenario::Rates OverloadScenario::measure_rates() {
  const TimeInterval interval = run_for(4s);
  return {compute_goodput_of_peak(interval), find_worst_window(large_volumes_, interval, 2s),
          find_worst_window(small_volumes_, interval, 2s)};
}

Status OverloadScenario::check_goodput() {
  const auto [goodput, large_window, small_window] = measure_rates();
  RETURN_IF_ERROR(get_cluster().get_violation());
  const std::string figures =
      fmt::format("goodput_of_peak={:.2f} large_window={:.2f} small_window={:.2f}", goodput,
                  large_window, small_window);
  spdlog::info("{}", figures);
  if (std::min({goodput, large_window, small_window}) < kMinLiveFraction) {
    return make_error(ErrorCode::kTimeout, "a rate is below min_fraction={}: {}", kMinLiveFraction,
                      figures);
  }
  return {};
}

OverloadOptions choose_overload_options(RandomSource& random) {
  const auto choose_value = [&random]<typename T>(std::initializer_list<T> values) {
    return random.choose_element(values);
  };
  using Counts = std::initializer_list<std::uint64_t>;
  return {.bottleneck = static_cast<Bottleneck>(random.generate_below(4)),
          .large_count = random.generate_between(2, 8),
          .small_count = random.generate_between(1, 8),
          .large_load = {.request_bytes = choose_value(Counts{4, 4, 16, 64}) * kKiB,
                         .write_fraction = choose_value(std::initializer_list<double>{0.3, 0.7, 1}),
                         .queue_depth = choose_value(Counts{32, 256})},
          .reservation_fraction = choose_value(std::initializer_list<double>{0.3, 0.5, 0.7})};
}

void run_random_faults(OverloadScenario& scenario, RandomSource& random) {
  for (std::uint64_t count = random.generate_between(1, 3); count > 0; --count) {
    inject_random_fault(scenario, random);
  }
  scenario.run_for(kRecoveryDuration);
}

SeedResult run_random_overload(std::uint64_t seed) {
  RandomSource random(~seed);
  const OverloadOptions options = choose_overload_options(random);
  const std::string description = fmt::format(
      "bottleneck={} large_count={} small_count={} request_bytes={} write_fraction={} "
      "queue_depth={} reservation_fraction={}",
      to_integer(options.bottleneck), options.large_count, options.small_count,
      options.large_load.request_bytes, options.large_load.write_fraction,
      options.large_load.queue_depth, options.reservation_fraction);
  OverloadScenario scenario(seed, options);
  spdlog::info("seed={} {}", seed, description);
  const Status status = run_overload_phases(scenario, random);
  const Simulator& simulator = scenario.get_simulator();
  SeedResult result{.status = status.is_ok()
                                  ? status
                                  : make_error(status.get_code(), "{} ({})", status, description),
                    .trace_hash = simulator.get_trace_hash(),
                    .event_count = simulator.get_event_count(),
                    .virtual_time = simulator.get_elapsed_time()};
  for (const auto* volumes : {&scenario.get_large_volumes(), &scenario.get_small_volumes()}) {
    for (const LoadedVolume* volume : *volumes) {
      result.request_count += volume->completions.size();
    }
  }
  return result;
}

}  // namespace twinblk
