#pragma once

// Moves the blocks of one write to adjacent ways, so that one device operation stores them, and one
// reads them later. journal/decisions/read-cache-runs.md has the measurements.

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>

#include "host/read_cache/cache_set.h"

namespace twinblk {

using LineWays = absl::InlinedVector<std::uint32_t, kLineBlockCount>;

// gather_entries() evicts nothing that would leave more ways than this free or to streams.
inline std::uint32_t get_spare_way_limit(std::uint32_t way_count) { return way_count / 16; }

// `ways` ascend, are below `way_count`, and hold blocks of one line whose slots the caller will
// write. It is set to the ways that hold them afterwards. `evict` must remove the entry of a way,
// and is never called for one whose tag `is_protected`.
void gather_entries(CacheSet& set, std::uint32_t way_count, LineWays& ways,
                    absl::FunctionRef<bool(std::uint32_t tag)> is_protected,
                    absl::FunctionRef<void(std::uint32_t way)> evict);

}  // namespace twinblk
