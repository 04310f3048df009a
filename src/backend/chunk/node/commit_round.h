#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "backend/chunk/node/chunk_index.h"
#include "backend/chunk/node/chunk_update.h"
#include "backend/chunk/node/table_cache.h"
#include "backend/chunk/node/zero_ranges.h"

namespace twinblk::storage {

// A journal entry's payload is a sequence of these, each followed by its JournaledBlocks.
struct JournaledRecord {
  LittleUint32 record_index;
  LittleUint32 block_count;
  std::uint8_t is_table_new;  // The table starts with empty entries.
  ChunkRecord record;
};

struct JournaledBlock {
  static constexpr unsigned kIndexBits = 14;

  // Above the block's index: zero, or one more than the index of the buffer that has its copy.
  LittleUint16 index_and_buffer;
  BlockEntry entry;

  std::uint32_t get_block_index() const { return index_and_buffer.value() % (1U << kIndexBits); }
  std::uint32_t get_buffer_number() const { return index_and_buffer.value() >> kIndexBits; }
};

struct DataWrite {
  std::uint64_t offset;
  std::uint64_t size_bytes;
  BufferList data;
  bool is_to_buffer = false;
};

// Divides the updates that a round may protect if their data exceeds `max_bytes`.
void split_protected_updates(std::vector<ChunkUpdate>& updates, std::uint64_t max_bytes);

// Computes the device writes for a group of updates, and applies them to the index and the tables
// once they are durable. It performs no I/O. Nothing else may change the index meanwhile, and the
// updates must outlive it.
class CommitRound {
 public:
  // Once the round's data reaches `available_bytes`, an update may only overwrite data blocks. If
  // that is low, the round also writes its new tables, so that no checkpoint needs space for them.
  // Only its first protected update may exceed `max_buffered_bytes`.
  CommitRound(ChunkIndex& index, TableCache& tables, std::uint64_t available_bytes,
              std::uint64_t max_buffered_bytes)
      : index_(index),
        tables_(tables),
        available_bytes_(available_bytes),
        max_buffered_bytes_(max_buffered_bytes) {}

  // False if the update replaces or ignores the record's whole table.
  static bool needs_table(const ChunkRecord& record, const ChunkUpdate& update);

  // False if the update must wait for the next round. `table` is as for stage_update().
  bool can_stage(const ChunkUpdate& update, const TableReference& table) const;
  // `table` is the chunk's valid table, if needs_table() for its current record. An update that
  // fails has no effect.
  Status stage_update(const ChunkUpdate& update, TableReference table);

  bool is_empty() const { return chunks_.empty(); }
  // An upper bound for the size of encode_journal_payload().
  std::uint64_t get_journal_bytes() const {
    return chunks_.size() * sizeof(JournaledRecord) + staged_block_count_ * sizeof(JournaledBlock);
  }
  std::uint64_t get_data_bytes() const { return data_bytes_; }
  std::uint64_t get_buffered_bytes() const { return buffered_bytes_; }

  // Call these once each, in this order, after the last update.
  std::vector<std::byte> encode_journal_payload(std::uint32_t buffer_index);
  // These precede the journal entry, and include the write of the overwrite buffer.
  std::vector<DataWrite> list_data_writes(std::uint32_t buffer_index) const;
  // These follow it.
  std::vector<DataWrite> list_buffered_writes() const { return list_slot_writes(true); }
  std::vector<BlockRange> list_new_tables() const;  // In device blocks.
  // The data blocks, whole slots and tables that the round frees, in device blocks.
  std::vector<BlockRange> list_freed_ranges() const;
  void apply_changes();

 private:
  struct StagedBlock {
    BlockEntry entry;
    const BlockRun* run;  // Null unless entry.has_data().
    bool is_buffered;
  };
  struct StagedChunk {
    std::uint32_t record_index = kNoIndex;
    ChunkRecord record;
    TableReference table;  // Null if the table is new or was not needed.
    bool is_table_new = false;
    bool is_slot_cleared = false;  // Of its slot's blocks, only those in `blocks` have data.
    absl::btree_map<std::uint32_t, StagedBlock> blocks;

    BlockEntry get_entry(std::uint32_t block_index) const;
  };

  const ChunkRecord* find_record(const ChunkKey& key) const;
  std::vector<DataWrite> list_slot_writes(bool is_buffered) const;
  BlockRange get_table_range(std::uint32_t table_index) const;
  StagedChunk& stage_chunk(const ChunkKey& key);
  Status validate_merge(const ChunkUpdate& update, const TableReference& table) const;
  bool needs_protection(const ChunkUpdate& update, const TableReference& table) const;
  void stage_merge(const ChunkUpdate& update, TableReference table);
  std::uint32_t count_available_records(const ChunkUpdate& update) const;
  bool has_zero_neighbour(const ChunkUpdate& update) const;
  Status stage_range_changes(const ChunkUpdate& update, const ZeroRangeChanges& changes);
  void promote_zero_blocks(StagedChunk& chunk);
  void stage_zero_version(StagedChunk& chunk, BlockVersion version);
  void stage_run(StagedChunk& chunk, const BlockRun& run, bool is_protected);
  void stage_block(StagedChunk& chunk, std::uint32_t block_index, StagedBlock block);
  void release_table(StagedChunk& chunk);
  void release_slot(StagedChunk& chunk);

  ChunkIndex& index_;
  TableCache& tables_;
  std::uint64_t available_bytes_;
  std::uint64_t max_buffered_bytes_;
  std::map<ChunkKey, StagedChunk> chunks_;
  // The groups and volumes whose zero ranges the round changes, with chunk_index 0.
  std::set<ChunkKey> range_prefixes_;
  // These become free only after the round, because a crash restores their old owners.
  std::vector<std::uint32_t> released_tables_;
  std::vector<std::uint32_t> released_slots_;
  std::uint64_t staged_block_count_ = 0;
  std::uint64_t data_bytes_ = 0;
  std::uint64_t buffered_bytes_ = 0;
};

}  // namespace twinblk::storage
