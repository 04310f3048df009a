#include "backend/volume/format/map_format.h"

#include <algorithm>

namespace twinblk::stripe {
namespace {

enum class PageType : std::uint8_t { kLeaf = 1, kIndex = 2, kBitmap = 3, kRun = 4 };

// The low bits of a run's header. The other bits are its block count.
constexpr std::uint64_t kHasGap = 1;
constexpr std::uint64_t kHasNoData = 2;
constexpr std::uint64_t kHasGeneration = 4;
constexpr int kRunFlagBits = 3;
// A header, a gap, a generation, a location and the terminator of the list.
constexpr std::size_t kMaxRunOverhead = 5 + 5 + 5 + ByteWriter::kMaxVarintSize + 1;

std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 32)) * 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 29)) * 0xd6e8feb86659fd93;
  return value ^ (value >> 32);
}

bool is_valid_page_location(Location location) {
  return to_integer(get_ordinal(location)) - 1 < kMaxOrdinal;
}

ByteWriter start_page(PageType type) {
  ByteWriter writer(kBlockSize + ByteWriter::kMaxVarintSize);
  writer.write_varint(to_integer(type));
  return writer;
}

Buffer finish_page(ByteWriter& writer) {
  CHECK(writer.get_size() <= kBlockSize, "a map page has size_bytes={}", writer.get_size());
  return pad_to_pages(writer.take_bytes());
}

ByteReader open_page(std::span<const std::byte> page, PageType type) {
  ByteReader reader(page);
  const std::uint64_t actual_type = reader.read_varint();
  reader.require_support(actual_type <= to_integer(PageType::kRun));
  reader.require_condition(actual_type == to_integer(type));
  return reader;
}

std::vector<MapEntry> read_runs(ByteReader& input, BlockRange filter, bool is_sorted) {
  ByteReader reader = input;  // A local copy stays in registers.
  std::vector<MapEntry> entries;
  entries.reserve(
      std::min<std::uint64_t>(filter.count, reader.get_remaining_size() / sizeof(std::uint32_t)));
  std::uint64_t next_block = 0;
  std::uint64_t next_location = 0;
  std::uint64_t segment_block = 0;  // The first block of the previous entry.
  Generation generation = kFirstGeneration;
  for (std::uint64_t header = reader.read_varint(); header != 0; header = reader.read_varint()) {
    const BlockRange run{(header & kHasGap) != 0 ? reader.read_delta(next_block) : next_block,
                         header >> kRunFlagBits};
    const Generation previous_generation = generation;
    if ((header & kHasGeneration) != 0) {
      generation = reader.read_varint32(kMaxGeneration);
    }
    const std::uint64_t entry_block_count = (header & kHasNoData) != 0 ? run.count : 1;
    const bool is_in_order =
        run.first >= next_block ||
        (run.first == segment_block && run.first + entry_block_count == next_block &&
         generation < previous_generation);
    if (!reader.require_condition(run.count > 0 && run.first < kAllBlocks.count &&
                                  run.get_end() <= kAllBlocks.count &&
                                  (!is_sorted || is_in_order))) {
      break;
    }
    if (is_sorted && run.first >= filter.get_end()) {
      break;
    }
    next_block = run.get_end();
    segment_block = next_block - entry_block_count;
    const BlockRange part = run.overlaps(filter) ? run.intersect(filter) : BlockRange{run.first, 0};
    if ((header & kHasNoData) != 0) {
      const Location state{reader.read_varint(to_integer(Location::kLost))};
      if (part.count > 0) {
        entries.push_back({static_cast<std::uint32_t>(part.first),
                           static_cast<std::uint32_t>(part.count), state, 0, generation});
      }
      continue;
    }
    const Location first{reader.read_delta(next_location)};
    next_location = to_integer(first) + run.count;
    reader.require_condition(is_valid_page_location(first) &&
                             get_page(first) + run.count <= kMaxDataPageCount);
    const std::span<const std::byte> checksums =
        reader.read_bytes(run.count * sizeof(std::uint32_t));
    for (std::uint64_t block = part.first; block < part.get_end() && reader.is_valid(); ++block) {
      MapEntry& entry = entries.emplace_back();
      entry.first_block = static_cast<std::uint32_t>(block);
      entry.location = Location{to_integer(first) + block - run.first};
      entry.checksum = boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(
          &checksums[(block - run.first) * sizeof(std::uint32_t)]));
      entry.generation = generation;
    }
  }
  input = reader;
  return entries;
}

}  // namespace

bool has_generation(const GenerationSet& generations, Generation generation) {
  const auto range = std::ranges::upper_bound(generations, generation, {}, &BlockRange::get_end);
  return range != generations.end() && range->first <= generation;
}

bool LeafSummary::may_have_generations(const GenerationSet& generations) const {
  for (const BlockRange& range : generations) {
    const std::uint64_t end =
        std::min({range.get_end(), range.first + 32, std::uint64_t{max_generation} + 1});
    for (std::uint64_t generation = range.first; generation < end; ++generation) {
      if ((generation_mask & get_generation_bit(generation)) != 0) {
        return true;
      }
    }
  }
  return false;
}

std::uint64_t hash_entry(const MapEntry& entry) {
  const std::uint64_t seed = mix_bits(entry.generation) + to_integer(entry.location);
  if (entry.has_data()) {
    return mix_bits(mix_bits(std::uint64_t{entry.first_block} << 32 | entry.checksum) + seed);
  }
  return mix_bits(mix_bits(entry.get_end()) + seed) - mix_bits(mix_bits(entry.first_block) + seed);
}

PageBitmap PageBitmap::create_full(std::uint32_t page_count) {
  PageBitmap bitmap;
  std::fill_n(bitmap.words.begin(), page_count / 64, UINT64_MAX);
  if (page_count % 64 != 0) {
    bitmap.words.at(page_count / 64) = (std::uint64_t{1} << (page_count % 64)) - 1;
  }
  return bitmap;
}

std::uint32_t PageBitmap::count_pages() const {
  std::uint32_t count = 0;
  for (const std::uint64_t word : words) {
    count += static_cast<std::uint32_t>(std::popcount(word));
  }
  return count;
}

PageBitmap PageBitmap::intersect(PageBitmap other) const {
  std::ranges::transform(words, other.words, other.words.begin(), std::bit_and());
  return other;
}

std::size_t write_entries(ByteWriter& writer, std::span<const MapEntry> entries,
                          std::size_t size_limit) {
  std::uint64_t next_block = 0;
  std::uint64_t next_location = 0;
  Generation generation = kFirstGeneration;
  std::size_t index = 0;
  while (index < entries.size() &&
         writer.get_size() + kMaxRunOverhead + sizeof(std::uint32_t) <= size_limit) {
    const MapEntry& first = entries[index];
    const std::size_t max_count =
        std::min(entries.size() - index,
                 (size_limit - writer.get_size() - kMaxRunOverhead) / sizeof(std::uint32_t));
    std::size_t count = 1;
    while (count < max_count && entries[index + count].generation == first.generation &&
           entries[index + count].continues_run(entries[index + count - 1])) {
      ++count;
    }
    const std::uint64_t block_count = first.has_data() ? count : first.block_count;
    const bool has_gap = first.first_block != next_block;
    writer.write_varint(block_count << kRunFlagBits | (first.has_data() ? 0 : kHasNoData) |
                        (has_gap ? kHasGap : 0) |
                        (first.generation != generation ? kHasGeneration : 0));
    if (has_gap) {
      writer.write_delta(first.first_block, next_block);
    }
    if (first.generation != generation) {
      generation = first.generation;
      writer.write_varint(generation);
    }
    if (first.has_data()) {
      writer.write_delta(to_integer(first.location), next_location);
      next_location = to_integer(first.location) + count;
      for (const MapEntry& entry : entries.subspan(index, count)) {
        writer.write_fixed(entry.checksum);
      }
    } else {
      writer.write_varint(to_integer(first.location));
    }
    next_block = first.first_block + block_count;
    index += count;
  }
  writer.write_varint(0);
  return index;
}

std::vector<MapEntry> read_entries(ByteReader& reader, BlockRange filter) {
  return read_runs(reader, filter, /*is_sorted=*/false);
}

std::vector<MapEntry> read_sorted_entries(ByteReader& reader, BlockRange filter) {
  return read_runs(reader, filter, /*is_sorted=*/true);
}

void write_references(ByteWriter& writer, std::span<const PageReference> references) {
  writer.write_varint(references.size());
  PageReference previous;
  for (const PageReference& reference : references) {
    const LeafSummary& summary = reference.summary;
    const bool has_summary = summary != LeafSummary{};
    writer.write_varint((reference.first_key - previous.first_key) << 1 | (has_summary ? 1 : 0));
    if (has_summary) {
      writer.write_varint(summary.max_generation);
      writer.write_fixed(summary.generation_mask);
      writer.write_varint(summary.snapshot_block_count * 2U + (summary.is_stale ? 1 : 0));
    }
    writer.write_delta(to_integer(reference.location), to_integer(previous.location));
    writer.write_fixed(reference.checksum);
    previous = reference;
  }
}

std::vector<PageReference> read_references(ByteReader& reader) {
  std::vector<PageReference> references(reader.read_count(6));
  PageReference previous;
  for (PageReference& reference : references) {
    const std::uint64_t header = reader.read_varint(kMaxOrdinal << 1 | 1);
    if ((header & 1) != 0) {
      reference.summary = {reader.read_varint32(kMaxGeneration),
                           reader.read_fixed<std::uint32_t>()};
      const std::uint64_t value = reader.read_varint(2 * kMaxDataPageCount + 1);
      reference.summary.snapshot_block_count = static_cast<std::uint16_t>(value / 2);
      reference.summary.is_stale = value % 2 != 0;
    }
    reference.first_key = previous.first_key + (header >> 1);
    reference.location = Location{reader.read_delta(to_integer(previous.location))};
    reference.checksum = reader.read_fixed<std::uint32_t>();
    reader.require_condition((header > 1 || &reference == references.data()) &&
                             reference.first_key <= kMaxOrdinal &&
                             is_valid_page_location(reference.location));
    previous = reference;
  }
  return references;
}

void write_bitmap(ByteWriter& writer, const PageBitmap& bitmap) {
  for (const std::uint64_t word : bitmap.words) {
    writer.write_fixed(word);
  }
}

PageBitmap read_bitmap(ByteReader& reader) {
  PageBitmap bitmap;
  for (std::uint64_t& word : bitmap.words) {
    word = reader.read_fixed<std::uint64_t>();
  }
  return bitmap;
}

EncodedLeaf encode_leaf(std::span<const MapEntry> entries, std::size_t size_limit) {
  ByteWriter writer = start_page(PageType::kLeaf);
  const std::size_t entry_count = write_entries(writer, entries, size_limit);
  return {finish_page(writer), entry_count};
}

EncodedLeaf encode_run_page(std::span<const MapEntry> entries) {
  ByteWriter writer = start_page(PageType::kRun);
  const std::size_t entry_count = write_entries(writer, entries, kBlockSize);
  return {finish_page(writer), entry_count};
}

Buffer encode_index_page(std::span<const PageReference> leaves) {
  ByteWriter writer = start_page(PageType::kIndex);
  write_references(writer, leaves);
  return finish_page(writer);
}

Buffer encode_bitmap_page(std::span<const LiveBitmap> bitmaps) {
  ByteWriter writer = start_page(PageType::kBitmap);
  writer.write_varint(bitmaps.size());
  for (const LiveBitmap& bitmap : bitmaps) {
    writer.write_varint(to_integer(bitmap.ordinal));
    write_bitmap(writer, bitmap.pages);
  }
  return finish_page(writer);
}

Result<std::vector<MapEntry>> decode_leaf(std::span<const std::byte> page, BlockRange filter) {
  ByteReader reader = open_page(page, PageType::kLeaf);
  std::vector<MapEntry> entries = read_sorted_entries(reader, filter);
  RETURN_IF_ERROR(reader.get_status("map leaf"));
  return entries;
}

Result<std::vector<PageReference>> decode_index_page(std::span<const std::byte> page) {
  ByteReader reader = open_page(page, PageType::kIndex);
  std::vector<PageReference> leaves = read_references(reader);
  reader.require_condition(!leaves.empty() && leaves.back().get_first_block() < kAllBlocks.count);
  RETURN_IF_ERROR(reader.get_status("map index page"));
  return leaves;
}

Result<std::vector<LiveBitmap>> decode_bitmap_page(std::span<const std::byte> page) {
  ByteReader reader = open_page(page, PageType::kBitmap);
  std::vector<LiveBitmap> bitmaps(reader.read_varint(kBitmapPageCapacity));
  Ordinal previous{0};
  for (LiveBitmap& bitmap : bitmaps) {
    bitmap = {Ordinal{reader.read_varint(kMaxOrdinal)}, read_bitmap(reader)};
    reader.require_condition(bitmap.ordinal > previous);
    previous = bitmap.ordinal;
  }
  RETURN_IF_ERROR(reader.get_status("bitmap page"));
  return bitmaps;
}

Result<std::vector<MapEntry>> decode_run_page(std::span<const std::byte> page) {
  ByteReader reader = open_page(page, PageType::kRun);
  std::vector<MapEntry> entries = read_entries(reader);
  RETURN_IF_ERROR(reader.get_status("run page"));
  return entries;
}

Buffer pad_to_pages(std::span<const std::byte> bytes) {
  Buffer pages = Buffer::allocate(divide_rounding_up(bytes.size(), kBlockSize) * kBlockSize);
  // g++ 12 compiles std::ranges::copy() between spans to a loop over single bytes.
  std::byte* const padding =
      std::copy_n(bytes.data(), bytes.size(), pages.get_mutable_bytes().data());
  std::fill_n(padding, pages.get_size() - bytes.size(), std::byte{0});
  return pages;
}

}  // namespace twinblk::stripe
