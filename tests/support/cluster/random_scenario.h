#pragma once

#include <cstdint>

#include "base/status.h"
#include "base/types.h"

namespace twinblk {

struct SeedResult {
  Status status;
  std::uint64_t trace_hash = 0;
  std::uint64_t event_count = 0;
  std::uint64_t request_count = 0;
  Duration virtual_time{0};
};

// Runs a cluster whose topology, workload and faults all derive from `seed`, and checks it.
// With `has_few_drives` it has at most six, which takes less CPU time.
SeedResult run_random_scenario(std::uint64_t seed, bool has_few_drives = false);

}  // namespace twinblk
