#pragma once

// The structures on a storage shard's device. docs/reference/formats/storage-device.md describes
// them.

#include <array>
#include <compare>
#include <cstdint>
#include <cstring>
#include <limits>
#include <span>

#include "backend/chunk/placement/placement_map.h"
#include "backend/node/common/object_encoding.h"
#include "base/buffer.h"
#include "base/status.h"

namespace twinblk::storage {

using placement::Geometry;

inline constexpr std::uint32_t kDeviceFormatVersion = 3;
// Version 1 has no zero ranges, and 2 no overwrite buffers. Opening a device raises its version.
inline constexpr std::uint32_t kMinDeviceFormatVersion = 1;
inline constexpr std::uint64_t kMinDeviceSizeBytes = 8 * kMiB;
inline constexpr std::uint32_t kNoIndex = std::numeric_limits<std::uint32_t>::max();
inline constexpr std::uint64_t kMaxBatchNumber = std::numeric_limits<std::int64_t>::max();

// Orders the writes of a block. The default value precedes every write.
struct BlockVersion {
  std::uint64_t epoch = 0;
  std::uint64_t batch_number = 0;

  auto operator<=>(const BlockVersion&) const = default;
};

// The record of this volume in a group states that the replica is complete. It has no blocks.
inline constexpr VolumeId kMarkerVolumeId{std::numeric_limits<std::uint64_t>::max()};

// Set in the chunk_index of a zero range's key, whose other bits are the range's last chunk. So
// compaction moves state only to higher keys, and a listing in key order cannot miss any.
inline constexpr std::uint32_t kZeroRangeBit = 1U << 31;

// The chunks in [first_chunk, end_chunk) that belong to one group were zeroed as a whole at
// `version`. A data block of the same version is newer.
struct ZeroRange {
  std::uint32_t first_chunk = 0;
  std::uint32_t end_chunk = 0;
  BlockVersion version;

  bool is_valid() const {
    return first_chunk < end_chunk && end_chunk < kZeroRangeBit && version != BlockVersion();
  }
  bool operator==(const ZeroRange&) const = default;
};

struct ChunkKey {
  std::uint32_t group_index = 0;
  VolumeId volume_id{};
  std::uint32_t chunk_index = 0;

  static ChunkKey make_marker(std::uint32_t group) { return {group, kMarkerVolumeId, 0}; }
  // Its zero_version.epoch is the group's loss_version; see group_history.h.
  static ChunkKey make_loss_marker(std::uint32_t group) { return {group, kMarkerVolumeId, 1}; }
  bool is_marker() const { return volume_id == kMarkerVolumeId; }
  bool is_zero_range() const { return (chunk_index & kZeroRangeBit) != 0; }
  std::uint32_t get_range_end() const { return (chunk_index & ~kZeroRangeBit) + 1; }
  // These keep the group and the volume.
  ChunkKey with_chunk(std::uint32_t index) const { return {group_index, volume_id, index}; }
  ChunkKey with_range(const ZeroRange& range) const {
    return with_chunk(kZeroRangeBit | (range.end_chunk - 1));
  }
  bool has_same_prefix(const ChunkKey& other) const { return with_chunk(0) == other.with_chunk(0); }
  auto operator<=>(const ChunkKey&) const = default;
};

struct EncodedVersion {
  LittleUint64 epoch{0};
  LittleUint64 batch_number{0};

  BlockVersion decode() const { return {epoch.value(), batch_number.value()}; }
  static EncodedVersion encode(BlockVersion version) {
    return {LittleUint64(version.epoch), LittleUint64(version.batch_number)};
  }
};

// One element of a chunk's block table. An empty entry is a zero block at the chunk's zero_version.
struct BlockEntry {
  LittleUint64 epoch{0};
  LittleUint64 batch_number_and_state{0};  // Bit 0 is set for a data block.
  LittleUint32 checksum{0};

  static BlockEntry make(BlockVersion version, bool has_data, std::uint32_t data_checksum) {
    return {LittleUint64(version.epoch),
            LittleUint64(version.batch_number << 1 | (has_data ? 1 : 0)),
            LittleUint32(data_checksum)};
  }
  BlockVersion get_version() const { return {epoch.value(), batch_number_and_state.value() >> 1}; }
  bool has_data() const { return (batch_number_and_state.value() & 1) != 0; }
  bool operator==(const BlockEntry& other) const {
    return std::memcmp(this, &other, sizeof(BlockEntry)) == 0;
  }
};
static_assert(sizeof(BlockEntry) == 20);

struct ChunkRecord {
  LittleUint64 volume_id{0};
  LittleUint32 chunk_index{0};
  LittleUint32 group_index{0};
  // Every block that has no table entry is zero at this version. It replaces the blocks of lower
  // versions, and the zero blocks of this one.
  EncodedVersion zero_version;
  EncodedVersion max_version;
  // Covers the key, zero_version and the block table, which has no other checksum.
  LittleUint64 digest{0};
  LittleUint32 table_index{kNoIndex};
  LittleUint32 slot_index{kNoIndex};
  LittleUint32 data_block_count{0};
  std::uint8_t is_in_use = 0;
  std::uint8_t needs_repair = 0;     // A data block did not match its checksum.
  LittleUint32 first_zero_chunk{0};  // Only for a zero range.
  std::array<std::uint8_t, 2> reserved{};
  LittleUint32 checksum{0};

  static ChunkRecord make(const ChunkKey& key);
  // `key` names the group and the volume.
  static ChunkRecord make_range(const ChunkKey& key, const ZeroRange& range);
  ZeroRange get_range() const {
    return {first_zero_chunk.value(), get_key().get_range_end(), zero_version.decode()};
  }
  ChunkKey get_key() const {
    return {group_index.value(), VolumeId{volume_id.value()}, chunk_index.value()};
  }
  bool has_table() const { return table_index.value() != kNoIndex; }
  bool has_slot() const { return slot_index.value() != kNoIndex; }
  std::uint32_t compute_checksum(std::uint64_t format_id, std::uint32_t record_index) const;
};
static_assert(sizeof(ChunkRecord) == 80);
inline constexpr std::uint32_t kRecordsPerPage = kBlockSize / sizeof(ChunkRecord);

// A chunk's digest is hash_chunk() plus hash_entry() of each block, and a group's digest is the sum
// over its chunks, so an update changes both in constant time.
std::uint64_t hash_chunk(const ChunkKey& key, BlockVersion zero_version);
std::uint64_t hash_entry(const ChunkKey& key, std::uint32_t block_index, const BlockEntry& entry);

// The position in the journal after some entry.
struct JournalPosition {
  std::uint32_t half_index = 0;
  std::uint32_t previous_checksum = 0;
  std::uint64_t previous_sequence = 0;
};

struct Superblock {
  std::uint64_t format_id = 0;
  std::uint64_t size_bytes = 0;
  // Zero until the shard has seen a placement map. The later fields are valid from then on.
  std::uint64_t map_id = 0;
  Geometry geometry;
  std::uint64_t checkpoint_number = 0;
  JournalPosition replay_position;  // At the start of its half.
  std::uint32_t record_count = 0;   // The records that the checkpoint wrote.
};

// Two copies, one in each of the device's first two blocks.
inline constexpr std::uint64_t kSuperblockAreaBytes = 2 * kBlockSize;
Buffer encode_superblocks(const Superblock& superblock);
// Returns the newer valid copy, or kNotFound if the area holds only zeroes.
Result<Superblock> decode_superblocks(const Buffer& area);

// The regions of a device: superblocks, two journal halves, records, block tables and data slots.
struct DeviceLayout {
  std::uint64_t journal_half_bytes = 0;
  std::uint64_t records_offset = 0;
  std::uint64_t tables_offset = 0;
  std::uint64_t table_bytes = 0;
  std::uint64_t slots_offset = 0;
  std::uint64_t slot_bytes = 0;
  std::uint32_t record_capacity = 0;
  std::uint32_t table_capacity = 0;
  std::uint32_t slot_capacity = 0;

  // The last quarter of each journal half holds copies of the blocks that one round overwrites.
  std::uint64_t get_buffer_bytes() const {
    return journal_half_bytes / kBlockSize / 4 * kBlockSize;
  }
  std::uint64_t get_buffer_offset(std::uint32_t buffer_index) const {
    return kSuperblockAreaBytes + (buffer_index + 1) * journal_half_bytes - get_buffer_bytes();
  }
  std::uint64_t get_block_offset(const ChunkRecord& record, std::uint32_t block_index) const {
    return slots_offset + record.slot_index.value() * slot_bytes + block_index * kBlockSize;
  }

  static Result<DeviceLayout> compute(std::uint64_t size_bytes, const Geometry& geometry);
};

}  // namespace twinblk::storage
