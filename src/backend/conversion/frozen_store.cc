#include "backend/conversion/frozen_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "backend/node/common/sector_errors.h"
#include "base/block_ranges.h"
#include "base/checksum.h"

namespace twinblk::conversion {
namespace {

using storage::MetadataRead;
using storage::read_metadata;
using Blocks = proto::FrozenBlocks;

constexpr std::uint64_t kPagesPerRead = 256;
constexpr std::uint64_t kTableCacheBytes = 64 * kMiB;

// Returns false if the index was claimed before.
bool claim_index(std::vector<bool>& is_used, std::uint32_t index) {
  if (index == kNoIndex) {
    return true;
  }
  const bool was_used = is_used[index];
  is_used[index] = true;
  return !was_used;
}

// `previous` precedes `record` in key order.
bool have_common_chunk(const ChunkRecord& previous, const ChunkRecord& record) {
  ChunkKey first_key = record.get_key();
  if (first_key.is_zero_range()) {
    first_key.chunk_index = kZeroRangeBit | record.first_zero_chunk.value();
  }
  return previous.get_key() >= first_key;
}

void append_run(Blocks& blocks, Blocks::Kind kind, BlockVersion version, std::uint32_t count) {
  Blocks::Run* run = blocks.runs().empty() ? nullptr : &*blocks.mutable_runs()->rbegin();
  if (run == nullptr || run->kind() != kind ||
      version != BlockVersion{run->epoch(), run->batch_number()}) {
    run = blocks.add_runs();
    run->set_kind(kind);
    run->set_epoch(version.epoch);
    run->set_batch_number(version.batch_number);
  }
  run->set_block_count(run->block_count() + count);
}

Status validate_request(const proto::ReadFrozenChunkRequest& request, const Geometry& geometry) {
  if (request.block_count() == 0 || request.first_block() >= kMaxVolumeSizeBytes / kBlockSize ||
      request.block_count() > geometry.count_remaining_blocks(request.first_block()) ||
      (!request.omits_data() && request.block_count() > kMaxReadBlockCount)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "first_block={} with block_count={} exceeds a chunk or a message",
                      request.first_block(), request.block_count());
  }
  return {};
}

}  // namespace

FrozenStore::FrozenStore(const Superblock& superblock, const RegionLayout& layout,
                         JournalChanges journal)
    : superblock_(superblock),
      layout_(layout),
      journal_(std::move(journal)),
      tables_(kTableCacheBytes / layout.table_bytes) {}

Future<Result<std::unique_ptr<FrozenStore>>> FrozenStore::load_store(Device& device,
                                                                     Superblock superblock) {
  if (superblock.size_bytes.value() > device.get_size_bytes()) {
    co_return make_error(ErrorCode::kCorruption,
                         "the chunk store was formatted with size_bytes={} but now has {}",
                         superblock.size_bytes.value(), device.get_size_bytes());
  }
  const Result<RegionLayout> layout =
      compute_region_layout(superblock.size_bytes.value(), superblock.get_geometry());
  CO_RETURN_IF_ERROR(layout);
  Result<JournalChanges> journal = co_await read_journal(device, superblock, *layout);
  CO_RETURN_IF_ERROR(journal);
  std::unique_ptr<FrozenStore> store(new FrozenStore(superblock, *layout, *std::move(journal)));
  const Status status = co_await store->load_records(device);
  CO_RETURN_IF_ERROR(status);
  store->summarize_groups(store->sort_valid_records() && !store->journal_.has_lost_entries);
  co_return std::move(store);
}

Future<Status> FrozenStore::load_records(Device& device) {
  records_.resize(std::min(superblock_.record_count.value(), layout_.record_capacity));
  const std::uint64_t page_count = divide_rounding_up(records_.size(), kRecordsPerPage);
  Buffer pages;
  for (std::uint64_t index = 0; index < records_.size(); ++index) {
    const std::uint64_t page = index / kRecordsPerPage;
    if (index % (kPagesPerRead * kRecordsPerPage) == 0) {
      Result<MetadataRead> read =
          co_await read_metadata(device, layout_.records_offset + page * kBlockSize,
                                 std::min(kPagesPerRead, page_count - page) * kBlockSize);
      CO_RETURN_IF_ERROR(read);
      pages = std::move(read->bytes);
    }
    std::span<const std::byte> input = pages.get_bytes().subspan(
        page % kPagesPerRead * kBlockSize + index % kRecordsPerPage * sizeof(ChunkRecord));
    storage::read_object(input, records_[index]);
  }
  for (const auto& [index, record] : std::exchange(journal_.records, {})) {
    records_.resize(std::max<std::size_t>(records_.size(), index + 1));
    records_[index] = record;
  }
  co_return Status();
}

bool FrozenStore::is_valid_record(const ChunkRecord& record, std::uint32_t record_index) const {
  const ChunkKey key = record.get_key();
  if (key.is_zero_range() &&
      (record.first_zero_chunk.value() > (key.chunk_index & ~kZeroRangeBit) ||
       record.has_table())) {
    return false;
  }
  return record.checksum.value() ==
             record.compute_checksum(superblock_.format_id.value(), record_index) &&
         key.group_index < superblock_.group_count.value() &&
         record.has_slot() == (record.data_block_count.value() > 0) &&
         (record.has_table() || !record.has_slot()) &&
         (!record.has_table() || record.table_index.value() < layout_.table_capacity) &&
         (!record.has_slot() || record.slot_index.value() < layout_.slot_capacity);
}

bool FrozenStore::sort_valid_records() {
  bool is_intact = true;
  for (std::uint32_t index = 0; index < records_.size(); ++index) {
    if (!is_valid_record(records_[index], index)) {
      is_intact = false;
      records_[index] = {};
    }
  }
  std::erase_if(records_, [](const ChunkRecord& record) { return record.is_in_use == 0; });
  // The checksum orders conflicting records, so that every load keeps the same one.
  std::ranges::sort(records_, {}, [](const ChunkRecord& record) {
    return std::pair(record.get_key(), record.checksum.value());
  });
  std::vector<bool> used_tables(layout_.table_capacity);
  std::vector<bool> used_slots(layout_.slot_capacity);
  std::size_t kept_count = 0;
  // Valid records conflict only if the device lost some writes and kept later ones.
  for (const ChunkRecord& record : records_) {
    if ((kept_count == 0 || !have_common_chunk(records_[kept_count - 1], record)) &&
        claim_index(used_tables, record.table_index.value()) &&
        claim_index(used_slots, record.slot_index.value())) {
      records_[kept_count++] = record;
    }
  }
  is_intact &= kept_count == records_.size();
  records_.resize(kept_count);
  return is_intact;
}

void FrozenStore::summarize_groups(bool is_intact) {
  if (!is_intact) {
    spdlog::error("the chunk store with format_id={:x} has damaged metadata",
                  superblock_.format_id.value());
  }
  digest_ = combine_hash(superblock_.format_id.value(), is_intact ? journal_.last_sequence : 0);
  for (const ChunkRecord& record : records_) {
    const ChunkKey key = record.get_key();
    digest_ = combine_hash(digest_, record.checksum.value());
    proto::FrozenInventory::Group& group = groups_[key.group_index];
    group.set_index(key.group_index);
    if (key.object_id != kMarkerObjectId) {
      group.set_digest(group.digest() + record.digest.value());
    } else if (key.chunk_index == 0) {
      // A lost record may have belonged to any group.
      group.set_has_marker(is_intact);
    } else {
      group.set_loss_version(record.zero_version.epoch.value());
    }
  }
  records_.resize(records_.size() - find_object_records(kMarkerObjectId).size());
  records_.shrink_to_fit();
}

proto::FrozenInventory::Store FrozenStore::describe_groups() const {
  proto::FrozenInventory::Store store;
  store.set_map_id(superblock_.map_id.value());
  store.set_format_id(superblock_.format_id.value());
  store.set_sequence(journal_.last_sequence);
  for (const auto& [index, group] : groups_) {
    *store.add_groups() = group;
  }
  return store;
}

std::span<const ChunkRecord> FrozenStore::find_object_records(std::uint64_t object_id) const {
  const auto get_object_id = [](const ChunkRecord& record) { return record.object_id.value(); };
  return {std::ranges::lower_bound(records_, object_id, {}, get_object_id),
          std::ranges::upper_bound(records_, object_id, {}, get_object_id)};
}

std::vector<BlockRange> FrozenStore::list_used_pages() const {
  std::vector<BlockRange> pages{{kSuperblockAreaBytes / kBlockSize,
                                 (layout_.slots_offset - kSuperblockAreaBytes) / kBlockSize}};
  for (const ChunkRecord& record : records_) {
    if (record.has_slot()) {
      pages.push_back(layout_.get_slot_pages(record));
    }
  }
  return merge_ranges(std::move(pages));
}

std::vector<BlockRange> FrozenStore::list_slot_pages(std::uint64_t object_id,
                                                     BlockRange blocks) const {
  const std::uint64_t chunk_block_count = superblock_.chunk_block_count.value();
  std::vector<BlockRange> pages;
  for (const ChunkRecord& record : find_object_records(object_id)) {
    const std::uint64_t index = record.chunk_index.value();
    if (record.has_slot() && index >= divide_rounding_up(blocks.first, chunk_block_count) &&
        index < blocks.get_end() / chunk_block_count) {
      pages.push_back(layout_.get_slot_pages(record));
    }
  }
  return pages;
}

std::vector<std::uint64_t> FrozenStore::list_object_ids() const {
  std::vector<std::uint64_t> object_ids;
  for (const ChunkRecord& record : records_) {
    if (object_ids.empty() || object_ids.back() != record.object_id.value()) {
      object_ids.push_back(record.object_id.value());
    }
  }
  return object_ids;
}

std::uint64_t FrozenStore::count_data_blocks() const {
  std::uint64_t block_count = 0;
  for (const ChunkRecord& record : records_) {
    block_count += record.data_block_count.value();
  }
  return block_count;
}

BlockVersion FrozenStore::find_latest_version(std::uint64_t object_id) const {
  BlockVersion version;
  for (const ChunkRecord& record : find_object_records(object_id)) {
    version = std::max(version, record.max_version.decode());
  }
  return version;
}

std::uint64_t FrozenStore::find_data_end_block(std::uint64_t object_id) const {
  std::uint64_t chunk_count = 0;
  for (const ChunkRecord& record : find_object_records(object_id)) {
    if (record.has_slot()) {
      chunk_count = std::max(chunk_count, std::uint64_t{record.chunk_index.value()} + 1);
    }
  }
  return chunk_count * superblock_.chunk_block_count.value();
}

ChunkRecord FrozenStore::find_chunk(ChunkKey key) const {
  auto record = std::ranges::lower_bound(records_, key, {}, &ChunkRecord::get_key);
  if (record != records_.end() && record->get_key() == key) {
    return *record;
  }
  const ChunkKey range_key{key.object_id, key.group_index, key.chunk_index | kZeroRangeBit};
  record = std::ranges::lower_bound(records_, range_key, {}, &ChunkRecord::get_key);
  const bool is_covered = record != records_.end() && record->object_id.value() == key.object_id &&
                          record->group_index.value() == key.group_index &&
                          record->first_zero_chunk.value() <= key.chunk_index;
  return is_covered ? *record : ChunkRecord();
}

bool FrozenStore::has_replica(const proto::ReadFrozenChunkRequest& request) const {
  const auto group = groups_.find(superblock_.get_geometry()
                                      .locate_block(request.volume_id(), request.first_block())
                                      .group_index);
  return request.map_id() == superblock_.map_id.value() && group != groups_.end() &&
         group->second.digest() == request.group_digest();
}

// The device may hold any state of the table since the checkpoint. That is harmless, because each
// change sets whole entries and all of the later changes follow.
Future<Result<FrozenStore::Table>> FrozenStore::load_table(Device& device, ChunkRecord record) {
  const std::uint32_t table_index = record.table_index.value();
  CachedTable& cached = tables_[table_index % tables_.size()];
  if (cached.table_index == table_index) {
    co_return cached.table;
  }
  std::vector<BlockEntry> entries(superblock_.chunk_block_count.value());
  const auto changes = journal_.tables.find(table_index);
  if (changes == journal_.tables.end() || !changes->second.is_new) {
    const Result<MetadataRead> read = co_await read_metadata(
        device, layout_.tables_offset + table_index * layout_.table_bytes, layout_.table_bytes);
    CO_RETURN_IF_ERROR(read);
    std::span<const std::byte> input = read->bytes.get_bytes();
    for (BlockEntry& entry : entries) {
      storage::read_object(input, entry);
    }
  }
  if (changes != journal_.tables.end()) {
    for (const JournaledBlock& block : changes->second.blocks) {
      entries[block.get_block_index()] = block.entry;
    }
  }
  if (record.compute_digest(entries) != record.digest.value() ||
      std::ranges::count_if(entries, &BlockEntry::has_data) != record.data_block_count.value()) {
    co_return make_error(ErrorCode::kCorruption, "object_id={} chunk_index={} has a damaged table",
                         record.object_id.value(), record.chunk_index.value());
  }
  cached.table_index = table_index;
  cached.table = std::make_shared<const std::vector<BlockEntry>>(std::move(entries));
  co_return cached.table;
}

Future<Result<std::vector<Buffer>>> FrozenStore::read_data(
    Device& device, std::uint64_t first_page, std::span<const BlockEntry> entries) const {
  const Result<MetadataRead> read =
      co_await read_metadata(device, first_page * kBlockSize, entries.size() * kBlockSize);
  CO_RETURN_IF_ERROR(read);
  std::vector<Buffer> blocks(entries.size());
  for (std::size_t index = 0; index < entries.size(); ++index) {
    if (!entries[index].has_data()) {
      continue;
    }
    const std::uint32_t checksum = entries[index].checksum.value();
    const Buffer block = read->bytes.get_slice(index * kBlockSize, kBlockSize);
    const auto buffered = journal_.buffered_pages.find(first_page + index);
    if (matches_block_checksum(block.get_bytes(), checksum)) {
      blocks[index] = block;
    } else if (buffered != journal_.buffered_pages.end()) {
      const Result<Buffer> copy = co_await device.read(buffered->second * kBlockSize, kBlockSize);
      if (copy.is_ok() && matches_block_checksum(copy->get_bytes(), checksum)) {
        blocks[index] = *copy;
      }
    }
  }
  co_return std::move(blocks);
}

Future<Result<Message<Blocks>>> FrozenStore::read_chunk(Device& device,
                                                        proto::ReadFrozenChunkRequest request,
                                                        FreedPredicate is_freed) {
  const Geometry geometry = superblock_.get_geometry();
  CO_RETURN_IF_ERROR(validate_request(request, geometry));
  const ChunkRecord record =
      find_chunk(geometry.locate_block(request.volume_id(), request.first_block()));
  Message<Blocks> response;
  if (!record.has_table()) {
    append_run(response.body, Blocks::ZERO, record.zero_version.decode(), request.block_count());
    co_return std::move(response);
  }
  const Result<Table> table = co_await load_table(device, record);
  CO_RETURN_IF_ERROR(table);
  const std::uint64_t first_index = request.first_block() % geometry.chunk_block_count;
  const auto entries = std::span(**table).subspan(first_index, request.block_count());
  const std::uint64_t slot_page = layout_.get_slot_pages(record).first;
  Result<std::vector<Buffer>> blocks = std::vector<Buffer>();
  Blocks::Kind absent_kind = Blocks::DATA;  // Of a data block that the payload lacks.
  if (!request.omits_data() && std::ranges::any_of(entries, &BlockEntry::has_data)) {
    blocks = co_await read_data(device, slot_page + first_index, entries);
    CO_RETURN_IF_ERROR(blocks);
    // A freed slot may hold another tenant's data, which a 32-bit checksum does not exclude.
    absent_kind = is_freed(slot_page) ? Blocks::FREED : Blocks::BAD;
  }
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const BlockEntry& entry = entries[index];
    Blocks::Kind kind = entry.has_data() ? absent_kind : Blocks::ZERO;
    if (kind == Blocks::BAD && !(*blocks)[index].is_empty()) {
      kind = Blocks::DATA;
      response.body.add_checksums(entry.checksum.value());
      response.payload.push_back(std::move((*blocks)[index]));
    }
    append_run(response.body, kind, std::max(entry.get_version(), record.zero_version.decode()), 1);
  }
  co_return std::move(response);
}

}  // namespace twinblk::conversion
