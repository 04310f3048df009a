// The part of FaultInjector that makes devices hang, fill up or lose sectors.

#include <spdlog/spdlog.h>

#include <array>

#include "base/probe.h"
#include "support/faults/fault_injector.h"

namespace twinblk {

using namespace std::chrono_literals;

// The operations that begin during the fault complete after its end, in any order.
Future<> FaultInjector::hang_device() {
  COUNT_PROBE("fault.hang_device");
  const SimulatedNode& node = choose_node_with_devices();
  SimulatedDeviceOptions& options = random_.choose_element(node.devices)->get_options();
  const Duration duration = random_.generate_duration(2s, 6s);
  spdlog::info("fault: a device of {} hangs for duration_ms={}", node.name, duration / 1ms);
  options.hang_end_time = std::max(options.hang_end_time, simulator_.get_elapsed_time() + duration);
  co_await loop_.sleep_for(duration);
}

// Other files fill the file systems under the storage devices, with or without their margins.
Future<> FaultInjector::fill_storage() {
  COUNT_PROBE("fault.fill_storage");
  const double node_fraction = random_.generate_bool(0.5) ? 1 : 0.4;
  const bool has_margin = random_.generate_bool(0.7);
  std::vector<SimulatedDevice*> devices;
  for (const SimulatedNode* node : cluster_.list_nodes(NodeType::kStorage)) {
    if (!random_.generate_bool(node_fraction)) {
      continue;
    }
    spdlog::info("fault: {} is full, has_margin={}", node->name, has_margin);
    for (const std::unique_ptr<SimulatedDevice>& device : node->devices) {
      const std::uint64_t block_count = device->get_written_blocks().size();
      device->get_options().file_system_bytes =
          (has_margin ? (block_count + random_.generate_below(32)) * 8 / 7 : block_count) *
          kBlockSize;
      devices.push_back(device.get());
    }
  }
  co_await loop_.sleep_for(random_.generate_duration(0s, max_fault_duration_));
  spdlog::info("fault: storage has free space");
  for (SimulatedDevice* device : devices) {
    device->get_options().file_system_bytes = 2 * device->get_size_bytes();
  }
}

Future<> FaultInjector::lose_sectors(SimulatedNode& node) {
  COUNT_PROBE("fault.lose_sectors");
  return damage_blocks(node, [](SimulatedDevice& device, std::uint64_t block_index) {
    device.make_block_unreadable(block_index);
  });
}

Future<> FaultInjector::corrupt_device(SimulatedNode& node) {
  COUNT_PROBE("fault.corrupt_device");
  return damage_blocks(node, [this](SimulatedDevice& device, std::uint64_t block_index) {
    const std::uint64_t size_bytes = random_.generate_bool(0.5) ? 1 : kSectorSize;
    device.corrupt_bytes(
        block_index * kBlockSize + random_.generate_below(kBlockSize / size_bytes) * size_bytes,
        size_bytes);
  });
}

Future<> FaultInjector::damage_blocks(
    SimulatedNode& node, std::function<void(SimulatedDevice&, std::uint64_t)> damage_block) {
  SimulatedDevice& device = *random_.choose_element(node.devices);
  const std::vector<std::uint64_t> blocks = device.get_written_blocks();
  const std::uint64_t max_count = random_.generate_bool(0.5) ? 3 : 40;
  for (std::uint64_t count = random_.generate_between(1, max_count); count > 0 && !blocks.empty();
       --count) {
    const std::uint64_t block_index = random_.choose_element(blocks);
    spdlog::info("fault: damaging block_index={} of {}", block_index, node.name);
    damage_block(device, block_index);
    node.damaged_blocks[&device].insert(block_index);
  }
  node.has_corrupt_device = true;
  if (random_.generate_bool(0.5)) {
    co_await sleep_for_fault_duration();
    cluster_.crash_node(node, choose_crash_mode());
    co_await restart_after_delay(node);
  }
}

}  // namespace twinblk
