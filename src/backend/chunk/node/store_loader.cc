#include "backend/chunk/node/store_loader.h"

#include <map>

#include "backend/chunk/node/commit_round.h"
#include "backend/chunk/node/write_pipeline.h"
#include "backend/node/common/sector_errors.h"
#include "base/probe.h"

namespace twinblk::storage {
namespace {

constexpr std::uint32_t kPagesPerRead = 256;
constexpr std::size_t kMaxRestorationCount = 64;  // In flight.

struct JournaledChange {
  JournaledRecord header;
  std::span<const std::byte> blocks;
};

Future<Status> write_superblock(Device& device, const Superblock& superblock) {
  return device.write(0, {encode_superblocks(superblock)}, Durability::kSynced);
}

Future<Status> load_records(Device& device, StoreMetadata& metadata) {
  const DeviceLayout& layout = metadata.index.get_layout();
  std::uint32_t remaining_count =
      std::min(metadata.superblock.record_count, layout.record_capacity);
  for (std::uint64_t offset = layout.records_offset; remaining_count > 0;) {
    const std::uint64_t page_count = std::min<std::uint64_t>(
        divide_rounding_up(remaining_count, kRecordsPerPage), kPagesPerRead);
    const Result<MetadataRead> pages =
        co_await read_metadata(device, offset, page_count * kBlockSize);
    CO_RETURN_IF_ERROR(pages);
    for (std::uint64_t page = 0; page < page_count; ++page) {
      const std::uint32_t count = std::min(remaining_count, kRecordsPerPage);
      metadata.index.load_page(pages->bytes.get_bytes().subspan(page * kBlockSize), count);
      remaining_count -= count;
    }
    offset += page_count * kBlockSize;
  }
  co_return Status();
}

Result<std::vector<JournaledChange>> parse_changes(const std::vector<Buffer>& payloads,
                                                   const DeviceLayout& layout) {
  std::vector<JournaledChange> changes;
  for (const Buffer& payload : payloads) {
    for (std::span<const std::byte> input = payload.get_bytes(); !input.empty();) {
      JournaledRecord header{};
      const bool has_header = read_object(input, header);
      const std::size_t block_bytes = header.block_count.value() * sizeof(JournaledBlock);
      if (!has_header || block_bytes > input.size() ||
          header.record_index.value() >= layout.record_capacity ||
          ((block_bytes > 0 || header.is_table_new != 0) &&
           header.record.table_index.value() >= layout.table_capacity)) {
        return make_error(ErrorCode::kCorruption, "the journal has a malformed record_index={}",
                          header.record_index.value());
      }
      changes.push_back({header, input.first(block_bytes)});
      input = input.subspan(block_bytes);
    }
  }
  return changes;
}

// The device may hold any later state of a table. That is harmless, because each change sets whole
// entries and all of the later changes follow.
Future<Status> replay_changes(StoreMetadata& metadata, std::vector<JournaledChange> changes) {
  std::map<std::uint32_t, TableReference> tables;
  for (const JournaledChange& change : changes) {
    const std::uint32_t table_index = change.header.record.table_index.value();
    if (change.header.is_table_new != 0) {
      tables.try_emplace(table_index);
    } else if (!change.blocks.empty() && !tables.contains(table_index)) {
      tables[table_index] = metadata.tables.get_table(table_index);
    }
  }
  for (const auto& [table_index, table] : tables) {
    while (table && table->state == BlockTable::State::kLoading) {
      co_await table->loaded.wait();
    }
    if (table && table->state == BlockTable::State::kUnreadable) {
      co_return make_error(ErrorCode::kIoError, "cannot read table_index={}", table_index);
    }
  }
  for (JournaledChange& change : changes) {
    metadata.index.store_record(change.header.record_index.value(), change.header.record);
    const std::uint32_t table_index = change.header.record.table_index.value();
    if (change.header.is_table_new != 0) {
      tables[table_index] = metadata.tables.create_table(table_index);
      tables[table_index]->state = BlockTable::State::kUnverified;
    }
    const TableReference table = change.blocks.empty() ? nullptr : tables[table_index];
    for (JournaledBlock block{}; read_object(change.blocks, block);) {
      if (block.get_block_index() < table->entries.size()) {
        metadata.tables.set_entry(table_index, table, block.get_block_index(), block.entry);
      }
    }
  }
  co_return Status();
}

// A block that cannot be restored stays bad, and is repaired from another replica.
Future<> restore_block(Device& device, std::uint64_t offset, std::uint64_t copy_offset,
                       std::uint32_t checksum) {
  const Result<Buffer> block = co_await device.read(offset, kBlockSize);
  if (block.is_ok() && matches_block_checksum(block->get_bytes(), checksum)) {
    co_return;
  }
  const Result<Buffer> copy = co_await device.read(copy_offset, kBlockSize);
  if (copy.is_ok() && matches_block_checksum(copy->get_bytes(), checksum)) {
    COUNT_PROBE("storage.block_restored_from_buffer");
    Future<Status> write = device.write(offset, {*copy}, Durability::kVolatile);
    co_await wait_for_any(write);
  }
}

// Completes the overwrites of the journal's last entry.
Future<Status> restore_buffered_blocks(Device& device, DeviceLayout layout, Buffer payload) {
  Result<std::vector<JournaledChange>> changes = parse_changes({payload}, layout);
  CO_RETURN_IF_ERROR(changes);
  std::vector<Future<>> restorations;
  for (JournaledChange& change : *changes) {
    for (JournaledBlock block{}; read_object(change.blocks, block);) {
      const std::uint32_t buffer_number = block.get_buffer_number();
      if (buffer_number == 0) {
        continue;
      }
      const ChunkRecord& record = change.header.record;
      const std::uint64_t position = restorations.size() * kBlockSize;
      if (buffer_number > 2 || position >= layout.get_buffer_bytes() ||
          record.slot_index.value() >= layout.slot_capacity ||
          block.get_block_index() * kBlockSize >= layout.slot_bytes) {
        co_return make_error(ErrorCode::kCorruption,
                             "the journal has a malformed buffered block of record_index={}",
                             change.header.record_index.value());
      }
      if (restorations.size() >= kMaxRestorationCount) {
        co_await wait_for_any(restorations[restorations.size() - kMaxRestorationCount]);
      }
      restorations.push_back(restore_block(
          device, layout.get_block_offset(record, block.get_block_index()),
          layout.get_buffer_offset(buffer_number - 1) + position, block.entry.checksum.value()));
    }
  }
  if (restorations.empty()) {
    co_return Status();
  }
  for (Future<>& restoration : restorations) {
    co_await wait_for_any(restoration);
  }
  co_return co_await device.sync();
}

}  // namespace

Future<Result<Superblock>> open_device(EventLoop& loop, Device& device) {
  if (device.get_size_bytes() < kMinDeviceSizeBytes) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "a storage shard needs size_bytes={} or more, but its device has {}",
                         kMinDeviceSizeBytes, device.get_size_bytes());
  }
  Status status = co_await device.sync();
  CO_RETURN_IF_ERROR(status);
  const Result<MetadataRead> area = co_await read_metadata(device, 0, kSuperblockAreaBytes);
  CO_RETURN_IF_ERROR(area);
  Result<Superblock> stored = decode_superblocks(area->bytes);
  if (!stored.is_ok() && !area->unreadable_offsets.empty()) {
    co_return make_error(ErrorCode::kIoError, "cannot read the superblock at offset={}, and {}",
                         area->unreadable_offsets.front(), stored.get_status());
  }
  if (stored.is_ok() && stored->size_bytes > device.get_size_bytes()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the storage device was formatted with size_bytes={} but now has {}",
                         stored->size_bytes, device.get_size_bytes());
  }
  if (!stored.is_ok() && stored.get_status().get_code() != ErrorCode::kNotFound) {
    co_return stored;
  }
  const Superblock superblock = stored.is_ok() ? *stored
                                               : Superblock{.format_id = loop.generate_random() | 1,
                                                            .size_bytes = device.get_size_bytes()};
  // A copy that is corrupt, or older because of a crash, must not remain as the fallback.
  status = co_await write_superblock(device, superblock);
  CO_RETURN_IF_ERROR(status);
  co_return superblock;
}

Future<Result<Superblock>> format_store(Device& device, Superblock superblock,
                                        std::vector<std::uint32_t> complete_groups) {
  const Result<DeviceLayout> layout =
      DeviceLayout::compute(superblock.size_bytes, superblock.geometry);
  CO_RETURN_IF_ERROR(layout);
  superblock.replay_position = {
      .previous_checksum = static_cast<std::uint32_t>(superblock.format_id),
      .previous_sequence = 1};
  StoreMetadata metadata(device, superblock, *layout, 0);
  for (std::uint32_t index = 0; index < complete_groups.size(); ++index) {
    ChunkRecord marker = ChunkRecord::make(ChunkKey::make_marker(complete_groups[index]));
    marker.checksum = marker.compute_checksum(superblock.format_id, index);
    metadata.index.store_record(index, marker);
  }
  const Status status = co_await write_checkpoint(device, metadata);
  CO_RETURN_IF_ERROR(status);
  co_return metadata.superblock;
}

Future<Result<std::unique_ptr<StoreMetadata>>> load_store(Device& device, Superblock superblock,
                                                          std::uint64_t table_cache_bytes) {
  const Result<DeviceLayout> layout =
      DeviceLayout::compute(superblock.size_bytes, superblock.geometry);
  CO_RETURN_IF_ERROR(layout);
  auto metadata = std::make_unique<StoreMetadata>(device, superblock, *layout, table_cache_bytes);
  Status status = co_await load_records(device, *metadata);
  CO_RETURN_IF_ERROR(status);
  const Result<std::vector<Buffer>> payloads = co_await metadata->journal.replay_entries();
  CO_RETURN_IF_ERROR(payloads);
  Result<std::vector<JournaledChange>> changes = parse_changes(*payloads, *layout);
  CO_RETURN_IF_ERROR(changes);
  Future<Status> replay = replay_changes(*metadata, *std::move(changes));
  status = co_await replay;
  CO_RETURN_IF_ERROR(status);
  if (!payloads->empty()) {
    status = co_await restore_buffered_blocks(device, *layout, payloads->back());
    CO_RETURN_IF_ERROR(status);
  }
  metadata->invalid_record_indexes = metadata->index.build_index();
  co_return std::move(metadata);
}

Future<Status> write_checkpoint(Device& device, StoreMetadata& metadata) {
  Superblock superblock = metadata.superblock;
  ++superblock.checkpoint_number;
  superblock.replay_position = metadata.journal.get_half_start();
  superblock.record_count = metadata.index.get_record_count();
  const absl::btree_set<std::uint32_t> pages = metadata.index.take_dirty_pages();
  const TableCache::DirtyTables tables = metadata.tables.take_dirty_tables();

  WritePipeline pipeline;
  for (auto page = pages.begin(); page != pages.end();) {
    const std::uint32_t first_page = *page;
    BufferList buffers;
    while (page != pages.end() && *page == first_page + buffers.size() &&
           buffers.size() < kPagesPerRead) {
      buffers.push_back(metadata.index.encode_page(*page++));
    }
    Future<> turn = pipeline.add_write(
        device.write(metadata.index.get_layout().records_offset + first_page * kBlockSize,
                     std::move(buffers), Durability::kVolatile));
    co_await turn;
  }
  for (const auto& [table_index, table] : tables) {
    Future<> turn = pipeline.add_write(metadata.tables.write_table(table_index, *table));
    co_await turn;
  }
  Status status = co_await pipeline.wait_for_all();
  CO_RETURN_IF_ERROR(status);
  status = co_await device.sync();
  CO_RETURN_IF_ERROR(status);
  status = co_await write_superblock(device, superblock);
  CO_RETURN_IF_ERROR(status);
  metadata.superblock = superblock;
  COUNT_PROBE("storage.checkpoint");
  co_return Status();
}

}  // namespace twinblk::storage
