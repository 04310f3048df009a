#include "backend/node/store/page_allocator.h"

#include "base/check.h"

namespace twinblk::stripe {

Extents slice_extents(std::span<const BlockRange> extents, BlockRange pages) {
  Extents slice;
  std::uint64_t position = 0;
  for (const BlockRange& extent : extents) {
    if (const BlockRange stored{position, extent.count}; stored.overlaps(pages)) {
      const BlockRange common = stored.intersect(pages);
      slice.push_back({extent.first + common.first - position, common.count});
    }
    position += extent.count;
  }
  CHECK(pages.get_end() <= position, "end_page={} page_count={}", pages.get_end(), position);
  return slice;
}

void PageAllocator::insert_extent(BlockRange extent) {
  by_position_.emplace(extent.first, extent.count);
  by_size_.emplace(extent.count, extent.first);
  free_count_ += extent.count;
}

void PageAllocator::erase_extent(BlockRange extent) {
  by_position_.erase(extent.first);
  by_size_.erase({extent.count, extent.first});
  free_count_ -= extent.count;
}

Extents PageAllocator::allocate_pages(std::uint64_t page_count) {
  CHECK(page_count <= free_count_, "page_count={} free_count={}", page_count, free_count_);
  Extents extents;
  while (page_count > 0) {
    auto best = by_size_.lower_bound({page_count, 0});
    if (best == by_size_.end()) {
      --best;
    }
    const BlockRange extent{best->second, best->first};
    const std::uint64_t taken_count = std::min(page_count, extent.count);
    erase_extent(extent);
    if (taken_count < extent.count) {
      insert_extent({extent.first + taken_count, extent.count - taken_count});
    }
    extents.push_back({extent.first, taken_count});
    page_count -= taken_count;
  }
  return extents;
}

void PageAllocator::free_pages(BlockRange extent) {
  const auto next = by_position_.lower_bound(extent.first);
  BlockRange before;
  BlockRange after;
  if (next != by_position_.begin()) {
    before = {std::prev(next)->first, std::prev(next)->second};
  }
  if (next != by_position_.end()) {
    after = {next->first, next->second};
  }
  CHECK(!before.overlaps(extent) && !after.overlaps(extent), "first_page={} is already free",
        extent.first);
  if (before.count > 0 && before.get_end() == extent.first) {
    erase_extent(before);
    extent = {before.first, before.count + extent.count};
  }
  if (after.count > 0 && after.first == extent.get_end()) {
    erase_extent(after);
    extent.count += after.count;
  }
  insert_extent(extent);
}

}  // namespace twinblk::stripe
