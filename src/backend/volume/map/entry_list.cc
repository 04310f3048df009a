#include "backend/volume/map/entry_list.h"

#include <iterator>
#include <utility>

namespace twinblk::stripe {
namespace {

constexpr std::size_t kMaxChunkSize = 128;
// A chunk grows by this many items, since doubling would leave a third of the memory unused.
constexpr std::size_t kChunkSizeStep = 16;

}  // namespace

std::size_t EntryList::find_index(const Chunk& items, std::uint64_t block) {
  // Destage and collection append in address order.
  if (items.empty() || items.back().last_block < block) {
    return items.size();
  }
  // The chunk is rarely in the CPU's cache, and these fetch the first three probes together.
  constexpr std::size_t kPartCount = 8;
  for (std::size_t part = 1; part < kPartCount; ++part) {
    __builtin_prefetch(&items[part * (items.size() - 1) / kPartCount]);
  }
  // The comparisons are unpredictable, so the loop has no branch on them.
  std::size_t index = 0;
  for (std::size_t count = items.size(); count > 1; count -= count / 2) {
    index += items[index + count / 2 - 1].last_block < block ? count / 2 : 0;
  }
  return index;
}

const EntryList::Item* EntryList::find_item(std::uint64_t block) const {
  const Item* found = nullptr;
  visit_items(block, [&found](const Item& item) {
    found = &item;
    return false;
  });
  return found;
}

Future<> EntryList::copy_from(EventLoop& loop, const EntryList& source) {
  constexpr std::size_t kChunksPerSlice = 32;
  chunks_.clear();
  for (auto chunk = source.chunks_.begin(); chunk != source.chunks_.end(); ++chunk) {
    // The copy has room for a few changes.
    Chunk& items = chunks_.emplace_hint(chunks_.end(), chunk->first, Chunk())->second;
    items.reserve(std::min(chunk->second.size() + kChunkSizeStep / 2, kMaxChunkSize));
    items = chunk->second;
    if (chunks_.size() % kChunksPerSlice == 0) {
      co_await loop.yield_to_requests();
    }
  }
  item_count_ = source.item_count_;
  block_count_ = source.block_count_;
  may_have_ranges_ = source.may_have_ranges_;
}

void EntryList::insert_item(ChunkMap::iterator chunk, std::size_t index, Item item) {
  ++item_count_;
  Chunk& items = chunk->second;
  if (items.size() < kMaxChunkSize) {
    if (items.size() == items.capacity()) {
      items.reserve(items.size() + kChunkSizeStep);
    }
    items.insert(items.begin() + static_cast<std::ptrdiff_t>(index), item);
    return;
  }
  Chunk lower = std::exchange(items, {});
  if (index == kMaxChunkSize && chunk->first == UINT32_MAX) {
    items.reserve(kMaxChunkSize);
    items.push_back(item);
  } else {
    const auto middle = lower.begin() + kMaxChunkSize / 2;
    items.assign(middle, lower.end());
    lower = Chunk(lower.begin(), middle);
    Chunk& target = index < lower.size() ? lower : items;
    target.reserve(target.size() + kChunkSizeStep);
    target.insert(target.begin() + static_cast<std::ptrdiff_t>(find_index(target, item.last_block)),
                  item);
  }
  const std::uint32_t key = lower.back().last_block;
  chunks_.emplace_hint(chunk, key, std::move(lower));
}

void EntryList::divide_range(std::uint32_t block) {
  auto chunk = chunks_.lower_bound(block);
  std::size_t index = find_index(chunk->second, block);
  if (index == chunk->second.size()) {
    if (++chunk == chunks_.end()) {
      return;
    }
    index = 0;
  }
  Item& range = chunk->second[index];
  if (range.get_first_block() < block) {
    const Item head{block - 1, std::exchange(range.value, block), range.location};
    chunk = chunks_.lower_bound(head.last_block);
    insert_item(chunk, find_index(chunk->second, head.last_block), head);
  }
}

void EntryList::assign_entry(const MapEntry& entry, std::vector<Location>* replaced_locations) {
  const Item item{entry.get_end() - 1, entry.has_data() ? entry.checksum : entry.first_block,
                  entry.location};
  block_count_ += entry.block_count;
  auto chunk = std::prev(chunks_.end());
  if (!chunk->second.empty() && chunk->second.back().last_block < entry.first_block) {
    may_have_ranges_ |= entry.block_count > 1;
    insert_item(chunk, chunk->second.size(), item);
    return;
  }
  if (may_have_ranges_) {
    divide_range(entry.first_block);
    divide_range(entry.get_end());
  }
  may_have_ranges_ |= entry.block_count > 1;
  for (chunk = chunks_.lower_bound(entry.first_block);;) {
    Chunk& items = chunk->second;
    const std::size_t index = find_index(items, entry.first_block);
    const auto first = items.begin() + static_cast<std::ptrdiff_t>(index);
    auto end = first;
    for (; end != items.end() && end->last_block <= item.last_block; ++end) {
      block_count_ -= end->last_block - end->get_first_block() + 1;
      if (replaced_locations != nullptr && end->has_data()) {
        replaced_locations->push_back(end->location);
      }
    }
    const bool is_last_chunk = chunk->first >= item.last_block;
    if (is_last_chunk && end - first == 1) {
      *first = item;
      return;
    }
    item_count_ -= static_cast<std::uint64_t>(end - first);
    items.erase(first, end);
    if (items.capacity() > items.size() + kMaxChunkSize / 2) {
      items.shrink_to_fit();
    }
    if (is_last_chunk) {
      insert_item(chunk, index, item);
      return;
    }
    chunk = items.empty() ? chunks_.erase(chunk) : std::next(chunk);
  }
}

}  // namespace twinblk::stripe
