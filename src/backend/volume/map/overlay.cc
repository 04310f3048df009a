#include "backend/volume/map/overlay.h"

namespace twinblk::stripe {

void Overlay::assign_entry(const MapEntry& entry, std::vector<Location>* replaced_locations) {
  if (entry.block_count > 0) {
    generations_[entry.generation].assign_entry(entry, replaced_locations);
  }
}

Future<> Overlay::copy_from(EventLoop& loop, const Overlay& source) {
  for (const auto& [generation, list] : source.generations_) {
    co_await generations_[generation].copy_from(loop, list);
  }
}

std::optional<Location> Overlay::find_location(const MapEntry& key) const {
  const auto list = generations_.find(key.generation);
  const EntryList::Item* item =
      list == generations_.end() ? nullptr : list->second.find_item(key.first_block);
  if (item == nullptr || item->get_first_block() > key.first_block) {
    return std::nullopt;
  }
  return item->location;
}

std::uint64_t Overlay::find_next_block(std::uint64_t block) const {
  std::uint64_t next_block = kAllBlocks.count;
  for (const auto& [generation, list] : generations_) {
    if (const EntryList::Item* item = list.find_item(block)) {
      next_block = std::min(next_block, std::max<std::uint64_t>(item->get_first_block(), block));
    }
  }
  return next_block;
}

bool Overlay::overlaps_range(BlockRange range) const {
  return find_next_block(range.first) < range.get_end();
}

void Overlay::append_entries(BlockRange range, std::vector<MapEntry>& entries) const {
  for (const auto& pair : generations_) {
    pair.second.visit_items(range.first, [&](const EntryList::Item& item) {
      if (range.count == 0 || item.get_first_block() >= range.get_end()) {
        return false;
      }
      const MapEntry entry = item.get_entry(pair.first);
      entries.push_back(item.has_data() ? entry : entry.clip_to_range(range));
      return true;
    });
  }
}

std::vector<MapEntry> Overlay::list_entries(BlockRange range) const {
  std::vector<MapEntry> entries;
  append_entries(range, entries);
  return entries;
}

BlockRange Overlay::limit_range(BlockRange range, std::size_t max_count) const {
  for (const auto& [generation, list] : generations_) {
    std::size_t count = divide_rounding_up(max_count, generations_.size());
    list.visit_items(range.first, [&](const EntryList::Item& item) {
      if (item.last_block >= range.get_end()) {
        return false;
      }
      if (--count == 0) {
        range.count = item.last_block + 1 - range.first;
      }
      return count > 0;
    });
  }
  return range;
}

std::vector<MapEntry> Overlay::list_next_slice(BlockRange& remainder) const {
  const BlockRange slice = limit_range(remainder, kSliceLength);
  remainder = {slice.get_end(), remainder.count - slice.count};
  std::vector<MapEntry> entries;
  entries.reserve(std::min<std::uint64_t>(kSliceLength, count_entries()));
  append_entries(slice, entries);
  return entries;
}

std::uint64_t Overlay::count_blocks() const {
  std::uint64_t block_count = 0;
  for (const auto& [generation, list] : generations_) {
    block_count += list.get_block_count();
  }
  return block_count;
}

std::uint64_t Overlay::count_entries() const {
  std::uint64_t entry_count = 0;
  for (const auto& [generation, list] : generations_) {
    entry_count += list.get_item_count();
  }
  return entry_count;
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
