#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/task_set.h"
#include "host/read_cache/cache_index.h"
#include "host/read_cache/read_cache.h"
#include "host/read_cache/slot_store.h"
#include "host/read_cache/tenant_keys.h"
#include "host/read_cache/work_limiter.h"
#include "io/device/device.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// The blocks of a view that has ended with its process.
struct KeptTenant {
  CacheStamp stamp;
  BlockRange volume_range;
  std::vector<BlockRange> stale_ranges;  // To be removed before they are saved.
};

// What the views of one ReadCache share. A slot is written in the same step that changes its index
// entry, so the two always agree.
struct CacheState {
  CacheState(EventLoop& event_loop, Device& device, std::uint64_t min_start_offset)
      : loop(event_loop),
        index(device.get_size_bytes(), min_start_offset),
        store(event_loop, device) {}

  EventLoop& loop;
  CacheIndex index;
  SlotStore store;
  WorkLimiter limiter{loop};
  std::uint64_t waiting_fill_block_count = 0;  // Fetched, and not yet given to `store`.
  std::map<TenantId, KeptTenant> kept_tenants;
  absl::flat_hash_map<TenantId, TenantKeys> tenant_keys;
  TaskSet tenant_removals;
};

Future<> remove_tenant_blocks(CacheState& cache, TenantId tenant_id, BlockRange range);
void start_tenant_removal(CacheState& cache, TenantId tenant_id, BlockRange volume_range);

}  // namespace twinblk
