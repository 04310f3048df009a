#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>

#include "base/types.h"

namespace twinblk::stripe {

struct ControllerOptions {
  // A server that is silent for this long is suspended. It is polled four times in this period.
  Duration eviction_delay = std::chrono::seconds(1);
  // A drive that is unreachable or failed for this long is replaced in its groups.
  Duration replacement_delay = std::chrono::seconds(15);
  // Added to replacement_delay after a planned stop, while no drive of another node is absent.
  Duration planned_stop_delay = std::chrono::minutes(10);
  // The unit groups of the usual code that a drive is in, and so the drives that its rebuild writes
  // to. A small cluster has fewer.
  std::uint32_t groups_per_drive = 48;
  // Returns the dirty data that hosts have admitted and have yet to destage, or nothing if that is
  // still unknown. It need only be known while `is_space_scarce`.
  std::function<std::optional<std::uint64_t>(bool is_space_scarce)> estimate_waiting_bytes;
};

}  // namespace twinblk::stripe
