#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstdint>
#include <vector>

#include "backend/volume/format/map_format.h"
#include "io/loop/event_loop.h"

namespace twinblk::stripe {

// The sorted, disjoint map entries of one generation, in about 17 bytes each. They are stored in
// arrays of up to 2 KiB, so a search ends in one array and a scan is sequential.
class EntryList {
 public:
  struct Item {
    std::uint32_t last_block = 0;
    std::uint32_t value = 0;  // The checksum of a block with data, or the first block of a range.
    Location location{};

    bool has_data() const { return get_ordinal(location) != Ordinal{0}; }
    std::uint32_t get_first_block() const { return has_data() ? last_block : value; }
    MapEntry get_entry(Generation generation) const {
      return {get_first_block(), last_block - get_first_block() + 1, location,
              has_data() ? value : 0, generation};
    }
  };

  // `entry` has at least one block. The locations of the data that it replaces are appended to
  // `replaced_locations` unless that is null.
  void assign_entry(const MapEntry& entry, std::vector<Location>* replaced_locations);

  // Returns the first item that ends at or after `block`, or null.
  const Item* find_item(std::uint64_t block) const;
  // Visits the items from find_item(block) on, until `visit_item` returns false.
  template <typename Visitor>
  void visit_items(std::uint64_t block, Visitor visit_item) const {
    if (block > UINT32_MAX) {
      return;
    }
    auto chunk = chunks_.lower_bound(static_cast<std::uint32_t>(block));
    for (std::size_t index = find_index(chunk->second, block); chunk != chunks_.end();
         ++chunk, index = 0) {
      for (const Item& item : std::span(chunk->second).subspan(index)) {
        if (!visit_item(item)) {
          return;
        }
      }
    }
  }

  // Replaces the contents with those of `source`, which stays unchanged meanwhile.
  Future<> copy_from(EventLoop& loop, const EntryList& source);

  std::uint64_t get_item_count() const { return item_count_; }
  std::uint64_t get_block_count() const { return block_count_; }

 private:
  using Chunk = std::vector<Item>;
  // A chunk has the items whose last blocks are above the previous key, up to its own.
  using ChunkMap = absl::btree_map<std::uint32_t, Chunk>;

  static std::size_t find_index(const Chunk& items, std::uint64_t block);
  // Divides the range that has both `block` and its predecessor, if there is one.
  void divide_range(std::uint32_t block);
  void insert_item(ChunkMap::iterator chunk, std::size_t index, Item item);

  ChunkMap chunks_ = {{UINT32_MAX, Chunk()}};
  std::uint64_t item_count_ = 0;
  std::uint64_t block_count_ = 0;
  bool may_have_ranges_ = false;  // Of several blocks.
};

}  // namespace twinblk::stripe
