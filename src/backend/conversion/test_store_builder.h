#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "backend/conversion/chunk_format.h"
#include "base/checksum.h"
#include "support/simulator/simulated_device.h"

namespace twinblk::conversion {

// Builds the image of a released chunk store, with a marker for every group. The archives of
// tests/integration/releases show that the readers agree with the real writers too.
class TestStoreBuilder {
 public:
  static constexpr std::uint64_t kMapId = 0xAB;

  TestStoreBuilder(std::uint64_t size_bytes, Geometry geometry, std::uint64_t format_id)
      : geometry_(geometry), layout_(*compute_region_layout(size_bytes, geometry)) {
    superblock.magic = storage::kChunkSuperblockMagic;
    superblock.format_version = kMaxChunkFormatVersion;
    superblock.format_id = format_id;
    superblock.size_bytes = size_bytes;
    superblock.map_id = kMapId;
    superblock.chunk_block_count = geometry.chunk_block_count;
    superblock.group_count = geometry.group_count;
    superblock.previous_sequence = sequence_;
    for (std::uint32_t group_index = 0; group_index < geometry.group_count; ++group_index) {
      find_record_index({kMarkerObjectId, group_index, 0});
    }
  }

  const RegionLayout& get_layout() const { return layout_; }
  const SimulatedDevice::Snapshot& get_pages() const { return pages_; }

  // Creates the record if necessary.
  std::uint32_t find_record_index(ChunkKey key) {
    auto record = std::ranges::find(records, key, &ChunkRecord::get_key);
    if (record == records.end()) {
      record = records.emplace(record);
      record->object_id = key.object_id;
      record->group_index = key.group_index;
      record->chunk_index = key.chunk_index;
      record->is_in_use = 1;
    }
    return static_cast<std::uint32_t>(record - records.begin());
  }

  std::uint64_t find_block_offset(std::uint64_t object_id, std::uint64_t block) {
    const std::uint32_t index = find_record_index(geometry_.locate_block(object_id, block));
    return (layout_.get_slot_pages(records[index]).first + block % geometry_.chunk_block_count) *
           kBlockSize;
  }

  // An empty `data` zeroes the block. After write_checkpoint() it appends a journal entry, and with
  // `is_buffered` the data reaches only the overwrite buffer.
  void write_block(std::uint64_t object_id, std::uint64_t block, BlockVersion version,
                   const BlockData& data, bool is_buffered = false) {
    const std::uint32_t record_index = find_record_index(geometry_.locate_block(object_id, block));
    ChunkRecord& record = records[record_index];
    const bool is_table_new = !record.has_table();
    const bool has_data = !data.bytes.is_empty();
    if (is_table_new) {
      record.table_index = static_cast<std::uint32_t>(tables.size());
      tables.emplace_back(geometry_.chunk_block_count);
    }
    std::vector<BlockEntry>& table = tables[record.table_index.value()];
    const auto index = static_cast<std::uint16_t>(block % geometry_.chunk_block_count);
    table[index] = {LittleUint64(version.epoch),
                    LittleUint64(version.batch_number << 1 | (has_data ? 1 : 0)),
                    LittleUint32(has_data ? data.checksums[0] : 0)};
    record.data_block_count =
        static_cast<std::uint32_t>(std::ranges::count_if(table, &BlockEntry::has_data));
    record.slot_index = record.data_block_count.value() > 0 ? record.table_index.value() : kNoIndex;
    record.max_version = encode_version(std::max(record.max_version.decode(), version));
    record.digest = record.compute_digest(table);
    if (has_data) {
      write_bytes(is_buffered ? layout_.get_buffer_offset(1) : find_block_offset(object_id, block),
                  data.bytes.get_bytes());
    }
    if (superblock.record_count.value() > 0) {
      const auto buffer_bits = is_buffered ? 1 << JournaledBlock::kIndexBits : 0;
      append_entry({{LittleUint32(record_index), LittleUint32(1), is_table_new, record},
                    {LittleUint16(static_cast<std::uint16_t>(index | buffer_bits)), table[index]}});
    }
  }

  // Zeroes the chunks from `first_chunk` through `last_chunk`, in every group.
  void add_zero_range(std::uint64_t object_id, std::uint32_t first_chunk, std::uint32_t last_chunk,
                      BlockVersion version) {
    for (std::uint32_t group_index = 0; group_index < geometry_.group_count; ++group_index) {
      const std::uint32_t index =
          find_record_index({object_id, group_index, kZeroRangeBit | last_chunk});
      records[index].first_zero_chunk = first_chunk;
      records[index].zero_version = records[index].max_version = encode_version(version);
      records[index].digest = combine_hash(records[index].compute_digest({}), first_chunk);
    }
  }

  void write_checkpoint() {
    for (std::uint32_t index = 0; index < records.size(); ++index) {
      records[index].checksum =
          records[index].compute_checksum(superblock.format_id.value(), index);
      write_bytes(layout_.records_offset + index / kRecordsPerPage * kBlockSize +
                      index % kRecordsPerPage * sizeof(ChunkRecord),
                  storage::get_object_bytes(records[index]));
    }
    for (std::size_t index = 0; index < tables.size(); ++index) {
      write_bytes(layout_.tables_offset + index * layout_.table_bytes,
                  std::as_bytes(std::span(tables[index])));
    }
    superblock.record_count = static_cast<std::uint32_t>(records.size());
    write_superblocks();
  }

  void write_superblocks() {
    superblock.checksum = superblock.compute_checksum();
    write_bytes(0, storage::get_object_bytes(superblock));
    write_bytes(kBlockSize, storage::get_object_bytes(superblock));
  }

  struct EntryPayload {
    JournaledRecord header;
    JournaledBlock block;
  };
  void append_entry(EntryPayload payload) {
    payload.header.record.checksum = payload.header.record.compute_checksum(
        superblock.format_id.value(), payload.header.record_index.value());
    const std::uint64_t offset = kSuperblockAreaBytes + (sequence_ - kFirstSequence) * kBlockSize;
    JournalEntryHeader header{{}, LittleUint32(sizeof(payload)), LittleUint64(++sequence_)};
    checksum_ = header.compute_checksum(storage::get_object_bytes(payload), checksum_);
    header.checksum = checksum_;
    write_bytes(offset, storage::get_object_bytes(header));
    write_bytes(offset + sizeof(header), storage::get_object_bytes(payload));
  }

  static constexpr std::uint64_t kFirstSequence = 100;
  Superblock superblock;
  std::vector<ChunkRecord> records;
  std::vector<std::vector<BlockEntry>> tables;

 private:
  static EncodedVersion encode_version(BlockVersion version) {
    return {LittleUint64(version.epoch), LittleUint64(version.batch_number)};
  }

  void write_bytes(std::uint64_t offset, std::span<const std::byte> bytes) {
    while (!bytes.empty()) {
      Buffer& page = pages_[offset / kBlockSize];
      page = page.is_empty() ? Buffer::allocate_zeroed(kBlockSize)
                             : Buffer::copy_from(page.get_bytes());
      const std::size_t size_bytes = std::min(bytes.size(), kBlockSize - offset % kBlockSize);
      std::copy_n(bytes.data(), size_bytes, page.get_mutable_bytes().data() + offset % kBlockSize);
      bytes = bytes.subspan(size_bytes);
      offset += size_bytes;
    }
  }

  Geometry geometry_;
  RegionLayout layout_;
  std::uint64_t sequence_ = kFirstSequence;
  std::uint32_t checksum_ = 0;
  SimulatedDevice::Snapshot pages_;
};

}  // namespace twinblk::conversion
