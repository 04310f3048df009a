#include <algorithm>

#include "fleet/meters.h"
#include "fleet/scenarios.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

// One period of the high-water marks, which are the only periodic etcd writes.
constexpr Duration kSteadyDuration = 10s;
// etcd's default election timeout is 1 s, and a follower waits up to twice that.
constexpr Duration kElectionDuration = 1500ms;
constexpr double kMaxKeysPerCommand = 6;

void record_connection_counts(Fleet& fleet) {
  SimulatedCluster& cluster = fleet.get_cluster();
  for (const auto& [name, type] : {std::pair("max_host_connection_count", NodeType::kHost),
                                   {"max_storage_connection_count", NodeType::kStorage},
                                   {"max_manager_connection_count", NodeType::kManager}}) {
    std::size_t max_count = 0;
    for (const SimulatedNode* node : cluster.list_nodes(type)) {
      max_count =
          std::max(max_count, cluster.get_fabric().get_link(node->name).open_connection_count);
    }
    fleet.record_figure(name, static_cast<double>(max_count));
  }
}

// Runs `action` on all volumes at once, and injects `fault` after as many etcd writes as volumes.
void run_burst(Fleet& fleet, const Fleet::Volumes& volumes, Fleet::Action action,
               ControlFault fault) {
  SimulatedCluster& cluster = fleet.get_cluster();
  SimulatedNode& manager = cluster.get_node("manager0");
  const ControlPlaneMeter meter(fleet);
  Future<std::vector<Duration>> burst = fleet.start_actions(volumes, std::move(action));
  fleet.get_simulator().run_until(
      [&] { return burst.is_ready() || meter.get_written_key_count() >= volumes.size(); });
  if (fault == ControlFault::kManager) {
    cluster.crash_node(manager, CrashMode::kPowerLoss);
  } else if (fault == ControlFault::kEtcdLeader) {
    cluster.get_metadata_server().set_available(false);
    fleet.get_simulator().run_for(kElectionDuration);
    cluster.get_metadata_server().set_available(true);
  }
  const std::vector<Duration> durations = fleet.wait_for_result(std::move(burst));
  fleet.record_figure("median_s", get_quantile(durations, 0.5));
  fleet.require_at_most("max_s", get_quantile(durations, 1), 3);
  meter.record_figures();
  // Retries would add to the keys. The hosts' high-water marks may be written meanwhile.
  fleet.require_at_most(
      "etcd_keys_per_volume",
      static_cast<double>(meter.get_written_key_count()) / static_cast<double>(volumes.size()),
      kMaxKeysPerCommand + static_cast<double>(fleet.get_options().host_count) /
                               static_cast<double>(volumes.size()));
  cluster.start_node(manager);
  fleet.run_actions(volumes, write_one_block);
  fleet.verify_histories(volumes);
}

// The destination's guest starts as soon as it may, and its first write moves the volume.
Future<Status> migrate_volume(Fleet& fleet, std::vector<Duration>& pauses, FleetVolume& volume) {
  SimulatedCluster& cluster = fleet.get_cluster();
  admin::v1::MigrateVolumeRequest request;
  request.set_name(volume.name);
  request.set_host(fleet.choose_host(fleet.get_rack(volume.host)));
  const auto prepared = co_await cluster.call_manager_with_retries(&Manager::migrate_volume,
                                                                   request, Fleet::kTimeout);
  CO_RETURN_IF_ERROR(prepared);
  Status status = co_await write_one_block(volume);
  CO_RETURN_IF_ERROR(status);
  const Duration pause_time = fleet.get_time();
  volume.select_host(request.host());
  status = co_await write_one_block(volume);
  CO_RETURN_IF_ERROR(status);
  pauses.push_back(fleet.get_time() - pause_time);
  Fleet::fence_other_guests(volume);
  admin::v1::CommitMigrationRequest commit;
  commit.set_name(volume.name);
  const auto committed = co_await cluster.call_manager_with_retries(&Manager::commit_migration,
                                                                    commit, Fleet::kTimeout);
  co_return committed.get_status();
}

void measure_top_sample(Fleet& fleet) {
  admin::v1::ListBusiestVolumesRequest request;
  request.set_limit(50);
  const Duration start_time = fleet.get_time();
  const auto sample = fleet.get_simulator().run_until_ready(
      fleet.get_cluster().call_manager(&Manager::list_busiest_volumes, request, Fleet::kTimeout));
  fleet.require_at_most("top_s", to_seconds(fleet.get_time() - start_time), 2);
  fleet.require_at_least("top_volume_count",
                         sample.is_ok() ? static_cast<double>(sample->volume_count()) : 0,
                         static_cast<double>(fleet.get_volumes().size()));
}

}  // namespace

void run_steady_state(Fleet& fleet) {
  const ControlPlaneMeter meter(fleet);
  fleet.get_simulator().run_for(kSteadyDuration);
  meter.record_figures();
  fleet.require_at_most(
      "max_busy", std::max(meter.get_manager_utilization(), meter.get_etcd_utilization()), 0.25);
  const FleetOptions& options = fleet.get_options();
  // A mark for each host, and two keys of the group table for each manager.
  fleet.require_at_most("etcd_keys_per_node",
                        static_cast<double>(meter.get_written_key_count()) /
                            static_cast<double>(options.host_count + 2 * options.manager_count),
                        2);
  Duration start_time = fleet.get_time();
  const admin::v1::ClusterStatus status = fleet.get_status();
  fleet.require_at_most("status_s", to_seconds(fleet.get_time() - start_time), 2);
  fleet.require_at_most("problem_count", status.problems_size(), 0);
  // A manager's first status reads every record.
  for (std::size_t count = 0; count < 3 * options.manager_count; ++count) {
    start_time = fleet.get_time();
    fleet.get_status();
  }
  fleet.record_figure("later_status_s", to_seconds(fleet.get_time() - start_time));
  start_time = fleet.get_time();
  const std::size_t listed_count = fleet.list_volumes().size();
  fleet.require_at_most("list_s", to_seconds(fleet.get_time() - start_time), 2);
  fleet.require_at_least("listed_count", static_cast<double>(listed_count),
                         static_cast<double>(fleet.get_volumes().size()));
  measure_top_sample(fleet);
  record_connection_counts(fleet);
  fleet.verify_histories({});
}

void run_attach_burst(Fleet& fleet, ControlFault fault) {
  run_burst(
      fleet, fleet.create_volumes(fleet.get_options().burst_volume_count),
      [&](FleetVolume& volume) { return fleet.attach_volume(volume, fleet.choose_host()); }, fault);
}

void run_migration_burst(Fleet& fleet, ControlFault fault) {
  const Fleet::Volumes volumes =
      select_evenly(fleet.get_volumes(), fleet.get_options().burst_volume_count);
  for (FleetVolume* volume : volumes) {
    volume->set_load(0);
  }
  fleet.run_actions(volumes, write_one_block);
  std::vector<Duration> pauses;
  run_burst(fleet, volumes, std::bind_front(migrate_volume, std::ref(fleet), std::ref(pauses)),
            fault);
  fleet.record_figure("median_pause_s", get_quantile(pauses, 0.5));
  // A volume that is moving when the fault begins waits for the control plane.
  const Duration round_trip = 2 * fleet.get_cluster().get_fabric().get_options().max_latency;
  fleet.require_at_most("pause_p99_s", get_quantile(pauses, 0.99),
                        to_seconds(fault == ControlFault::kNone ? 100ms + 2 * round_trip : 3s));
  for (FleetVolume* volume : volumes) {
    volume->set_load(fleet.get_options().background_iops);
  }
}

void run_fleet_restart(Fleet& fleet) {
  SimulatedCluster& cluster = fleet.get_cluster();
  for (SimulatedNode* node : cluster.list_nodes()) {
    cluster.crash_node(*node, CrashMode::kPowerLoss);
  }
  fleet.get_simulator().run_for(1s);
  cluster.get_fabric().restore_power_to_all_nodes();
  for (SimulatedNode* node : cluster.list_nodes()) {
    cluster.start_node(*node);
  }
  const Duration start_time = fleet.get_time();
  const ControlPlaneMeter meter(fleet);
  const std::vector<Duration> durations = fleet.run_actions(
      fleet.get_volumes(),
      [](FleetVolume& volume) { return volume.run_job(&FleetGuest::read_written_ranges); });
  fleet.record_figure("median_serving_s", get_quantile(durations, 0.5));
  fleet.require_at_most("max_serving_s", get_quantile(durations, 1), 60);
  meter.record_figures();
  fleet.wait_until_healthy();
  fleet.record_figure("healthy_s", to_seconds(fleet.get_time() - start_time));
  fleet.verify_histories({});
}

}  // namespace twinblk
