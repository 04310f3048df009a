#pragma once

// Process-wide counts of the work that guest writes and read misses cause. The metrics export them,
// and the benchmarks derive their ratios from them. Any thread may add to a count.

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

#include "base/types.h"

namespace twinblk {

enum class WorkKind : std::uint8_t {
  kDestagedStripes,
  kDestagedStripeBlocks,
  kDestagedLogBlocks,  // Destage read them from a log, because they had left the memory.
  kRelocatedBlocks,
  kWrittenMapPages,
  kReadLeafHits,
  kReadLeafMisses,
  kMergeLeafHits,  // Lookups of a checkpoint.
  kMergeLeafMisses,
};

inline constexpr auto kWorkKindNames = std::to_array<std::string_view>(
    {"destaged_stripes", "destaged_stripe_blocks", "destaged_log_blocks", "relocated_blocks",
     "written_map_pages", "read_leaf_hits", "read_leaf_misses", "merge_leaf_hits",
     "merge_leaf_misses"});

namespace internal {

struct alignas(64) WorkCounter {
  std::atomic<std::uint64_t> count = 0;
};

inline std::array<WorkCounter, kWorkKindNames.size()> work_counters;

}  // namespace internal

inline void add_work_count(WorkKind kind, std::uint64_t count = 1) {
  internal::work_counters[to_integer(kind)].count.fetch_add(count, std::memory_order_relaxed);
}

inline std::uint64_t get_work_count(WorkKind kind) {
  return internal::work_counters[to_integer(kind)].count.load(std::memory_order_relaxed);
}

}  // namespace twinblk
