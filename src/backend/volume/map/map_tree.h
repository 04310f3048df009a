#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <vector>

#include "backend/volume/map/overlay.h"

namespace twinblk::stripe {

// Returns the index of the page that covers `key`. The first page also covers all lower keys.
inline std::size_t find_page_index(std::span<const PageReference> pages, std::uint64_t key) {
  const auto next = std::ranges::upper_bound(pages, key, {}, &PageReference::first_key);
  return next == pages.begin() ? 0 : static_cast<std::size_t>(next - pages.begin()) - 1;
}

// The resident part of a checkpoint's map: everything but the contents of its leaves.
struct MapTree {
  std::vector<PageReference> leaves;
  std::vector<PageReference> index_pages;
  std::vector<PageReference> bitmap_pages;
  Overlay deferred;  // Changes to leaves that were unreadable.

  // Without leaves, index 0 covers every block.
  BlockRange get_leaf_range(std::size_t index) const {
    const std::uint64_t first = index == 0 ? 0 : leaves[index].first_key;
    const std::uint64_t end =
        index + 1 < leaves.size() ? leaves[index + 1].first_key : kAllBlocks.count;
    return {first, end - first};
  }
  std::uint64_t get_memory_bytes() const {
    return (leaves.size() + index_pages.size() + bitmap_pages.size()) * sizeof(PageReference) +
           deferred.get_memory_bytes();
  }
};

}  // namespace twinblk::stripe
