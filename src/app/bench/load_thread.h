#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <vector>

#include "app/bench/volume_driver.h"
#include "base/status.h"

namespace twinblk {

// The volumes that one thread drives.
struct alignas(64) LoadThread {
  std::optional<std::uint32_t> cpu;
  std::vector<VolumeDriver*> drivers;
  double request_rate = 0;
  std::atomic<std::uint64_t> completed_bytes = 0;  // In the current phase; for progress reports.
};

// Runs the drivers on the calling thread until their phase is complete, one fails, or `should_stop`
// is set. If `is_polling`, it never sleeps.
Status run_load_thread(LoadThread& thread, bool is_polling, const std::atomic<bool>& should_stop);

}  // namespace twinblk
