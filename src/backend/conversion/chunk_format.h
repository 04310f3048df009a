#pragma once

// The structures that released versions wrote to a storage shard's region of a device.
// docs/reference/formats/conversion.md describes them.

#include <array>
#include <compare>
#include <cstdint>
#include <limits>
#include <span>

#include "backend/node/common/object_encoding.h"
#include "base/status.h"
#include "base/types.h"

namespace twinblk::conversion {

using storage::LittleUint16;
using storage::LittleUint32;
using storage::LittleUint64;

inline constexpr std::uint32_t kMaxChunkFormatVersion = 3;
inline constexpr std::uint32_t kNoIndex = std::numeric_limits<std::uint32_t>::max();
// Chunk 0 of this object marks a group's replica as complete, and chunk 1 holds its loss version.
inline constexpr std::uint64_t kMarkerObjectId = std::numeric_limits<std::uint64_t>::max();
// Set in the chunk_index of a zero range, whose other bits are the range's last chunk.
inline constexpr std::uint32_t kZeroRangeBit = 1U << 31;
// An image's blocks are permuted within regions of this size.
inline constexpr std::uint64_t kImageRegionBlockCount = 256 * kMiB / kBlockSize;

// The SplitMix64 finalizer.
constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

constexpr std::uint64_t combine_hash(std::uint64_t hash, std::uint64_t value) {
  return mix_bits(mix_bits(hash + 0x9e3779b97f4a7c15) + value);
}

// An object is a volume or an image.
struct ChunkKey {
  std::uint64_t object_id = 0;
  std::uint32_t group_index = 0;
  std::uint32_t chunk_index = 0;

  bool is_zero_range() const { return (chunk_index & kZeroRangeBit) != 0; }
  auto operator<=>(const ChunkKey&) const = default;
};

// How objects are divided into chunks, and chunks into groups.
struct Geometry {
  std::uint32_t chunk_block_count = 0;
  std::uint32_t group_count = 0;

  Status validate_limits() const;
  ChunkKey locate_block(std::uint64_t object_id, std::uint64_t block) const {
    const auto chunk_index = static_cast<std::uint32_t>(block / chunk_block_count);
    return {object_id,
            static_cast<std::uint32_t>(combine_hash(object_id, chunk_index) % group_count),
            chunk_index};
  }
  // From `block` to the end of its chunk.
  std::uint64_t count_remaining_blocks(std::uint64_t block) const {
    return chunk_block_count - block % chunk_block_count;
  }
};

// Orders the writes of a block. The default value precedes every write.
struct BlockVersion {
  std::uint64_t epoch = 0;
  std::uint64_t batch_number = 0;

  auto operator<=>(const BlockVersion&) const = default;
};

struct EncodedVersion {
  LittleUint64 epoch{0};
  LittleUint64 batch_number{0};

  BlockVersion decode() const { return {epoch.value(), batch_number.value()}; }
};

// One element of a chunk's block table. An empty entry is a zero block at the chunk's zero_version.
struct BlockEntry {
  LittleUint64 epoch{0};
  LittleUint64 batch_number_and_state{0};  // Bit 0 is set for a data block.
  LittleUint32 checksum{0};

  BlockVersion get_version() const { return {epoch.value(), batch_number_and_state.value() >> 1}; }
  bool has_data() const { return (batch_number_and_state.value() & 1) != 0; }
  bool is_empty() const {
    return (epoch.value() | batch_number_and_state.value() | checksum.value()) == 0;
  }
};
static_assert(sizeof(BlockEntry) == 20);

struct ChunkRecord {
  LittleUint64 object_id{0};
  LittleUint32 chunk_index{0};
  LittleUint32 group_index{0};
  EncodedVersion zero_version;
  EncodedVersion max_version;
  // Covers the key, zero_version and the block table, which has no other checksum.
  LittleUint64 digest{0};
  LittleUint32 table_index{kNoIndex};
  LittleUint32 slot_index{kNoIndex};
  LittleUint32 data_block_count{0};
  std::uint8_t is_in_use = 0;
  std::uint8_t needs_repair = 0;
  LittleUint32 first_zero_chunk{0};  // Only for a zero range.
  std::array<std::uint8_t, 2> reserved{};
  LittleUint32 checksum{0};

  ChunkKey get_key() const { return {object_id.value(), group_index.value(), chunk_index.value()}; }
  bool has_table() const { return table_index.value() != kNoIndex; }
  bool has_slot() const { return slot_index.value() != kNoIndex; }
  std::uint32_t compute_checksum(std::uint64_t format_id, std::uint32_t record_index) const;
  // Not for a zero range or a marker.
  std::uint64_t compute_digest(std::span<const BlockEntry> table) const;
};
static_assert(sizeof(ChunkRecord) == 80);
inline constexpr std::uint32_t kRecordsPerPage = kBlockSize / sizeof(ChunkRecord);

// One copy is at the start of each of the region's first two blocks.
struct Superblock {
  LittleUint64 magic{0};
  LittleUint32 format_version{0};
  LittleUint64 format_id{0};
  LittleUint64 size_bytes{0};
  LittleUint64 map_id{0};  // If it is zero, only the superblocks exist.
  LittleUint32 chunk_block_count{0};
  LittleUint32 group_count{0};
  LittleUint64 checkpoint_number{0};
  // Replay starts in this half of the journal, after the entry that the next two fields describe.
  LittleUint32 half_index{0};
  LittleUint32 previous_checksum{0};
  LittleUint64 previous_sequence{0};
  LittleUint32 record_count{0};  // That the checkpoint wrote.
  LittleUint32 checksum{0};

  Geometry get_geometry() const { return {chunk_block_count.value(), group_count.value()}; }
  std::uint32_t compute_checksum() const;
};
inline constexpr std::uint64_t kSuperblockAreaBytes = 2 * kBlockSize;

// Returns the newer valid copy in `area`, or kNotFound if there is none.
Result<Superblock> decode_superblocks(std::span<const std::byte> area);

struct JournalEntryHeader {
  LittleUint32 checksum{0};
  LittleUint32 payload_bytes{0};
  LittleUint64 sequence{0};

  std::uint64_t get_entry_bytes() const;
  std::uint32_t compute_checksum(std::span<const std::byte> payload,
                                 std::uint32_t previous_checksum) const;
};

// A journal entry's payload is a list of these, each followed by its JournaledBlocks.
struct JournaledRecord {
  LittleUint32 record_index{0};
  LittleUint32 block_count{0};
  std::uint8_t is_table_new = 0;  // The table starts with empty entries.
  ChunkRecord record;
};

struct JournaledBlock {
  static constexpr unsigned kIndexBits = 14;

  // Above the block's index: zero, or one more than the index of the buffer that has its copy.
  LittleUint16 index_and_buffer{0};
  BlockEntry entry;

  std::uint32_t get_block_index() const { return index_and_buffer.value() % (1U << kIndexBits); }
  std::uint32_t get_buffer_number() const { return index_and_buffer.value() >> kIndexBits; }
};

// The parts of a region: superblocks, two journal halves, records, block tables and data slots.
struct RegionLayout {
  std::uint64_t journal_half_bytes = 0;
  std::uint64_t records_offset = 0;
  std::uint64_t tables_offset = 0;
  std::uint64_t table_bytes = 0;
  std::uint64_t slots_offset = 0;
  std::uint64_t slot_bytes = 0;
  std::uint32_t record_capacity = 0;
  std::uint32_t table_capacity = 0;
  std::uint32_t slot_capacity = 0;

  // The last quarter of each journal half holds copies of the blocks that one entry overwrote.
  std::uint64_t get_buffer_bytes() const {
    return journal_half_bytes / kBlockSize / 4 * kBlockSize;
  }
  std::uint64_t get_buffer_offset(std::uint32_t buffer_number) const {
    return kSuperblockAreaBytes + buffer_number * journal_half_bytes - get_buffer_bytes();
  }
  BlockRange get_slot_pages(const ChunkRecord& record) const {
    return {(slots_offset + record.slot_index.value() * slot_bytes) / kBlockSize,
            slot_bytes / kBlockSize};
  }
};

Result<RegionLayout> compute_region_layout(std::uint64_t size_bytes, const Geometry& geometry);

}  // namespace twinblk::conversion
