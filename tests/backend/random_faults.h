#pragma once

#include <cstdint>

#include "base/status.h"

namespace twinblk::testing {

// Runs a random cluster and workload through several episodes of faults. In an episode, any process
// may crash, pause, slow down or be cut off, and one storage node may also lose or corrupt data.
// After each episode the faults stop, and writes, reads and full redundancy must return. Returns
// the simulator's trace hash, or the first violation.
Result<std::uint64_t> run_random_faults(std::uint64_t seed);

}  // namespace twinblk::testing
