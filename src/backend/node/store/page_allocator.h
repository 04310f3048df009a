#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>
#include <utility>

#include "base/types.h"

namespace twinblk::stripe {

// The device pages that hold an array of pages, in its order.
using Extents = absl::InlinedVector<BlockRange, 1>;

// Returns the device pages that hold `pages` of the array, which must exist.
Extents slice_extents(std::span<const BlockRange> extents, BlockRange pages);

// A drive's free pages. It is not stored: a start derives it from the pages in use.
class PageAllocator {
 public:
  std::uint64_t get_free_count() const { return free_count_; }
  // Page counts by first page.
  const absl::btree_map<std::uint64_t, std::uint64_t>& get_free_extents() const {
    return by_position_;
  }

  // Takes the smallest extent that fits. If none does, it combines the largest ones, so any
  // page_count up to get_free_count() succeeds.
  Extents allocate_pages(std::uint64_t page_count);
  // No page of `extent` may be free.
  void free_pages(BlockRange extent);

 private:
  void insert_extent(BlockRange extent);
  void erase_extent(BlockRange extent);

  absl::btree_map<std::uint64_t, std::uint64_t> by_position_;
  absl::btree_set<std::pair<std::uint64_t, std::uint64_t>> by_size_;  // Page count and first page.
  std::uint64_t free_count_ = 0;
};

}  // namespace twinblk::stripe
