#include "backend/chunk/node/commit_round.h"

#include "base/block_ranges.h"
#include "base/probe.h"

namespace twinblk::storage {
namespace {

using Kind = ChunkUpdate::Kind;

constexpr std::uint64_t kMaxDataWriteBytes = kMiB;
// More than the tables that await a checkpoint on all shards of a node.
constexpr std::uint64_t kLowSpaceBytes = 4 * kGiB;

bool adds_data_blocks(const ChunkContents& contents, const TableReference& table) {
  return std::ranges::any_of(contents.runs, [&table](const BlockRun& run) {
    return run.kind != BlockRun::Kind::kZero &&
           (!table || !std::ranges::all_of(
                          std::span(table->entries).subspan(run.first_block, run.block_count),
                          &BlockEntry::has_data));
  });
}

void raise_max_version(ChunkRecord& record, BlockVersion version) {
  record.max_version = EncodedVersion::encode(std::max(record.max_version.decode(), version));
}

template <typename T>
void append_object(std::vector<std::byte>& output, const T& object) {
  const std::span<const std::byte> bytes = get_object_bytes(object);
  output.insert(output.end(), bytes.begin(), bytes.end());
}

std::uint64_t count_data_bytes(const ChunkUpdate& update) {
  std::uint64_t size_bytes = 0;
  for (const BlockRun& run : update.contents.runs) {
    size_bytes += run.data.bytes.get_size();
  }
  return size_bytes;
}

}  // namespace

void split_protected_updates(std::vector<ChunkUpdate>& updates, std::uint64_t max_bytes) {
  const auto fits = [=](const ChunkUpdate& update) {
    return (!update.is_protected && update.kind != Kind::kMergeUnlessFenced) ||
           count_data_bytes(update) <= max_bytes;
  };
  if (std::ranges::all_of(updates, fits)) {
    return;
  }
  const auto max_count = static_cast<std::uint32_t>(max_bytes / kBlockSize);
  for (ChunkUpdate& update : std::exchange(updates, {})) {
    if (fits(update)) {
      updates.push_back(std::move(update));
      continue;
    }
    for (const BlockRun& run : std::exchange(update.contents.runs, {})) {
      if (run.kind != BlockRun::Kind::kData) {
        updates.emplace_back(update).contents.runs.push_back(run);
        continue;
      }
      for (std::uint32_t offset = 0; offset < run.block_count; offset += max_count) {
        const std::uint32_t count = std::min(max_count, run.block_count - offset);
        updates.emplace_back(update).contents.runs.push_back({run.first_block + offset, count,
                                                              run.version, run.kind,
                                                              run.data.get_slice(offset, count)});
      }
    }
  }
}

BlockEntry CommitRound::StagedChunk::get_entry(std::uint32_t block_index) const {
  if (const auto block = blocks.find(block_index); block != blocks.end()) {
    return block->second.entry;
  }
  return table ? table->entries[block_index] : BlockEntry();
}

bool CommitRound::needs_table(const ChunkRecord& record, const ChunkUpdate& update) {
  const BlockVersion zero_version = update.contents.zero_version;
  return record.has_table() && is_merge(update) && zero_version <= record.max_version.decode() &&
         (!update.contents.runs.empty() || zero_version > record.zero_version.decode());
}

const ChunkRecord* CommitRound::find_record(const ChunkKey& key) const {
  const auto chunk = chunks_.find(key);
  return chunk == chunks_.end() ? index_.find_record(key) : &chunk->second.record;
}

// A lease holder does not wait for the last batch of its predecessor. The replica that protects
// the chunk may lack that batch, and then cannot repair its blocks.
bool CommitRound::needs_protection(const ChunkUpdate& update, const TableReference& table) const {
  if (update.is_protected || update.kind != Kind::kMergeUnlessFenced) {
    return update.is_protected;
  }
  return std::ranges::any_of(update.contents.runs, [&](const BlockRun& run) {
    const auto may_be_unfinished = [&](BlockVersion version) {
      return version != BlockVersion() && version.epoch < run.version.epoch &&
             index_.may_be_last_batch(update.key.volume_id, version);
    };
    if (table) {
      return std::ranges::any_of(
          std::span(table->entries).subspan(run.first_block, run.block_count), may_be_unfinished,
          &BlockEntry::get_version);
    }
    const ChunkRecord* record = index_.find_record(update.key);
    return record != nullptr && may_be_unfinished(record->max_version.decode());
  });
}

bool CommitRound::can_stage(const ChunkUpdate& update, const TableReference& table) const {
  if (buffered_bytes_ > 0 && buffered_bytes_ + count_data_bytes(update) > max_buffered_bytes_ &&
      needs_protection(update, table)) {
    return false;
  }
  // Zero ranges are planned from the index, and read from it.
  const ChunkKey prefix = update.key.with_chunk(0);
  if (range_prefixes_.contains(prefix)) {
    return false;
  }
  if (changes_ranges(update)) {
    const auto staged = chunks_.lower_bound(prefix);
    return staged == chunks_.end() || !staged->first.has_same_prefix(prefix);
  }
  const auto entry = chunks_.find(update.key);
  if (entry == chunks_.end()) {
    return true;
  }
  const StagedChunk& chunk = entry->second;
  return chunk.record.is_in_use != 0 &&
         (chunk.is_table_new || chunk.table || table || !needs_table(chunk.record, update));
}

CommitRound::StagedChunk& CommitRound::stage_chunk(const ChunkKey& key) {
  const auto [entry, is_new] = chunks_.try_emplace(key);
  StagedChunk& chunk = entry->second;
  if (is_new) {
    chunk.record_index = index_.find_record_index(key);
    if (chunk.record_index == kNoIndex) {
      chunk.record_index = index_.get_allocators().records.allocate_index();
      chunk.record = ChunkRecord::make(key);
      if (const BlockVersion version = index_.find_range_version(key); version != BlockVersion()) {
        COUNT_PROBE("storage.chunk_created_in_zero_range");
        stage_zero_version(chunk, version);
      }
    } else {
      chunk.record = *index_.find_record(key);
    }
  }
  return chunk;
}

Status CommitRound::stage_update(const ChunkUpdate& update, TableReference table) {
  if (is_merge(update)) {
    RETURN_IF_ERROR(validate_merge(update, table));
    stage_merge(update, std::move(table));
  } else if (update.kind == Kind::kCompact) {
    const ZeroRangeChanges changes = plan_compaction(index_, update.key, update.compaction);
    if (!changes.is_empty() && stage_range_changes(update, changes).is_ok()) {
      COUNT_PROBE("storage.zeroes_compacted");
    }
  } else if (update.kind == Kind::kMergeZeroRange) {
    const Result<ZeroRangeChanges> changes = plan_range_merge(index_, update.key, update.range);
    RETURN_IF_ERROR(changes);
    return stage_range_changes(update, *changes);
  } else if (update.kind == Kind::kClearInvalidRecord) {
    chunks_[update.key].record_index = update.key.chunk_index;
  } else if (find_record(update.key) != nullptr) {
    StagedChunk& chunk = stage_chunk(update.key);
    chunk.record.needs_repair = update.kind == Kind::kSetRepairFlag ? 1 : 0;
    if (update.kind == Kind::kErase) {
      release_table(chunk);
      release_slot(chunk);
      chunk.record = {};
    }
  }
  return {};
}

// True for the discard of a whole chunk that the following compaction can join to a neighbour.
bool CommitRound::has_zero_neighbour(const ChunkUpdate& update) const {
  const Geometry& geometry = index_.get_geometry();
  const std::uint32_t chunk_count = geometry.get_chunk_index(kMaxVolumeSizeBytes / kBlockSize);
  const auto is_zero = [&](int step) {
    ChunkKey key = update.key;
    do {
      key.chunk_index += static_cast<std::uint32_t>(step);
    } while (key.chunk_index < chunk_count &&
             geometry.get_group_index(key.volume_id, key.chunk_index) != key.group_index);
    if (key.chunk_index >= chunk_count) {
      return false;
    }
    const ChunkRecord* record = find_record(key);
    return record == nullptr
               ? index_.find_range_version(key) != BlockVersion()
               : !record->has_slot() && record->zero_version.decode() != BlockVersion();
  };
  return update.contents.zero_version != BlockVersion() && (is_zero(-1) || is_zero(1));
}

// Each group can always create its marker. What the existing markers leave of that reserve lets a
// full device catch up, which it must before it can join ranges of different versions. A discard
// borrows from it too, for a record that lasts only until its compaction.
std::uint32_t CommitRound::count_available_records(const ChunkUpdate& update) const {
  const std::uint32_t free_count = index_.get_allocators().records.get_free_count();
  std::uint32_t reserved_count = index_.get_geometry().group_count;
  if (update.key.is_marker()) {
    reserved_count = 0;
  } else if (update.kind != Kind::kMergeUnlessFenced ||
             (free_count <= reserved_count && has_zero_neighbour(update))) {
    reserved_count -= std::min(reserved_count, index_.get_marker_count());
  }
  return free_count - std::min(free_count, reserved_count);
}

// An added range takes the index of an erased record, so a full device can be compacted.
Status CommitRound::stage_range_changes(const ChunkUpdate& update,
                                        const ZeroRangeChanges& changes) {
  if (changes.added_ranges.size() > changes.erased_keys.size() + count_available_records(update)) {
    return make_error(ErrorCode::kNoSpace,
                      "the storage device is full: no free record for a zero range of volume_id={}",
                      update.key.volume_id);
  }
  range_prefixes_.insert(update.key.with_chunk(0));
  std::set<ChunkKey> erased_keys(changes.erased_keys.begin(), changes.erased_keys.end());
  for (const ChunkKey& key : erased_keys) {
    StagedChunk& chunk = stage_chunk(key);
    release_table(chunk);
    chunk.record = {};
  }
  for (const ZeroRange& range : changes.added_ranges) {
    erased_keys.erase(update.key.with_range(range));
  }
  for (const ZeroRange& range : changes.added_ranges) {
    StagedChunk& chunk = chunks_[update.key.with_range(range)];
    chunk.record = ChunkRecord::make_range(update.key, range);
    if (chunk.record_index == kNoIndex) {
      chunk.record_index = erased_keys.empty()
                               ? index_.get_allocators().records.allocate_index()
                               : chunks_.extract(erased_keys.extract(erased_keys.begin()).value())
                                     .mapped()
                                     .record_index;
    }
  }
  return {};
}

Status CommitRound::validate_merge(const ChunkUpdate& update, const TableReference& table) const {
  const ChunkKey& key = update.key;
  const ChunkRecord* existing_record = find_record(key);
  const ChunkRecord record = existing_record != nullptr ? *existing_record : ChunkRecord();
  const BlockVersion range_version =
      existing_record != nullptr ? BlockVersion() : index_.find_range_version(key);
  const std::uint64_t stored_epoch =
      std::max(record.max_version.epoch.value(), range_version.epoch);
  if (update.kind == Kind::kMergeUnlessFenced && get_max_epoch(update.contents) < stored_epoch) {
    COUNT_PROBE("storage.write_fenced");
    return make_error(ErrorCode::kFenced, "volume_id={} chunk_index={}: epoch={} is below {}",
                      key.volume_id, key.chunk_index, get_max_epoch(update.contents), stored_epoch);
  }
  if (is_superseded(update.contents, range_version)) {
    return {};
  }
  const bool has_runs = !update.contents.runs.empty();
  const bool has_data = std::ranges::any_of(
      update.contents.runs, [](const BlockRun& run) { return run.kind != BlockRun::Kind::kZero; });
  const bool keeps_table =
      record.has_table() && !replaces_all_blocks(record, update.contents.zero_version);
  const bool adds_lasting_table =
      has_runs && !keeps_table && update.hides_image &&
      std::max(record.zero_version.decode(), range_version) == BlockVersion();
  const Allocators& allocators = index_.get_allocators();
  const char* exhausted_resource = nullptr;
  if (existing_record == nullptr && count_available_records(update) == 0) {
    exhausted_resource = "chunk record";
  } else if (has_runs && !keeps_table && allocators.tables.get_free_count() == 0) {
    exhausted_resource = "block table";
  } else if (has_data && !record.has_slot() && allocators.slots.get_free_count() == 0) {
    exhausted_resource = "data slot";
  } else if (data_bytes_ >= available_bytes_ &&
             (adds_lasting_table || adds_data_blocks(update.contents, table))) {
    COUNT_PROBE("storage.file_system_full");
    exhausted_resource = "block in its file system";
  } else {
    return {};
  }
  COUNT_PROBE("storage.device_full");
  return make_error(ErrorCode::kNoSpace,
                    "the storage device is full: no free {} for volume_id={} chunk_index={}",
                    exhausted_resource, key.volume_id, key.chunk_index);
}

void CommitRound::stage_merge(const ChunkUpdate& update, TableReference table) {
  if (find_record(update.key) == nullptr &&
      is_superseded(update.contents, index_.find_range_version(update.key))) {
    COUNT_PROBE("storage.write_below_zero_range");
    return;
  }
  const bool is_protected = needs_protection(update, table);
  StagedChunk& chunk = stage_chunk(update.key);
  if (table && chunk.record.has_table() && !chunk.is_table_new) {
    chunk.table = std::move(table);
  }
  if (update.contents.zero_version > chunk.record.zero_version.decode()) {
    stage_zero_version(chunk, update.contents.zero_version);
  }
  for (const BlockRun& run : update.contents.runs) {
    if (survives_zeroing(run, chunk.record.zero_version.decode())) {
      stage_run(chunk, run, is_protected);
    }
  }
  if (!chunk.blocks.empty() && chunk.record.data_block_count.value() == 0 &&
      chunk.record.zero_version.decode() == BlockVersion()) {
    promote_zero_blocks(chunk);
  }
}

// A chunk whose blocks were all zeroed separately hides its image as a whole.
void CommitRound::promote_zero_blocks(StagedChunk& chunk) {
  BlockVersion version = chunk.record.max_version.decode();
  for (std::uint32_t index = 0;
       index < index_.get_geometry().chunk_block_count && version != BlockVersion(); ++index) {
    version = std::min(version, chunk.get_entry(index).get_version());
  }
  if (version != BlockVersion()) {
    COUNT_PROBE("storage.zero_blocks_promoted");
    stage_zero_version(chunk, version);
  }
}

void CommitRound::stage_zero_version(StagedChunk& chunk, BlockVersion version) {
  ChunkRecord& record = chunk.record;
  const ChunkKey key = record.get_key();
  if (replaces_all_blocks(record, version)) {
    chunk.is_slot_cleared = record.has_slot();
    release_table(chunk);
    record.digest = hash_chunk(key, version);
  } else {
    COUNT_PROBE("storage.late_chunk_zero");
    for (std::uint32_t index = 0; index < index_.get_geometry().chunk_block_count; ++index) {
      const BlockEntry entry = chunk.get_entry(index);
      if (entry != BlockEntry() &&
          !survives_zeroing(entry.get_version(), entry.has_data(), version)) {
        stage_block(chunk, index, {});
      }
    }
    record.digest = record.digest.value() + hash_chunk(key, version) -
                    hash_chunk(key, record.zero_version.decode());
  }
  record.zero_version = EncodedVersion::encode(version);
  raise_max_version(record, version);
}

void CommitRound::stage_run(StagedChunk& chunk, const BlockRun& run, bool is_protected) {
  ChunkRecord& record = chunk.record;
  const bool has_data = run.kind != BlockRun::Kind::kZero;
  for (std::uint32_t offset = 0; offset < run.block_count; ++offset) {
    const std::uint32_t block_index = run.first_block + offset;
    const BlockVersion stored_version = chunk.get_entry(block_index).get_version();
    // Data of the stored version is written again, which repairs a bad block.
    if (run.version < stored_version ||
        (run.version == stored_version && run.kind != BlockRun::Kind::kData)) {
      COUNT_PROBE("storage.late_block_ignored");
      continue;
    }
    if (!record.has_table()) {
      record.table_index = index_.get_allocators().tables.allocate_index();
      chunk.is_table_new = true;
      data_bytes_ += available_bytes_ < kLowSpaceBytes ? index_.get_layout().table_bytes : 0;
    }
    if (has_data && !record.has_slot()) {
      record.slot_index = index_.get_allocators().slots.allocate_index();
    }
    const std::uint32_t checksum = has_data ? run.data.checksums[offset] : 0;
    const bool is_buffered =
        is_protected && run.kind == BlockRun::Kind::kData &&
        (chunk.is_slot_cleared || (chunk.table && chunk.table->entries[block_index].has_data()));
    buffered_bytes_ += is_buffered ? kBlockSize : 0;
    stage_block(chunk, block_index,
                {BlockEntry::make(run.version, has_data, checksum), has_data ? &run : nullptr,
                 is_buffered});
    data_bytes_ += has_data ? kBlockSize : 0;
    if (run.kind == BlockRun::Kind::kBad) {
      COUNT_PROBE("storage.bad_block_copied");
      record.needs_repair = 1;
    }
  }
  raise_max_version(record, run.version);
}

void CommitRound::stage_block(StagedChunk& chunk, std::uint32_t block_index, StagedBlock block) {
  ChunkRecord& record = chunk.record;
  const ChunkKey key = record.get_key();
  const BlockEntry previous = chunk.get_entry(block_index);
  record.digest = record.digest.value() + hash_entry(key, block_index, block.entry) -
                  hash_entry(key, block_index, previous);
  record.data_block_count = record.data_block_count.value() + (block.entry.has_data() ? 1 : 0) -
                            (previous.has_data() ? 1 : 0);
  chunk.blocks.insert_or_assign(chunk.blocks.end(), block_index, block);
  ++staged_block_count_;
}

void CommitRound::release_table(StagedChunk& chunk) {
  if (chunk.record.has_table()) {
    released_tables_.push_back(chunk.record.table_index.value());
  }
  chunk.record.table_index = kNoIndex;
  chunk.record.data_block_count = 0;
  chunk.table = nullptr;
  chunk.is_table_new = false;
  chunk.blocks.clear();
}

void CommitRound::release_slot(StagedChunk& chunk) {
  if (chunk.record.has_slot()) {
    released_slots_.push_back(chunk.record.slot_index.value());
  }
  chunk.record.slot_index = kNoIndex;
  chunk.record.needs_repair = 0;
}

std::vector<std::byte> CommitRound::encode_journal_payload(std::uint32_t buffer_index) {
  std::vector<std::byte> payload;
  payload.reserve(get_journal_bytes());
  for (auto& [key, chunk] : chunks_) {
    ChunkRecord& record = chunk.record;
    if (record.data_block_count.value() == 0) {
      release_slot(chunk);
    }
    record.checksum = record.compute_checksum(index_.get_format_id(), chunk.record_index);
    append_object(payload,
                  JournaledRecord{LittleUint32(chunk.record_index),
                                  LittleUint32(static_cast<std::uint32_t>(chunk.blocks.size())),
                                  static_cast<std::uint8_t>(chunk.is_table_new), record});
    for (const auto& [block_index, block] : chunk.blocks) {
      const std::uint32_t buffer_number = block.is_buffered ? buffer_index + 1 : 0;
      const std::uint32_t value = buffer_number << JournaledBlock::kIndexBits | block_index;
      append_object(payload,
                    JournaledBlock{LittleUint16(static_cast<std::uint16_t>(value)), block.entry});
    }
  }
  return payload;
}

std::vector<DataWrite> CommitRound::list_slot_writes(bool is_buffered) const {
  const DeviceLayout& layout = index_.get_layout();
  std::vector<DataWrite> writes;
  for (const auto& [key, chunk] : chunks_) {
    for (auto block = chunk.blocks.begin(); block != chunk.blocks.end();) {
      const std::uint32_t first_block = block->first;
      const BlockRun* run = block->second.run;
      const bool is_run_buffered = block->second.is_buffered;
      std::uint32_t count = 0;
      while (block != chunk.blocks.end() && block->second.run == run &&
             block->second.is_buffered == is_run_buffered && block->first == first_block + count) {
        ++block;
        ++count;
      }
      if (run == nullptr || is_run_buffered != is_buffered) {
        continue;
      }
      const std::uint64_t size_bytes = count * kBlockSize;
      const std::uint64_t offset = layout.get_block_offset(chunk.record, first_block);
      if (writes.empty() || writes.back().offset + writes.back().size_bytes != offset ||
          writes.back().size_bytes + size_bytes > kMaxDataWriteBytes) {
        writes.push_back({offset, 0, {}});
      }
      DataWrite& write = writes.back();
      write.size_bytes += size_bytes;
      if (run->kind == BlockRun::Kind::kBad) {
        // The slot's previous contents may belong to another volume.
        append_zeroes(write.data, size_bytes);
      } else {
        write.data.push_back(
            run->data.bytes.get_slice((first_block - run->first_block) * kBlockSize, size_bytes));
      }
    }
  }
  return writes;
}

std::vector<DataWrite> CommitRound::list_data_writes(std::uint32_t buffer_index) const {
  std::vector<DataWrite> writes;
  std::uint64_t offset = index_.get_layout().get_buffer_offset(buffer_index);
  for (DataWrite& part : list_buffered_writes()) {
    if (writes.empty() || writes.back().size_bytes + part.size_bytes > kMaxDataWriteBytes) {
      writes.push_back({offset, 0, {}, /*is_to_buffer=*/true});
    }
    std::ranges::move(part.data, std::back_inserter(writes.back().data));
    writes.back().size_bytes += part.size_bytes;
    offset += part.size_bytes;
  }
  std::ranges::move(list_slot_writes(false), std::back_inserter(writes));
  for (const BlockRange& table :
       available_bytes_ < kLowSpaceBytes ? list_new_tables() : std::vector<BlockRange>()) {
    DataWrite& write =
        writes.emplace_back(DataWrite{table.first * kBlockSize, table.get_size_bytes(), {}});
    append_zeroes(write.data, write.size_bytes);
  }
  return writes;
}

BlockRange CommitRound::get_table_range(std::uint32_t table_index) const {
  const DeviceLayout& layout = index_.get_layout();
  return {(layout.tables_offset + table_index * layout.table_bytes) / kBlockSize,
          layout.table_bytes / kBlockSize};
}

std::vector<BlockRange> CommitRound::list_new_tables() const {
  std::vector<BlockRange> ranges;
  for (const auto& [key, chunk] : chunks_) {
    if (chunk.is_table_new) {
      ranges.push_back(get_table_range(chunk.record.table_index.value()));
    }
  }
  return ranges;
}

std::vector<BlockRange> CommitRound::list_freed_ranges() const {
  const DeviceLayout& layout = index_.get_layout();
  const auto get_first_block = [&layout](std::uint32_t slot_index) {
    return (layout.slots_offset + slot_index * layout.slot_bytes) / kBlockSize;
  };
  std::vector<BlockRange> ranges;
  ranges.reserve(released_slots_.size());
  for (const std::uint32_t slot_index : released_slots_) {
    ranges.push_back({get_first_block(slot_index), layout.slot_bytes / kBlockSize});
  }
  for (const std::uint32_t table_index : released_tables_) {
    ranges.push_back(get_table_range(table_index));
  }
  for (const auto& [key, chunk] : chunks_) {
    if (chunk.is_slot_cleared && chunk.record.has_slot()) {
      const std::uint64_t first_block = get_first_block(chunk.record.slot_index.value());
      std::vector<BlockRange> data_blocks;
      for (const auto& [block_index, block] : chunk.blocks) {
        if (block.entry.has_data()) {
          data_blocks.push_back({first_block + block_index, 1});
        }
      }
      std::ranges::copy(
          subtract_ranges({{first_block, layout.slot_bytes / kBlockSize}}, data_blocks),
          std::back_inserter(ranges));
    }
    for (const auto& [block_index, block] : chunk.blocks) {
      if (!block.entry.has_data() && chunk.record.has_slot() && chunk.table &&
          chunk.table->entries[block_index].has_data()) {
        ranges.push_back({get_first_block(chunk.record.slot_index.value()) + block_index, 1});
      }
    }
  }
  return merge_ranges(std::move(ranges));
}

void CommitRound::apply_changes() {
  Allocators& allocators = index_.get_allocators();
  for (auto& [key, chunk] : chunks_) {
    const std::uint32_t table_index = chunk.record.table_index.value();
    if (chunk.is_table_new) {
      chunk.table = tables_.create_table(table_index);
    }
    for (const auto& [block_index, block] : chunk.blocks) {
      tables_.set_entry(table_index, chunk.table, block_index, block.entry);
    }
    index_.apply_record(chunk.record_index, chunk.record);
    if (chunk.record.is_in_use == 0) {
      allocators.records.release_index(chunk.record_index);
    }
  }
  for (const std::uint32_t table_index : released_tables_) {
    tables_.erase_table(table_index);
    allocators.tables.release_index(table_index);
  }
  for (const std::uint32_t slot_index : released_slots_) {
    allocators.slots.release_index(slot_index);
  }
}

}  // namespace twinblk::storage
