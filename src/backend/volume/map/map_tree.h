#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "backend/volume/map/overlay.h"
#include "proto/snapshot.pb.h"

namespace twinblk::stripe {

// Returns the index of the page that covers `key`. The first page also covers all lower keys.
inline std::size_t find_page_index(std::span<const PageReference> pages, std::uint64_t key) {
  const auto next = std::ranges::upper_bound(pages, key, {}, &PageReference::first_key);
  return next == pages.begin() ? 0 : static_cast<std::size_t>(next - pages.begin()) - 1;
}

// The resident part of a checkpoint's map: everything but the contents of its leaves.
struct MapTree {
  std::vector<PageReference> leaves;  // Each page of each leaf.
  std::vector<PageReference> index_pages;
  std::vector<PageReference> bitmap_pages;
  // Those of index_pages that are unreadable. Each is also in `leaves`, where it stands for its
  // leaves as one that cannot be decoded.
  std::vector<Location> lost_index_pages;
  // Changes that no leaf has yet: those of the runs, or those to leaves that were unreadable.
  Overlay deferred;
  std::vector<PageReference> run_pages;  // Oldest first.
  // The checkpoint's catalog, which needs every entry of the leaves that are not stale.
  std::shared_ptr<const proto::SnapshotCatalog> catalog;
  std::uint64_t snapshot_block_count = 0;  // The sum over the leaves' summaries.
  bool has_stale_leaves = false;

  bool has_runs() const { return !run_pages.empty(); }
  // Computes the two fields above.
  void summarize_leaves() {
    for (const PageReference& leaf : leaves) {
      snapshot_block_count += leaf.summary.snapshot_block_count;
      has_stale_leaves |= leaf.summary.is_stale;
    }
  }

  // A leaf's index is that of its first page. Without leaves, index 0 covers every block.
  std::size_t find_leaf(std::uint64_t block) const {
    std::size_t index = find_page_index(leaves, make_leaf_key(block));
    while (index > 0 && leaves[index - 1].get_first_block() == leaves[index].get_first_block()) {
      --index;
    }
    return index;
  }
  std::size_t find_next_leaf(std::size_t index) const {
    std::size_t end = index + 1;
    while (end < leaves.size() &&
           leaves[end].get_first_block() == leaves[index].get_first_block()) {
      ++end;
    }
    return end;
  }
  // `index` is that of any page of the leaf.
  BlockRange get_leaf_range(std::size_t index) const {
    const std::size_t next = find_next_leaf(index);
    const std::uint64_t first = index < find_next_leaf(0) ? 0 : leaves[index].get_first_block();
    const std::uint64_t end =
        next < leaves.size() ? leaves[next].get_first_block() : kAllBlocks.count;
    return {first, end - first};
  }
  std::uint64_t get_memory_bytes() const {
    return (leaves.size() + index_pages.size() + bitmap_pages.size() + run_pages.size()) *
               sizeof(PageReference) +
           deferred.get_memory_bytes();
  }
};

}  // namespace twinblk::stripe
