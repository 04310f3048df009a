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

// Runs `action` on all volumes at once, and injects `fault` when a third of them are committed.
void run_burst(Fleet& fleet, const Fleet::Volumes& volumes, Fleet::Action action,
               ControlFault fault, double max_keys_per_volume) {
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
  // The hosts' high-water marks may be written meanwhile.
  const auto key_count = static_cast<double>(meter.get_written_key_count()) -
                         static_cast<double>(fleet.get_options().host_count);
  fleet.require_at_most("etcd_keys_per_volume", key_count / static_cast<double>(volumes.size()),
                        max_keys_per_volume);
  cluster.start_node(manager);
  fleet.run_actions(volumes, write_one_block);
  fleet.verify_histories(volumes);
}

}  // namespace

void run_steady_state(Fleet& fleet) {
  const ControlPlaneMeter meter(fleet);
  fleet.get_simulator().run_for(kSteadyDuration);
  meter.record_figures();
  fleet.require_at_most(
      "max_busy", std::max(meter.get_manager_utilization(), meter.get_etcd_utilization()), 0.25);
  const FleetOptions& options = fleet.get_options();
  // A mark for each host, and the two keys of the placement map for each manager.
  fleet.require_at_most("etcd_keys_per_node",
                        static_cast<double>(meter.get_written_key_count()) /
                            static_cast<double>(options.host_count + 2 * options.manager_count),
                        2);
  Duration start_time = fleet.get_time();
  const admin::v1::ClusterStatus status = fleet.get_status();
  fleet.require_at_most("status_s", to_seconds(fleet.get_time() - start_time), 2);
  fleet.require_at_most("problem_count", status.problems_size(), 0);
  start_time = fleet.get_time();
  const std::size_t listed_count = fleet.list_volumes().size();
  fleet.require_at_most("list_s", to_seconds(fleet.get_time() - start_time), 2);
  fleet.require_at_least("listed_count", static_cast<double>(listed_count),
                         static_cast<double>(fleet.get_volumes().size()));
  record_connection_counts(fleet);
  fleet.verify_histories({});
}

void run_attach_burst(Fleet& fleet, ControlFault fault) {
  run_burst(
      fleet, fleet.create_volumes(fleet.get_options().burst_volume_count),
      [&](FleetVolume& volume) { return fleet.attach_volume(volume, fleet.choose_host()); }, fault,
      4);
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
