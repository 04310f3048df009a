#include "device_exchanger.h"

#include <spdlog/spdlog.h>

#include "backend/chunk/placement/shard_devices.h"
#include "base/probe.h"

namespace twinblk::testing {
namespace {

using namespace std::chrono_literals;

// Lets the group catch up from a returned device before another one replaces it.
constexpr Duration kReturnInterval = 2s;

// Returns an empty map before the first one exists.
proto::PlacementMap read_map(BackendCluster& cluster) {
  return cluster.get_metadata_server().read_key("placement/map").value ? cluster.get_map()
                                                                       : proto::PlacementMap();
}

}  // namespace

// An image that is newer than the device's mark is outside the failure model.
void DeviceExchanger::update_images(TestStorageNode& node, const proto::PlacementMap& map) {
  for (const proto::PlacementShard& shard : map.shards()) {
    if (shard.node_name() != node.record.name()) {
      continue;
    }
    const SimulatedDevice& device = *node.devices[shard.shard_index()];
    if (const auto entry = images_.find(&device); entry != images_.end()) {
      Image& image = entry->second;
      image.is_detectable |= placement::get_recorded_device(shard) ==
                                 placement::DeviceId::make(image.format_id, image.max_sequence) &&
                             shard.high_water_mark() > image.max_sequence;
    } else if (node.process) {
      auto& start = node.process->shards[shard.shard_index()];
      const proto::ShardStatus status = start.is_ready() && start.get_value().is_ok()
                                            ? (*start.get_value())->create_status()
                                            : proto::ShardStatus();
      if (status.high_water_mark() != 0) {
        // One more journal entry may be durable before the shard has seen its completion.
        images_[&device] = {device.take_snapshot(), status.format_id(),
                            status.high_water_mark() + 1};
      }
    }
  }
}

void DeviceExchanger::exchange_device(SimulatedDevice& device, std::uint64_t kind) {
  const auto image = images_.find(&device);
  if (kind == 0 && image != images_.end() && image->second.is_detectable) {
    COUNT_PROBE("fault.old_storage_image");
    get_pool(device).install_device(std::move(image->second.contents));
    images_.erase(image);
  } else if (kind < 3) {
    get_pool(device).install_absent_device(random_);
  } else {
    get_pool(device).install_empty_device();
  }
}

void DeviceExchanger::exchange_devices() {
  const proto::PlacementMap map = read_map(cluster_);
  const double node_fraction = random_.generate_bool(0.3) ? 1 : 0.45;
  const bool is_one_kind = random_.generate_bool(0.5);
  std::uint64_t kind = random_.generate_below(5);
  std::vector<TestStorageNode*> stopped_nodes;
  for (TestStorageNode& node : cluster_.get_nodes()) {
    update_images(node, map);
    if (!random_.generate_bool(node_fraction)) {
      continue;
    }
    kind = is_one_kind ? kind : random_.generate_below(5);
    spdlog::info("device exchange kind={} node={}", kind, node.record.name());
    cluster_.stop_node(node, CrashMode::kPowerLoss);
    stopped_nodes.push_back(&node);
    for (const auto& device : node.devices) {
      if (random_.generate_bool(0.9)) {
        exchange_device(*device, kind);
      }
    }
  }
  const Duration max_delay = random_.generate_bool(0.5) ? 0ms : 600ms;
  for (TestStorageNode* node : stopped_nodes) {
    cluster_.get_simulator().run_for(random_.generate_duration(0ms, max_delay));
    cluster_.start_node(*node);
  }
}

void DeviceExchanger::return_required_device() {
  const Duration now = cluster_.get_simulator().get_elapsed_time();
  const std::vector<RequiredDevice> devices = list_required_devices(read_map(cluster_));
  if (devices.empty() || now < next_return_time_) {
    return;
  }
  next_return_time_ = now + kReturnInterval;
  const RequiredDevice& required = random_.choose_element(devices);
  for (TestStorageNode& node : cluster_.get_nodes()) {
    if (node.record.name() == required.node_name) {
      spdlog::info("returning format_id={:x} to node={}", required.format_id, required.node_name);
      cluster_.stop_node(node, CrashMode::kPowerLoss);
      get_pool(*node.devices[required.shard_index]).install_device_with_format(required.format_id);
      cluster_.start_node(node);
    }
  }
}

}  // namespace twinblk::testing
