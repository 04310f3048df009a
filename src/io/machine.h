#pragma once

// Queries of the real machine, for tools and process setup. Protocol code uses EventLoop instead.

#include <sched.h>

#include <chrono>
#include <cstdint>

#include "base/types.h"

namespace twinblk {

inline TimePoint get_current_time() { return std::chrono::steady_clock::now(); }

// The number of cores that this process may run on.
inline std::uint64_t count_available_cores() {
  cpu_set_t cores;
  if (::sched_getaffinity(0, sizeof(cores), &cores) != 0) {
    return CPU_SETSIZE;  // It fails only if the machine has more.
  }
  return static_cast<std::uint64_t>(CPU_COUNT(&cores));
}

}  // namespace twinblk
