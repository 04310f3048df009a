#include "backend/chunk/node/disk_format.h"

#include "base/checksum.h"

namespace twinblk::storage {
namespace {

using placement::combine_hash;

constexpr std::uint64_t kMinJournalHalfBytes = 256 * kKiB;
constexpr std::uint64_t kMaxJournalHalfBytes = 32 * kMiB;
// Tables outnumber slots because a chunk with only zeroed blocks has a table and no slot.
constexpr std::uint64_t kTablesPerSlot = 2;
// Records for zero ranges and for chunks that were zeroed as a whole, which need neither.
constexpr std::uint64_t kMinExtraRecordCount = 2048;
constexpr std::uint64_t kMaxExtraRecordCount = 4 * kMiB;
constexpr std::uint64_t kMaxSlotCount = std::uint64_t{1} << 30;

// It fits in one sector, so a crash leaves each copy either old or new.
struct EncodedSuperblock {
  LittleUint64 magic;
  LittleUint32 format_version;
  LittleUint64 format_id;
  LittleUint64 size_bytes;
  LittleUint64 map_id;
  LittleUint32 chunk_block_count;
  LittleUint32 group_count;
  LittleUint64 checkpoint_number;
  LittleUint32 half_index;
  LittleUint32 previous_checksum;
  LittleUint64 previous_sequence;
  LittleUint32 record_count;
  LittleUint32 checksum;

  std::uint32_t compute_checksum() const {
    return compute_crc32c(get_object_bytes(*this).first(offsetof(EncodedSuperblock, checksum)));
  }
};

std::uint64_t round_up_to_blocks(std::uint64_t size_bytes) {
  return divide_rounding_up(size_bytes, kBlockSize) * kBlockSize;
}

std::uint64_t hash_key(const ChunkKey& key) {
  return combine_hash(to_integer(key.volume_id), key.chunk_index);
}

}  // namespace

ChunkRecord ChunkRecord::make(const ChunkKey& key) {
  ChunkRecord record;
  record.volume_id = to_integer(key.volume_id);
  record.chunk_index = key.chunk_index;
  record.group_index = key.group_index;
  record.digest = key.is_marker() ? 0 : hash_chunk(key, {});
  record.is_in_use = 1;
  return record;
}

ChunkRecord ChunkRecord::make_range(const ChunkKey& key, const ZeroRange& range) {
  ChunkRecord record = make(key.with_range(range));
  record.first_zero_chunk = range.first_chunk;
  record.zero_version = EncodedVersion::encode(range.version);
  record.max_version = record.zero_version;
  record.digest = combine_hash(hash_chunk(record.get_key(), range.version), range.first_chunk);
  return record;
}

std::uint32_t ChunkRecord::compute_checksum(std::uint64_t format_id,
                                            std::uint32_t record_index) const {
  return compute_crc32c(get_object_bytes(*this).first(offsetof(ChunkRecord, checksum)),
                        static_cast<std::uint32_t>(combine_hash(format_id, record_index)));
}

std::uint64_t hash_chunk(const ChunkKey& key, BlockVersion zero_version) {
  return combine_hash(combine_hash(hash_key(key), zero_version.epoch), zero_version.batch_number);
}

std::uint64_t hash_entry(const ChunkKey& key, std::uint32_t block_index, const BlockEntry& entry) {
  if (entry == BlockEntry()) {
    return 0;
  }
  const std::uint64_t hash =
      combine_hash(hash_key(key), std::uint64_t{block_index} << 32 | entry.checksum.value());
  return combine_hash(combine_hash(hash, entry.epoch.value()),
                      entry.batch_number_and_state.value());
}

Buffer encode_superblocks(const Superblock& superblock) {
  EncodedSuperblock encoded{};
  encoded.magic = kChunkSuperblockMagic;
  encoded.format_version = kDeviceFormatVersion;
  encoded.format_id = superblock.format_id;
  encoded.size_bytes = superblock.size_bytes;
  encoded.map_id = superblock.map_id;
  encoded.chunk_block_count = superblock.geometry.chunk_block_count;
  encoded.group_count = superblock.geometry.group_count;
  encoded.checkpoint_number = superblock.checkpoint_number;
  encoded.half_index = superblock.replay_position.half_index;
  encoded.previous_checksum = superblock.replay_position.previous_checksum;
  encoded.previous_sequence = superblock.replay_position.previous_sequence;
  encoded.record_count = superblock.record_count;
  encoded.checksum = encoded.compute_checksum();
  Buffer area = Buffer::allocate_zeroed(kSuperblockAreaBytes);
  for (std::uint64_t offset = 0; offset < kSuperblockAreaBytes; offset += kBlockSize) {
    std::copy_n(get_object_bytes(encoded).data(), sizeof(encoded),
                area.get_mutable_bytes().data() + offset);
  }
  return area;
}

Result<Superblock> decode_superblocks(const Buffer& area) {
  std::optional<Superblock> newest;
  for (std::uint64_t offset = 0; offset < kSuperblockAreaBytes; offset += kBlockSize) {
    std::span<const std::byte> input = area.get_bytes().subspan(offset);
    EncodedSuperblock encoded{};
    read_object(input, encoded);
    if (encoded.magic.value() == kStripeSuperblockMagic) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the storage device holds the stripe backend's data; set backend = "
                        "\"stripes\" in the node's configuration");
    }
    if (encoded.magic.value() != kChunkSuperblockMagic ||
        encoded.checksum.value() != encoded.compute_checksum()) {
      continue;
    }
    if (encoded.format_version.value() < kMinDeviceFormatVersion ||
        encoded.format_version.value() > kDeviceFormatVersion) {
      return make_error(
          ErrorCode::kUnsupported, "the storage device has format_version={}, expected {} to {}",
          encoded.format_version.value(), kMinDeviceFormatVersion, kDeviceFormatVersion);
    }
    if (!newest || encoded.checkpoint_number.value() > newest->checkpoint_number) {
      newest = {encoded.format_id.value(),
                encoded.size_bytes.value(),
                encoded.map_id.value(),
                {encoded.chunk_block_count.value(), encoded.group_count.value()},
                encoded.checkpoint_number.value(),
                {encoded.half_index.value() % 2, encoded.previous_checksum.value(),
                 encoded.previous_sequence.value()},
                encoded.record_count.value()};
    }
  }
  if (newest) {
    return *newest;
  }
  if (std::ranges::all_of(area.get_bytes(), [](std::byte byte) { return byte == std::byte{0}; })) {
    return make_error(ErrorCode::kNotFound, "the storage device is not formatted");
  }
  return make_error(ErrorCode::kCorruption,
                    "the storage device has no valid superblock and does not start with zeroes; "
                    "empty it to rebuild the node from the other replicas");
}

Result<DeviceLayout> DeviceLayout::compute(std::uint64_t size_bytes, const Geometry& geometry) {
  RETURN_IF_ERROR(
      placement::validate_geometry(geometry.get_chunk_size_bytes(), geometry.group_count));
  DeviceLayout layout;
  layout.slot_bytes = geometry.get_chunk_size_bytes();
  layout.table_bytes = round_up_to_blocks(geometry.chunk_block_count * sizeof(BlockEntry));
  layout.journal_half_bytes =
      std::clamp(round_up_to_blocks(size_bytes / 128), kMinJournalHalfBytes, kMaxJournalHalfBytes);
  layout.records_offset = kSuperblockAreaBytes + 2 * layout.journal_half_bytes;

  const std::uint64_t max_slot_count = std::min(size_bytes / layout.slot_bytes, kMaxSlotCount);
  const std::uint64_t record_count =
      kTablesPerSlot * max_slot_count + geometry.group_count +
      std::clamp(size_bytes / (32 * kKiB), kMinExtraRecordCount, kMaxExtraRecordCount);
  layout.record_capacity = static_cast<std::uint32_t>(record_count);
  layout.tables_offset =
      layout.records_offset + divide_rounding_up(record_count, kRecordsPerPage) * kBlockSize;

  const std::uint64_t slot_count =
      std::min(max_slot_count, (size_bytes - std::min(size_bytes, layout.tables_offset)) /
                                   (layout.slot_bytes + kTablesPerSlot * layout.table_bytes));
  if (slot_count == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the storage device with size_bytes={} is too small for chunk_size_bytes={}",
                      size_bytes, layout.slot_bytes);
  }
  layout.slot_capacity = static_cast<std::uint32_t>(slot_count);
  layout.table_capacity = static_cast<std::uint32_t>(kTablesPerSlot * slot_count);
  layout.slots_offset = layout.tables_offset + layout.table_capacity * layout.table_bytes;
  return layout;
}

}  // namespace twinblk::storage
