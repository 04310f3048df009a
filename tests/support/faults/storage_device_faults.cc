// Storage devices that disappear and return, in any number. None is destroyed, so all data must be
// readable again at the end.

#include <spdlog/spdlog.h>

#include <map>

#include "base/probe.h"
#include "simulation/backend/chunk/device_pool.h"
#include "support/faults/fault_injector.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;
using DevicePools = std::map<const SimulatedDevice*, testing::DevicePool>;

// Lets a group catch up from a returned device before another one replaces it.
constexpr Duration kReturnInterval = 2s;

testing::DevicePool& get_pool(DevicePools& pools, SimulatedDevice& device) {
  return pools.try_emplace(&device, device).first->second;
}

// Does what an operator would: returns one of the devices that a lost group needs, if any.
void return_required_device(SimulatedCluster& cluster, DevicePools& pools) {
  proto::PlacementMap map;
  CHECK(map.ParseFromString(
      cluster.get_metadata_server().read_key("placement/map").value.value_or("")));
  const std::vector<testing::RequiredDevice> devices = testing::list_required_devices(map);
  if (devices.empty()) {
    return;
  }
  COUNT_PROBE("fault.return_storage_device");
  const testing::RequiredDevice& required =
      cluster.get_simulator().get_random().choose_element(devices);
  SimulatedNode& node = cluster.get_node(required.node_name);
  cluster.crash_node(node, CrashMode::kPowerLoss);
  spdlog::info("operator: returning format_id={:x} to {}", required.format_id, node.name);
  get_pool(pools, *node.devices[required.shard_index])
      .install_device_with_format(required.format_id);
  cluster.start_node(node);
}

}  // namespace

Future<> FaultInjector::exchange_storage_devices() {
  DevicePools pools;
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
      const bool is_empty = random_.generate_bool(empty_fraction);
      spdlog::info("fault: {} gets other devices, is_empty={}", node->name, is_empty);
      for (const std::unique_ptr<SimulatedDevice>& device : node->devices) {
        if (is_empty) {
          get_pool(pools, *device).install_empty_device();
        } else {
          get_pool(pools, *device).install_absent_device(random_);
        }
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
    return_required_device(cluster_, pools);
  }
}

}  // namespace twinblk
