#pragma once

#include "app/daemon/config/config.h"

namespace twinblk {

// Verifies that this machine has the configured device and CPUs. It does not open the device, and
// it changes the calling thread's affinity.
Status check_hardware(const ShardedNodeConfig& config);

}  // namespace twinblk
