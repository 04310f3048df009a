// Drives that disappear and return, in any number. None is destroyed, so all data must be readable
// again at the end.

#include <spdlog/spdlog.h>

#include <map>

#include "base/probe.h"
#include "support/faults/fault_injector.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;
using DriveContents = SimulatedDevice::Snapshot;
using AbsentDrives = std::map<std::string, std::vector<DriveContents>>;  // By node name.

// Lets the groups catch up from a returned drive before the operator looks for another.
constexpr Duration kReturnInterval = 2s;

// Does what an operator would while health is critical: adds to one node those of its absent drives
// that a group needs.
Future<> return_required_drives(SimulatedCluster& cluster, AbsentDrives& absent_drives) {
  const admin::v1::ListDrivesRequest request;
  const auto listing = co_await cluster.call_manager(&Manager::list_drives, request, 5s);
  if (!listing.is_ok()) {
    co_return;
  }
  const auto is_required = [&listing](const DriveContents& contents) {
    return std::ranges::any_of(listing->drives(), [&](const admin::v1::Drive& drive) {
      return drive.group_count() > 0 && drive.id() == format_drive_id(contents);
    });
  };
  std::vector<std::string> node_names;
  for (const auto& [name, drives] : absent_drives) {
    if (std::ranges::any_of(drives, is_required)) {
      node_names.push_back(name);
    }
  }
  if (node_names.empty()) {
    co_return;
  }
  COUNT_PROBE("fault.return_storage_device");
  SimulatedNode& node =
      cluster.get_node(cluster.get_simulator().get_random().choose_element(node_names));
  cluster.crash_node(node, CrashMode::kPowerLoss);
  for (const DriveContents& contents : absent_drives[node.name]) {
    if (is_required(contents)) {
      spdlog::info("operator: returning drive_id={} to {}", format_drive_id(contents), node.name);
      cluster.add_drive(node).restore_snapshot(contents);
    }
  }
  std::erase_if(absent_drives[node.name], is_required);
  cluster.start_node(node);
}

}  // namespace

Future<> FaultInjector::exchange_storage_devices() {
  AbsentDrives absent_drives;
  co_await loop_.sleep_for(random_.generate_duration(0s, 3s));
  while (is_injecting_) {
    COUNT_PROBE("fault.exchange_storage_devices");
    const double node_fraction = random_.generate_bool(0.3) ? 1 : 0.45;
    const double empty_fraction = 0.5 * static_cast<double>(random_.generate_below(3));
    for (SimulatedNode* node : cluster_.list_nodes(NodeType::kStorage)) {
      if (!random_.generate_bool(node_fraction)) {
        continue;
      }
      cluster_.crash_node(*node, CrashMode::kPowerLoss);
      std::vector<DriveContents>& drives = absent_drives[node->name];
      const bool is_empty = drives.empty() || random_.generate_bool(empty_fraction);
      for (const std::unique_ptr<SimulatedDevice>& device : node->devices) {
        DriveContents& other =
            is_empty ? drives.emplace_back() : drives[random_.generate_below(drives.size())];
        spdlog::info("fault: {} gets drive_id='{}' for drive_id='{}'", node->name,
                     format_drive_id(other), format_drive_id(device->take_snapshot()));
        device->restore_snapshot(std::exchange(other, device->take_snapshot()));
      }
      tasks_.add_task(restart_after_delay(*node));
    }
    co_await loop_.sleep_for(random_.generate_duration(100ms, max_fault_duration_));
  }
  while (true) {
    const Status status = co_await cluster_.wait_for_health("ok", kReturnInterval);
    if (status.is_ok()) {
      co_return;
    }
    spdlog::info("operator: {}", status);
    if (status.get_message().starts_with("health=critical")) {
      co_await return_required_drives(cluster_, absent_drives);
    }
  }
}

}  // namespace twinblk
