#include "backend/volume/map/overlay.h"

namespace twinblk::stripe {

void Overlay::assign_entry(const MapEntry& entry) {
  if (entry.block_count == 0) {
    return;
  }
  IntervalMap<Interval>& intervals = generations_[entry.generation];
  const Interval interval{entry.first_block, entry.checksum, entry.location};
  // Destage and collection write in address order.
  if (intervals.empty() || intervals.rbegin()->first < entry.first_block) {
    intervals.emplace_hint(intervals.end(), entry.get_end() - 1, interval);
  } else {
    assign_range(intervals, entry.get_range(), interval);
  }
}

std::optional<Location> Overlay::find_location(const MapEntry& key) const {
  const auto intervals = generations_.find(key.generation);
  if (intervals == generations_.end()) {
    return std::nullopt;
  }
  const auto found = intervals->second.lower_bound(key.first_block);
  if (found == intervals->second.end() || found->second.first_block > key.first_block) {
    return std::nullopt;
  }
  return found->second.location;
}

bool Overlay::overlaps_range(BlockRange range) const {
  return std::ranges::any_of(generations_, [range](const auto& item) {
    const auto found = item.second.lower_bound(narrow_to_32_bits(range.first));
    return found != item.second.end() && found->second.first_block < range.get_end();
  });
}

void Overlay::append_entries(BlockRange range, std::vector<MapEntry>& entries) const {
  for (const auto& [generation, intervals] : generations_) {
    for (auto found = intervals.lower_bound(narrow_to_32_bits(range.first));
         range.count > 0 && found != intervals.end() && found->second.first_block < range.get_end();
         ++found) {
      const auto& [last_block, interval] = *found;
      const MapEntry entry{interval.first_block, last_block - interval.first_block + 1,
                           interval.location, interval.checksum, generation};
      entries.push_back(entry.clip_to_range(range));
    }
  }
}

std::vector<MapEntry> Overlay::list_entries(BlockRange range) const {
  std::vector<MapEntry> entries;
  append_entries(range, entries);
  return entries;
}

BlockRange Overlay::limit_range(BlockRange range, std::size_t max_count) const {
  for (const auto& [generation, intervals] : generations_) {
    std::size_t count = divide_rounding_up(max_count, generations_.size());
    for (auto found = intervals.lower_bound(narrow_to_32_bits(range.first));
         found != intervals.end() && found->first < range.get_end(); ++found) {
      if (--count == 0) {
        range.count = found->first + 1 - range.first;
      }
    }
  }
  return range;
}

std::vector<MapEntry> Overlay::list_next_slice(BlockRange& remainder) const {
  const BlockRange slice = limit_range(remainder, kSliceLength);
  remainder = {slice.get_end(), remainder.count - slice.count};
  return list_entries(slice);
}

std::uint64_t Overlay::get_memory_bytes() const {
  std::uint64_t entry_count = 0;
  for (const auto& [generation, intervals] : generations_) {
    entry_count += intervals.size();
  }
  return entry_count * kBytesPerEntry;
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
