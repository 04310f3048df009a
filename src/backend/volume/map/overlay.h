#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "backend/volume/format/map_format.h"
#include "backend/volume/map/entry_list.h"
#include "base/interval_map.h"
#include "io/loop/event_loop.h"

namespace twinblk::stripe {

// Long loops yield after this many entries or stripes.
inline constexpr std::size_t kSliceLength = 256;

// Changes to a map, in memory. An entry replaces those of its generation in lower layers, even if
// it is kUnwritten. Lists are sorted by descending generation, and then by block.
class Overlay {
 public:
  // Appends the locations of the data that `entry` replaces to `replaced_locations`, unless null.
  void assign_entry(const MapEntry& entry, std::vector<Location>* replaced_locations = nullptr);
  // Requires an empty overlay. `source` stays unchanged meanwhile.
  Future<> copy_from(EventLoop& loop, const Overlay& source);

  // Returns the location of the entry with the first block and the generation of `key`.
  std::optional<Location> find_location(const MapEntry& key) const;
  // Returns the first block from `block` on that has an entry, or the end of kAllBlocks.
  std::uint64_t find_next_block(std::uint64_t block) const;
  bool overlaps_range(BlockRange range) const;
  // Appends the entries of `range`, clipped to it.
  void append_entries(BlockRange range, std::vector<MapEntry>& entries) const;
  std::vector<MapEntry> list_entries(BlockRange range) const;
  // Returns a prefix of `range` with at most `max_count` entries, or one of each generation.
  BlockRange limit_range(BlockRange range, std::size_t max_count) const;
  // Returns up to kSliceLength entries, and removes their blocks from the start of `remainder`.
  std::vector<MapEntry> list_next_slice(BlockRange& remainder) const;

  bool is_empty() const { return generations_.empty(); }
  // Counts a block once for each generation that has an entry for it.
  std::uint64_t count_blocks() const;
  std::uint64_t count_entries() const;
  std::uint64_t get_memory_bytes() const { return count_entries() * kBytesPerEntry; }

 private:
  static constexpr std::uint64_t kBytesPerEntry = 19;  // With the unused slots.

  std::map<Generation, EntryList, std::greater<>> generations_;
};

struct OverlayContents {
  absl::flat_hash_map<Ordinal, PageBitmap> referenced_pages;
  std::vector<MapEntry> zero_entries;

  PageBitmap get_referenced_pages(Ordinal ordinal) const;
};

// The overlays outlive these Futures, and `changes` stays unchanged meanwhile.
Future<OverlayContents> summarize_overlay(EventLoop& loop, const Overlay& changes);
Future<> apply_overlay(EventLoop& loop, const Overlay& changes, Overlay& target);

}  // namespace twinblk::stripe
