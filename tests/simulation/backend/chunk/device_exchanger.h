#pragma once

#include <map>
#include <vector>

#include "backend_cluster.h"
#include "device_pool.h"

namespace twinblk::testing {

// Restarts any number of storage nodes on empty devices, on devices that they had before, or on
// old images of those. Its methods run the simulator.
class DeviceExchanger {
 public:
  explicit DeviceExchanger(BackendCluster& cluster) : cluster_(cluster) {}

  void exchange_devices();
  // Does what an operator would: returns one of the devices that a lost group needs, if any.
  void return_required_device();

 private:
  struct Image {
    SimulatedDevice::Snapshot contents;
    std::uint64_t format_id;
    std::uint64_t max_sequence;
    bool is_detectable = false;  // The map has had a higher mark of its device.
  };

  DevicePool& get_pool(SimulatedDevice& device) {
    return pools_.try_emplace(&device, device).first->second;
  }
  void update_images(TestStorageNode& node, const proto::PlacementMap& map);
  void exchange_device(SimulatedDevice& device, std::uint64_t kind);

  BackendCluster& cluster_;
  RandomSource& random_ = cluster_.get_simulator().get_random();
  std::map<const SimulatedDevice*, DevicePool> pools_;
  std::map<const SimulatedDevice*, Image> images_;
  Duration next_return_time_{};
};

}  // namespace twinblk::testing
