#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

namespace twinblk {

// Nanoseconds since 1970, so that machines can follow one schedule. Strictly increases per thread.
inline std::int64_t get_wall_time_ns() {
  thread_local std::int64_t last_time_ns = 0;
  const std::chrono::nanoseconds time = std::chrono::system_clock::now().time_since_epoch();
  return last_time_ns = std::max(last_time_ns + 1, time.count());
}

}  // namespace twinblk
