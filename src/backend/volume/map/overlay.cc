#include "backend/volume/map/overlay.h"

namespace twinblk::stripe {

void Overlay::assign_entry(const MapEntry& entry) {
  assign_range(intervals_, entry.get_range(), Interval{0, entry.checksum, entry.location});
}

std::optional<Location> Overlay::find_location(std::uint32_t block) const {
  const auto found = intervals_.lower_bound(block);
  if (found == intervals_.end() || found->second.first_block > block) {
    return std::nullopt;
  }
  return found->second.location;
}

bool Overlay::overlaps_range(BlockRange range) const {
  const auto found = intervals_.lower_bound(narrow_to_32_bits(range.first));
  return found != intervals_.end() && found->second.first_block < range.get_end();
}

std::vector<MapEntry> Overlay::list_entries(BlockRange range, std::size_t max_count) const {
  std::vector<MapEntry> entries;
  for (auto found = intervals_.lower_bound(narrow_to_32_bits(range.first));
       range.count > 0 && entries.size() < max_count && found != intervals_.end() &&
       found->second.first_block < range.get_end();
       ++found) {
    const auto& [last_block, interval] = *found;
    const MapEntry entry{interval.first_block, last_block - interval.first_block + 1,
                         interval.location, interval.checksum};
    entries.push_back(entry.clip_to_range(range));
  }
  return entries;
}

std::vector<MapEntry> Overlay::list_next_slice(BlockRange& remainder) const {
  std::vector<MapEntry> entries = list_entries(remainder, kSliceLength);
  const std::uint64_t end =
      entries.size() < kSliceLength ? remainder.get_end() : entries.back().get_end();
  remainder = {end, remainder.get_end() - end};
  return entries;
}

PageBitmap OverlayContents::get_referenced_pages(Ordinal ordinal) const {
  const auto found = referenced_pages.find(ordinal);
  return found == referenced_pages.end() ? PageBitmap{} : found->second;
}

Future<OverlayContents> summarize_overlay(EventLoop& loop, const Overlay& changes) {
  OverlayContents contents;
  for (BlockRange remainder = kAllBlocks; remainder.count > 0;) {
    for (const MapEntry& entry : changes.list_next_slice(remainder)) {
      if (entry.has_data()) {
        contents.referenced_pages[get_ordinal(entry.location)].add_page(get_page(entry.location));
      } else {
        contents.zero_entries.push_back(entry);
      }
    }
    co_await loop.yield_to_requests();
  }
  co_return std::move(contents);
}

Future<> apply_overlay(EventLoop& loop, const Overlay& changes, Overlay& target) {
  for (BlockRange remainder = kAllBlocks; remainder.count > 0;) {
    for (const MapEntry& entry : changes.list_next_slice(remainder)) {
      target.assign_entry(entry);
    }
    co_await loop.yield_to_requests();
  }
}

}  // namespace twinblk::stripe
