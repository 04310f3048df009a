#pragma once

// Writes a cache's kept blocks to its device at a planned stop, and loads them at the next start.

#include <cstdint>

#include "host/read_cache/cache_state.h"

namespace twinblk {

// See ReadCache::save_index() and ReadCache::load_index().
Future<Status> save_cache_index(CacheState& cache, Device& device, std::uint64_t format_id);
Future<Status> load_cache_index(CacheState& cache, Device& device, std::uint64_t format_id);

}  // namespace twinblk
