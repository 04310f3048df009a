#include "backend/conversion/chunk_format.h"

#include <algorithm>
#include <bit>
#include <optional>

#include "base/checksum.h"

namespace twinblk::conversion {
namespace {

using storage::get_object_bytes;

constexpr std::uint32_t kMinChunkBlockCount = 4;
constexpr std::uint32_t kMaxChunkBlockCount = 4096;
constexpr std::uint32_t kMaxGroupCount = 16384;
constexpr std::uint64_t kMinJournalHalfBytes = 256 * kKiB;
constexpr std::uint64_t kMaxJournalHalfBytes = 32 * kMiB;
constexpr std::uint64_t kTablesPerSlot = 2;
constexpr std::uint64_t kMinExtraRecordCount = 2048;
constexpr std::uint64_t kMaxExtraRecordCount = 4 * kMiB;
constexpr std::uint64_t kMaxSlotCount = std::uint64_t{1} << 30;

std::uint64_t round_up_to_blocks(std::uint64_t size_bytes) {
  return divide_rounding_up(size_bytes, kBlockSize) * kBlockSize;
}

}  // namespace

Status Geometry::validate_limits() const {
  if (!std::has_single_bit(chunk_block_count) || chunk_block_count < kMinChunkBlockCount ||
      chunk_block_count > kMaxChunkBlockCount || group_count == 0 || group_count > kMaxGroupCount) {
    return make_error(ErrorCode::kCorruption, "chunk_block_count={} or group_count={} is invalid",
                      chunk_block_count, group_count);
  }
  return {};
}

std::uint32_t ChunkRecord::compute_checksum(std::uint64_t format_id,
                                            std::uint32_t record_index) const {
  return compute_crc32c(get_object_bytes(*this).first(offsetof(ChunkRecord, checksum)),
                        static_cast<std::uint32_t>(combine_hash(format_id, record_index)));
}

std::uint64_t ChunkRecord::compute_digest(std::span<const BlockEntry> table) const {
  const std::uint64_t key_hash = combine_hash(object_id.value(), chunk_index.value());
  std::uint64_t sum = combine_hash(combine_hash(key_hash, zero_version.epoch.value()),
                                   zero_version.batch_number.value());
  for (std::uint64_t index = 0; index < table.size(); ++index) {
    if (const BlockEntry& entry = table[index]; !entry.is_empty()) {
      const std::uint64_t hash = combine_hash(key_hash, index << 32 | entry.checksum.value());
      sum += combine_hash(combine_hash(hash, entry.epoch.value()),
                          entry.batch_number_and_state.value());
    }
  }
  return sum;
}

std::uint32_t Superblock::compute_checksum() const {
  return compute_crc32c(get_object_bytes(*this).first(offsetof(Superblock, checksum)));
}

Result<Superblock> decode_superblocks(std::span<const std::byte> area) {
  std::optional<Superblock> newest;
  for (std::uint64_t offset = 0; offset < area.size(); offset += kBlockSize) {
    std::span<const std::byte> input = area.subspan(offset);
    Superblock copy;
    if (!storage::read_object(input, copy) ||
        copy.magic.value() != storage::kChunkSuperblockMagic ||
        copy.checksum.value() != copy.compute_checksum()) {
      continue;
    }
    if (copy.format_version.value() == 0 || copy.format_version.value() > kMaxChunkFormatVersion) {
      return make_error(ErrorCode::kUnsupported,
                        "the chunk store has format_version={}, expected 1 to {}",
                        copy.format_version.value(), kMaxChunkFormatVersion);
    }
    if (!newest || copy.checkpoint_number.value() > newest->checkpoint_number.value()) {
      newest = copy;
    }
  }
  if (!newest) {
    return make_error(ErrorCode::kNotFound, "the device has no valid superblock of a chunk store");
  }
  return *newest;
}

std::uint64_t JournalEntryHeader::get_entry_bytes() const {
  return round_up_to_blocks(sizeof(JournalEntryHeader) + payload_bytes.value());
}

std::uint32_t JournalEntryHeader::compute_checksum(std::span<const std::byte> payload,
                                                   std::uint32_t previous_checksum) const {
  const auto header_bytes = get_object_bytes(*this).subspan(sizeof(checksum));
  return compute_crc32c(payload, compute_crc32c(header_bytes, previous_checksum));
}

Result<RegionLayout> compute_region_layout(std::uint64_t size_bytes, const Geometry& geometry) {
  RETURN_IF_ERROR(geometry.validate_limits());
  RegionLayout layout;
  layout.slot_bytes = geometry.chunk_block_count * kBlockSize;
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
    return make_error(ErrorCode::kCorruption,
                      "a chunk store with size_bytes={} is too small for chunk_size_bytes={}",
                      size_bytes, layout.slot_bytes);
  }
  layout.slot_capacity = static_cast<std::uint32_t>(slot_count);
  layout.table_capacity = static_cast<std::uint32_t>(kTablesPerSlot * slot_count);
  layout.slots_offset = layout.tables_offset + layout.table_capacity * layout.table_bytes;
  return layout;
}

}  // namespace twinblk::conversion
