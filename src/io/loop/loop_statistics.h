#pragma once

#include <cstdint>

#include "base/types.h"

namespace twinblk {

// Totals since the start of one event loop.
struct LoopStatistics {
  Duration busy_duration{};      // Without the time of sleeping and of polls that found no work.
  std::uint64_t send_count = 0;  // System calls that sent data on a stream.
};

}  // namespace twinblk
