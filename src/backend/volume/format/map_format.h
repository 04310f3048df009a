#pragma once

// The pages of a volume's map. docs/reference/formats/stripe.md specifies them.

#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "backend/volume/format/byte_stream.h"
#include "base/buffer.h"
#include "base/types.h"

namespace twinblk::stripe {

inline constexpr std::uint32_t kMaxDataPageCount = 1024;
inline constexpr BlockRange kAllBlocks{0, kMaxVolumeSizeBytes / kBlockSize};

// Names a stripe within one volume. Ordinals start at 1, and a committed one is never reused.
enum class Ordinal : std::uint64_t {};
inline constexpr std::uint64_t kMaxOrdinal = (std::uint64_t{1} << 48) - 1;
constexpr std::uint64_t format_as(Ordinal value) { return to_integer(value); }

// A page of a stripe, or one of three states without data. A lost block fails its reads.
enum class Location : std::uint64_t { kUnwritten = 0, kZeroed = 1, kLost = 2 };
inline constexpr int kPageIndexBits = 11;

constexpr Location make_location(Ordinal ordinal, std::uint32_t page) {
  return Location{to_integer(ordinal) << kPageIndexBits | page};
}
constexpr Ordinal get_ordinal(Location location) {
  return Ordinal{to_integer(location) >> kPageIndexBits};
}
constexpr std::uint32_t get_page(Location location) {
  return static_cast<std::uint32_t>(to_integer(location) & ((1U << kPageIndexBits) - 1));
}

// Numbers the intervals between a volume's snapshots and reverts. A block has at most one entry of
// each generation.
using Generation = std::uint32_t;
inline constexpr Generation kBaseGeneration = 0;  // Of flattened blocks.
inline constexpr Generation kFirstGeneration = 1;
inline constexpr Generation kMaxGeneration = INT32_MAX;  // No snapshot has it.

// Sorted, disjoint ranges of generations.
using GenerationSet = std::vector<BlockRange>;
inline constexpr BlockRange kAllGenerations{0, std::uint64_t{kMaxGeneration} + 1};
bool has_generation(const GenerationSet& generations, Generation generation);

// One block with data, or a range without.
struct MapEntry {
  std::uint32_t first_block = 0;
  std::uint32_t block_count = 1;
  Location location = Location::kUnwritten;
  std::uint32_t checksum = 0;
  Generation generation = kFirstGeneration;

  bool has_data() const { return get_ordinal(location) != Ordinal{0}; }
  std::uint32_t get_end() const { return first_block + block_count; }
  BlockRange get_range() const { return {first_block, block_count}; }
  // True if both have data, and this block and its page directly follow those of `previous`.
  bool continues_run(const MapEntry& previous) const {
    return previous.has_data() && first_block == previous.get_end() &&
           to_integer(location) == to_integer(previous.location) + 1;
  }
  // Requires an overlap.
  MapEntry clip_to_range(BlockRange range) const {
    const BlockRange part = range.intersect(get_range());
    return {static_cast<std::uint32_t>(part.first), static_cast<std::uint32_t>(part.count),
            location, checksum, generation};
  }
  bool operator==(const MapEntry&) const = default;
};

// Sums of it over a map's entries do not depend on how ranges are divided.
std::uint64_t hash_entry(const MapEntry& entry);

// What a page of a leaf contains, so that diffs and deletions need not read the others.
struct LeafSummary {
  Generation max_generation = kFirstGeneration;
  std::uint32_t generation_mask = get_generation_bit(kFirstGeneration);
  std::uint16_t snapshot_block_count = 0;  // Its entries with data that the volume does not see.
  bool is_stale = false;  // It was unreadable when a checkpoint had to remove unneeded entries.

  // The first two generations are in most leaves, so they share their bits with no others.
  static constexpr std::uint32_t get_generation_bit(std::uint64_t generation) {
    return 1U << (generation < 2 ? generation : 2 + generation % 30);
  }
  // False only if the page has no entry of `generations`.
  bool may_have_generations(const GenerationSet& generations) const;
  bool operator==(const LeafSummary&) const = default;
};

// A leaf has one page, unless the entries of a single segment need more.
inline constexpr int kLeafPageBits = 16;
constexpr std::uint64_t make_leaf_key(std::uint64_t block) { return block << kLeafPageBits; }

// A map page that holds the keys from `first_key` up to the next reference's. The key of a leaf's
// page is make_leaf_key() plus its index within the leaf, and that of a bitmap page is an ordinal.
struct PageReference {
  std::uint64_t first_key = 0;
  Location location{};
  std::uint32_t checksum = 0;
  LeafSummary summary;

  std::uint64_t get_first_block() const { return first_key >> kLeafPageBits; }
  bool operator==(const PageReference&) const = default;
};

// A set of a stripe's data pages.
struct PageBitmap {
  std::array<std::uint64_t, kMaxDataPageCount / 64> words{};

  static PageBitmap create_full(std::uint32_t page_count);

  bool has_page(std::uint32_t page) const {
    return page < kMaxDataPageCount && (words[page / 64] >> (page % 64) & 1) != 0;
  }
  void add_page(std::uint32_t page) { words.at(page / 64) |= std::uint64_t{1} << (page % 64); }
  void remove_page(std::uint32_t page) {
    words.at(page / 64) &= ~(std::uint64_t{1} << (page % 64));
  }
  std::uint32_t count_pages() const;
  PageBitmap intersect(PageBitmap other) const;
  bool operator==(const PageBitmap&) const = default;
};

struct LiveBitmap {
  Ordinal ordinal{};
  PageBitmap pages;

  bool operator==(const LiveBitmap&) const = default;
};

// Writes as many entries as keep the writer's size within `size_limit`, and returns their number.
std::size_t write_entries(ByteWriter& writer, std::span<const MapEntry> entries,
                          std::size_t size_limit = SIZE_MAX);
// Returns the parts of the entries that are inside `filter`.
std::vector<MapEntry> read_entries(ByteReader& reader, BlockRange filter = kAllBlocks);
// The same for entries that must form sorted, disjoint segments. The entries of a segment have the
// same blocks, and descending generations. It stops reading at the end of `filter`.
std::vector<MapEntry> read_sorted_entries(ByteReader& reader, BlockRange filter = kAllBlocks);

void write_references(ByteWriter& writer, std::span<const PageReference> references);
std::vector<PageReference> read_references(ByteReader& reader);

void write_bitmap(ByteWriter& writer, const PageBitmap& bitmap);
PageBitmap read_bitmap(ByteReader& reader);

inline constexpr std::size_t kIndexPageCapacity = 200;
inline constexpr std::size_t kSummarizedIndexPageCapacity = 125;  // With summaries of any value.
inline constexpr std::size_t kBitmapPageCapacity = 30;

struct EncodedLeaf {
  Buffer page;
  std::size_t entry_count = 0;
};

// Encodes the longest prefix of `entries` that fits in `size_limit`, which is from 64 bytes to a
// page.
EncodedLeaf encode_leaf(std::span<const MapEntry> entries, std::size_t size_limit);
// The same for a full page and entries in any order.
EncodedLeaf encode_run_page(std::span<const MapEntry> entries);
Buffer encode_index_page(std::span<const PageReference> leaves);
Buffer encode_bitmap_page(std::span<const LiveBitmap> bitmaps);

// These fail with kCorruption or kUnsupported. Their results are sorted by key.
Result<std::vector<MapEntry>> decode_leaf(std::span<const std::byte> page,
                                          BlockRange filter = kAllBlocks);
Result<std::vector<PageReference>> decode_index_page(std::span<const std::byte> page);
Result<std::vector<LiveBitmap>> decode_bitmap_page(std::span<const std::byte> page);
// It fails likewise. An entry replaces the earlier ones of its generation.
Result<std::vector<MapEntry>> decode_run_page(std::span<const std::byte> page);

// Returns `bytes`, followed by zeroes up to a multiple of kBlockSize.
Buffer pad_to_pages(std::span<const std::byte> bytes);

}  // namespace twinblk::stripe
