#include <algorithm>
#include <set>

#include "fleet/meters.h"
#include "fleet/scenarios.h"
#include "manager/placement/table_store.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kBootRequestBytes = 64 * kKiB;
constexpr std::uint64_t kStorageOperationBytes = 16 * kKiB;

// Measures the storage devices from its construction on.
class BackendMeter {
 public:
  explicit BackendMeter(Fleet& fleet)
      : fleet_(fleet), start_time_(fleet.get_time()), start_service_time_(sum_service_times()) {}

  double get_utilization() const {
    return to_seconds(sum_service_times() - start_service_time_) /
           to_seconds((fleet_.get_time() - start_time_) * fleet_.get_options().storage_count);
  }

 private:
  Duration sum_service_times() const {
    Duration service_time{};
    for (const SimulatedNode* node : fleet_.get_cluster().list_nodes(NodeType::kStorage)) {
      service_time += node->devices.front()->get_counters().service_time;
    }
    return service_time;
  }

  Fleet& fleet_;
  Duration start_time_;
  Duration start_service_time_;
};

// The observed volumes' requests spread over so many blocks that destage merges none.
Fleet::Volumes select_backend_load(const Fleet& fleet) {
  Fleet::Volumes volumes =
      select_evenly(fleet.get_volumes(), fleet.get_options().observed_volume_count);
  for (FleetVolume* volume : volumes) {
    volume->load_block_count = 256;
  }
  return volumes;
}

struct GroupNodes {
  std::set<std::string> in_sync_nodes;
  std::size_t required_count = 0;
};

template <typename Record>
std::vector<Record> read_table_records(Fleet& fleet, std::string_view prefix) {
  SimulatedCluster& cluster = fleet.get_cluster();
  std::vector<Record> records;
  for (const KeyValue& entry :
       cluster.get_metadata_server().read_prefix(std::string(prefix)).entries) {
    CHECK(records.emplace_back().ParseFromString(entry.value.value_or("")));
  }
  return records;
}

std::map<std::uint64_t, GroupNodes> read_group_nodes(Fleet& fleet) {
  std::map<std::uint64_t, std::string> node_names;
  for (const auto& drive : read_table_records<proto::Drive>(fleet, stripe::kDriveKeyPrefix)) {
    node_names[drive.id()] = drive.node_name();
  }
  std::map<std::uint64_t, GroupNodes> groups;
  for (const auto& group : read_table_records<proto::StripeGroup>(fleet, stripe::kGroupKeyPrefix)) {
    GroupNodes& nodes = groups[group.id()];
    nodes.required_count = std::max(group.data_count() + group.parity_count(), 3U);
    for (const proto::GroupMember& member : group.members()) {
      if (member.state() == proto::GroupMember::IN_SYNC) {
        nodes.in_sync_nodes.insert(node_names.at(member.drive_id()));
      }
    }
  }
  return groups;
}

// Runs until all members of every group are in sync and on running nodes.
void measure_repair(Fleet& fleet, const std::set<std::string>& lost_nodes) {
  const auto is_degraded = [&](const auto& entry) {
    return std::cmp_less(
        std::ranges::count_if(entry.second.in_sync_nodes,
                              [&](const auto& node) { return !lost_nodes.contains(node); }),
        entry.second.required_count);
  };
  const Duration start_time = fleet.get_time();
  const std::map<std::uint64_t, GroupNodes> original_groups = read_group_nodes(fleet);
  std::map<std::uint64_t, GroupNodes> groups = original_groups;
  while (std::ranges::any_of(groups, is_degraded) &&
         fleet.get_time() - start_time < Fleet::kTimeout) {
    fleet.get_simulator().run_for(250ms);
    groups = read_group_nodes(fleet);
  }
  fleet.require_at_most("degraded_group_count",
                        static_cast<double>(std::ranges::count_if(groups, is_degraded)), 0);
  fleet.record_figure("full_redundancy_s", to_seconds(fleet.get_time() - start_time));

  std::size_t repaired_count = 0;
  std::set<std::string> targets;
  for (const auto& entry : original_groups) {
    repaired_count += is_degraded(entry) ? 1 : 0;
    std::ranges::set_difference(groups[entry.first].in_sync_nodes, entry.second.in_sync_nodes,
                                std::inserter(targets, targets.end()));
  }
  const std::size_t survivor_count = fleet.get_options().storage_count - lost_nodes.size();
  fleet.record_figure("repaired_group_count", static_cast<double>(repaired_count));
  fleet.record_figure("repair_target_count", static_cast<double>(targets.size()));
  fleet.require_at_least("repair_target_share",
                         static_cast<double>(targets.size()) /
                             static_cast<double>(std::min(repaired_count, survivor_count)),
                         0.9);
}

// Returns volumes whose boot data only the backend holds.
Fleet::Volumes prepare_private_volumes(Fleet& fleet, std::size_t count) {
  Fleet::Volumes volumes = fleet.create_volumes(count);
  fleet.run_actions(volumes, [&](FleetVolume& volume) {
    return fleet.attach_volume(volume, fleet.choose_host());
  });
  fleet.run_actions(volumes, [&](FleetVolume& volume) {
    return transfer_bytes(volume, fleet.get_options().boot_bytes, kBootRequestBytes, true);
  });
  fleet.run_actions(volumes, std::bind_front(&Fleet::destage_volume, &fleet));
  return volumes;
}

Fleet::Volumes prepare_clones(Fleet& fleet) {
  const FleetVolume& source = *prepare_private_volumes(fleet, 1).front();
  admin::v1::CreateImageRequest request;
  request.set_name("image-of-" + source.name);
  request.set_volume_name(source.name);
  fleet.record_failure(fleet
                           .wait_for_result(fleet.get_cluster().call_manager_with_retries(
                               &Manager::create_image, request, Fleet::kTimeout))
                           .get_status());
  const Duration start_time = fleet.get_time();
  Fleet::Volumes clones =
      fleet.create_volumes(fleet.get_options().burst_volume_count, request.name());
  fleet.record_figure("clone_s", to_seconds(fleet.get_time() - start_time));
  for (FleetVolume* clone : clones) {
    clone->history = source.history;
  }
  return clones;
}

}  // namespace

void run_storage_loss(Fleet& fleet, bool is_whole_rack) {
  SimulatedCluster& cluster = fleet.get_cluster();
  const SimulatedNode& first_node = cluster.get_node("storage1");
  const Fleet::Volumes observed = select_backend_load(fleet);
  fleet.set_rates_divided(true);
  RateObserver observer(fleet, observed);
  const BackendMeter backend(fleet);
  observer.start_measurement();
  fleet.record_figure("backend_busy_before", backend.get_utilization());

  const ControlPlaneMeter meter(fleet);
  std::set<std::string> lost_nodes;
  for (SimulatedNode* node : cluster.list_nodes(NodeType::kStorage)) {
    if (node == &first_node || (is_whole_rack && node->rack == first_node.rack)) {
      lost_nodes.insert(node->name);
      cluster.crash_node(*node, CrashMode::kPowerLoss);
    }
  }
  measure_repair(fleet, lost_nodes);
  meter.record_figures();
  observer.require_paid_rates();
  fleet.require_at_most("max_write_latency_s", observer.get_max_write_latency_s(), 0.05);
  fleet.set_rates_divided(false);
  fleet.verify_histories(observed);
  for (const std::string& name : lost_nodes) {
    cluster.start_node(cluster.get_node(name));
  }
  fleet.record_figure("healthy_after_return_s", to_seconds(fleet.wait_until_healthy()));
}

void run_boot_burst(Fleet& fleet, bool has_shared_image) {
  const FleetOptions& options = fleet.get_options();
  const Fleet::Volumes running = select_backend_load(fleet);
  const Fleet::Volumes volumes = has_shared_image
                                     ? prepare_clones(fleet)
                                     : prepare_private_volumes(fleet, options.burst_volume_count);
  // A host in another rack has nothing of the volume in its cache.
  std::set<std::string> hosts;
  fleet.run_actions(volumes, [&](FleetVolume& volume) {
    const std::string host = fleet.choose_host(has_shared_image ? "" : fleet.get_rack(volume.host));
    hosts.insert(host);
    return fleet.attach_volume(volume, host);
  });
  // The clones on one host share its cached image.
  const std::size_t cold_read_count = has_shared_image ? hosts.size() : volumes.size();

  fleet.set_rates_divided(true);
  RateObserver observer(fleet, running);
  const BackendMeter running_load(fleet);
  observer.start_measurement();
  const double running_utilization = running_load.get_utilization();
  const BackendMeter boot_load(fleet);
  const std::vector<Duration> durations = fleet.run_actions(volumes, [&](FleetVolume& volume) {
    return transfer_bytes(volume, options.boot_bytes, kBootRequestBytes, /*is_write=*/false);
  });
  const double spare_iops = (1 - running_utilization) *
                            static_cast<double>(options.storage_count * options.storage_iops) /
                            static_cast<double>(options.rate_divisor);
  const double limit_s = static_cast<double>(cold_read_count * options.boot_bytes) /
                         kStorageOperationBytes / spare_iops;
  fleet.record_figure("backend_busy_before", running_utilization);
  fleet.record_figure("backend_busy", boot_load.get_utilization());
  fleet.record_figure("limit_s", limit_s);
  fleet.record_figure("median_s", get_quantile(durations, 0.5));
  fleet.require_at_most("duration_ratio", get_quantile(durations, 1) / limit_s, 1.25);
  observer.require_paid_rates();
  fleet.set_rates_divided(false);
  fleet.verify_histories(running);
}

}  // namespace twinblk
