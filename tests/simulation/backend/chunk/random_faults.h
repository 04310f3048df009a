#pragma once

#include <cstdint>

#include "base/status.h"

namespace twinblk::testing {

enum class DeviceFaults : std::uint8_t {
  kOneNodeLosesData,
  // No data is destroyed, but any number of nodes start on empty, former or old devices. After an
  // episode, a lost group gets one of the devices that the map names.
  kAnyNodesExchangeDevices,
};

// Runs a random cluster and workload through several episodes of faults. In an episode, any process
// may crash, pause, slow down or be cut off, and `device_faults` also occur.
// After each episode the faults stop, and writes, reads and full redundancy must return. Returns
// the simulator's trace hash, or the first violation.
Result<std::uint64_t> run_random_faults(
    std::uint64_t seed, DeviceFaults device_faults = DeviceFaults::kOneNodeLosesData);

}  // namespace twinblk::testing
