#include "support/cluster/random_scenario.h"

#include <spdlog/spdlog.h>

#include <array>

#include "base/probe.h"
#include "proto/stripe_placement.pb.h"
#include "support/cluster/random_tuning.h"
#include "support/cluster/restore_operator.h"
#include "support/cluster/scenario.h"
#include "support/faults/fault_injector.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

template <typename T>
T choose_value(RandomSource& random, std::initializer_list<T> values) {
  return random.choose_element(values);
}

WorkloadOptions generate_workload(RandomSource& random) {
  return {.size_bytes = choose_value<std::uint64_t>(random, {64, 128, 256, 512}) * kKiB -
                        choose_value<std::uint64_t>(random, {0, 0, 0, 512, 3584}),
          .worker_count = random.generate_between(1, 4),
          .max_think_time = choose_value<Duration>(random, {200ms, 600ms, 3s}),
          .max_request_blocks = choose_value<std::uint64_t>(random, {2, 8, 24}),
          .write_fraction = choose_value(random, {0.3, 0.6, 0.8}),
          .hot_fraction = choose_value(random, {0.0, 0.5, 0.9}),
          .cancellation_fraction = choose_value(random, {0.0, 0.03})};
}

ScenarioOptions generate_options(RandomSource& random) {
  ScenarioOptions options{
      .cluster = {
          .host_count = choose_value<std::size_t>(random, {2, 3, 3, 3, 4, 4, 5}),
          .storage_count = random.generate_between(3, 5),
          .manager_count = random.generate_between(1, 3),
          .rack_count = random.generate_between(3, 4),
          .max_shard_count = choose_value<std::uint32_t>(random, {1, 1, 2}),
          .cache_size_bytes = choose_value<std::uint64_t>(random, {4, 8, 16}) * kMiB,
          // The rates 1.047 and 0.953 differ by just under the promised 10%.
          .max_clock_drift_ppm = choose_value<std::int64_t>(random, {0, 47'000}),
          .destage_delay = choose_value<Duration>(random, {1ms, 200ms, 200ms, 2s, 20s}),
          .recent_data_bytes = choose_value<std::uint64_t>(random, {0, 64 * kKiB, 8 * kMiB}),
          .scrub_interval = choose_value<Duration>(random, {10s, 60s}),
          .network = {.max_latency = choose_value<Duration>(random, {100us, 100us, 2ms}),
                      .window_bytes = choose_value<std::size_t>(random, {64 * kKiB, kMiB}),
                      .rechunk_probability = choose_value(random, {0.0, 0.0, 0.3})}}};
  options.volumes.resize(choose_value<std::size_t>(random, {1, 1, 2, 3}));
  for (WorkloadOptions& workload : options.volumes) {
    workload = generate_workload(random);
  }
  if (random.generate_bool(0.08)) {
    COUNT_PROBE("fault.full_log");
    options.cluster.cache_size_bytes = 4 * kMiB;
    options.cluster.destage_delay = 20s;
    // Slow volumes pin the segments that they share with the fast one.
    options.volumes.resize(random.generate_between(1, 6), generate_workload(random));
    options.volumes[0] = {.size_bytes = 2 * kMiB,
                          .max_think_time = 600ms,
                          .max_request_blocks = 64,
                          .multi_block_fraction = 0.7,
                          .write_fraction = 0.85,
                          .hot_fraction = 0.1};
  }
  if (random.generate_bool(0.25)) {
    COUNT_PROBE("fault.slow_cpu");
    // From a real core to one on which a burst queues for longer than the stall timeouts.
    const auto factor = choose_value<std::int64_t>(random, {1, 10, 100});
    const CpuModel cpu{
        .event_time = factor * 2us, .message_time = factor * 1us, .kib_time = factor * 400ns};
    options.cluster.host_cpu = options.cluster.storage_cpu = options.cluster.manager_cpu = cpu;
  }
  return options;
}

void generate_storage(RandomSource& random, ClusterOptions& cluster) {
  cluster.stripes = {
      .drives_per_shard = choose_value<std::uint32_t>(random, {1, 1, 2}),
      .stripe_data_page_count = choose_value<std::uint32_t>(random, {16, 64, 1024}),
      .map_memory_bytes = choose_value<std::uint64_t>(random, {256 * kKiB, 64 * kMiB})};
  // The other clusters have replicas only.
  if (random.generate_bool(0.3)) {
    cluster.storage_count = random.generate_between(6, 7);
    cluster.storage_rack_count = 3;
  } else if (random.generate_bool(0.3)) {
    cluster.storage_count = random.generate_between(11, 12);
    cluster.storage_rack_count = 6;
  }
}

// Drives that one more volume fills within a seed.
void shrink_drives(ClusterOptions& cluster) {
  cluster.stripes.drives_per_shard = 1;
  cluster.storage_shard_count = 1;
  cluster.storage_size_bytes = 128 / cluster.storage_count * kMiB;
}

void log_changing_groups(SimulatedCluster& cluster) {
  const KeyValueList list = cluster.get_metadata_server().read_prefix("placement/groups/");
  for (const KeyValue& entry : list.entries) {
    proto::StripeGroup group;
    if (group.ParseFromString(*entry.value) &&
        std::ranges::count(group.members(), proto::GroupMember::IN_SYNC,
                           &proto::GroupMember::state) < group.members_size()) {
      spdlog::info("group: {}", group.ShortDebugString());
    }
  }
}

Status run_phases(Scenario& scenario, bool fills_cluster) {
  RETURN_IF_ERROR(scenario.start_volumes());
  RandomSource& random = scenario.get_simulator().get_random();
  const DataLoss data_loss = random.generate_bool(1.0 / 6) ? DataLoss::kUnbounded : DataLoss::kNone;
  FaultInjector injector(scenario, data_loss, fills_cluster);
  // The long seeds reach the timers that run for tens of seconds.
  const Duration max_duration = random.generate_bool(0.04) ? 100s : 20s;
  RETURN_IF_ERROR(injector.inject_faults(random.generate_duration(3s, max_duration)));
  if (data_loss == DataLoss::kUnbounded) {
    scenario.read_surviving_data();
    return {};
  }
  RETURN_IF_ERROR(scenario.verify_recovery());
  if (random.generate_bool(0.1)) {
    // The nodes' journals and records now have the history of the other faults.
    RETURN_IF_ERROR(inject_restore_faults(scenario));
    return injector.check_cluster_version();
  }
  RETURN_IF_ERROR(scenario.check_volumes());
  return scenario.verify_deletion();
}

}  // namespace

SeedResult run_random_scenario(std::uint64_t seed, bool has_few_drives) {
  RandomSource random(~seed);
  ScenarioOptions options = generate_options(random);
  ClusterOptions& cluster = options.cluster;
  generate_storage(random, cluster);
  if (has_few_drives) {
    cluster.stripes.drives_per_shard = 1;
    cluster.storage_shard_count = 1;
    cluster.storage_count = std::min<std::size_t>(cluster.storage_count, 6);
  }
  const bool fills_cluster = random.generate_bool(0.1);
  if (fills_cluster) {
    shrink_drives(cluster);
  }
  cluster.is_finalized = seed % 5 != 4;
  // These maps are too small to have runs otherwise.
  cluster.stripes.min_merged_block_count = seed % 3 == 0 ? 2000 : 0;
  // Odd seeds are encrypted, so this covers all four combinations.
  std::optional<RandomTuning> tuning;
  if (seed / 2 % 2 == 1) {
    tuning.emplace(seed);
  }
  Scenario scenario(seed, options);
  spdlog::info(
      "seed={} cache_size_bytes={} destage_delay_ms={} recent_data_bytes={} "
      "stripe_data_page_count={} max_clock_drift_ppm={} fills_cluster={}",
      seed, cluster.cache_size_bytes, cluster.destage_delay / 1ms, cluster.recent_data_bytes,
      cluster.stripes.stripe_data_page_count, cluster.max_clock_drift_ppm, fills_cluster);
  const Status progress = run_phases(scenario, fills_cluster);
  if (!progress.is_ok()) {
    log_changing_groups(scenario.get_cluster());
  }
  const Status safety = scenario.check_histories();
  const Simulator& simulator = scenario.get_simulator();
  SeedResult result{.status = safety.is_ok() ? progress : safety,
                    .trace_hash = simulator.get_trace_hash(),
                    .event_count = simulator.get_event_count(),
                    .virtual_time = simulator.get_elapsed_time()};
  for (const std::unique_ptr<VolumeWorkload>& volume : scenario.get_volumes()) {
    result.request_count += volume->get_history().get_request_count();
  }
  return result;
}

}  // namespace twinblk
