#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <iterator>
#include <limits>

#include "base/types.h"

namespace twinblk {

static_assert(kMaxVolumeSizeBytes / kBlockSize <= std::numeric_limits<std::uint32_t>::max());

constexpr std::uint32_t narrow_to_32_bits(std::uint64_t value) {
  return static_cast<std::uint32_t>(value);
}

// Disjoint block ranges by last block, so that lower_bound finds the first one that may overlap.
// `Entry` has a member `std::uint32_t first_block`.
template <typename Entry>
using IntervalMap = absl::btree_map<std::uint32_t, Entry>;

namespace internal {

// Removes the blocks from `first` through `last`, except for an entry whose key is `last`, which
// the caller overwrites or erases. Returns lower_bound(last).
template <typename Entry>
auto clear_interval(IntervalMap<Entry>& map, std::uint32_t first, std::uint32_t last) {
  auto entry = map.lower_bound(first);
  if (entry != map.end() && entry->second.first_block < first) {
    const Entry head = entry->second;
    entry->second.first_block = first;
    entry = std::next(map.emplace_hint(entry, first - 1, head));
  }
  while (entry != map.end() && entry->first < last) {
    entry = map.erase(entry);
  }
  if (entry != map.end() && entry->first > last && entry->second.first_block <= last) {
    entry->second.first_block = last + 1;
  }
  return entry;
}

}  // namespace internal

// Maps `range` to `entry`, whose first_block it sets.
template <typename Entry>
void assign_range(IntervalMap<Entry>& map, BlockRange range, Entry entry) {
  if (range.count == 0) {
    return;
  }
  entry.first_block = narrow_to_32_bits(range.first);
  const std::uint32_t last = narrow_to_32_bits(range.get_end() - 1);
  map.insert_or_assign(internal::clear_interval(map, entry.first_block, last), last, entry);
}

template <typename Entry>
void remove_range(IntervalMap<Entry>& map, BlockRange range) {
  if (range.count == 0) {
    return;
  }
  const std::uint32_t last = narrow_to_32_bits(range.get_end() - 1);
  const auto entry = internal::clear_interval(map, narrow_to_32_bits(range.first), last);
  if (entry != map.end() && entry->first == last) {
    map.erase(entry);
  }
}

}  // namespace twinblk
