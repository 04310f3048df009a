#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "proto/placement.pb.h"
#include "support/simulator/simulated_device.h"

namespace twinblk::testing {

// The devices that have served one storage shard and are now absent. Each install method requires a
// stopped node, and keeps the device that it removes, so no data is ever destroyed.
class DevicePool {
 public:
  explicit DevicePool(SimulatedDevice& device) : device_(device) {}

  void install_empty_device() { install_device({}); }
  // Installs an empty device if none is absent.
  void install_absent_device(RandomSource& random);
  // Installs the device with `format_id` that has been absent longest. Returns false if none is.
  bool install_device_with_format(std::uint64_t format_id);
  void install_device(SimulatedDevice::Snapshot contents);

 private:
  void install_device_at(std::size_t index);

  SimulatedDevice& device_;
  std::deque<SimulatedDevice::Snapshot> absent_devices_;
};

struct RequiredDevice {
  std::string node_name;
  std::uint32_t shard_index;
  std::uint64_t format_id;
};

// The absent devices of the first group that has no in-sync replica on a present one, which
// `twinblk status` asks the operator for. The return of any one must restore that group.
std::vector<RequiredDevice> list_required_devices(const proto::PlacementMap& map);

}  // namespace twinblk::testing
