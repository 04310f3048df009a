#pragma once

#include <cstdint>

#include "base/task_set.h"
#include "cache/cache_index.h"
#include "cache/slot_store.h"
#include "cache/work_limiter.h"
#include "io/device.h"
#include "io/event_loop.h"

namespace twinblk {

// What the views of one ReadCache share. A slot is written in the same step that changes its index
// entry, so the two always agree.
struct CacheState {
  CacheState(EventLoop& event_loop, Device& device, std::uint64_t min_start_offset)
      : loop(event_loop), index(device.get_size_bytes(), min_start_offset), store(device) {}

  EventLoop& loop;
  CacheIndex index;
  SlotStore store;
  WorkLimiter limiter{loop};
  std::uint64_t waiting_fill_block_count = 0;  // Fetched, and not yet given to `store`.
  TaskSet tenant_removals;
};

}  // namespace twinblk
