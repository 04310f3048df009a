#include "backend/chunk/node/chunk_reader.h"

#include <absl/container/inlined_vector.h>

#include "base/probe.h"

namespace twinblk::storage {
namespace {

// One device read skips at most this many blocks that are not needed.
constexpr std::uint32_t kMaxGapBlockCount = 16;

struct SelectedBlock {
  std::uint32_t index;
  BlockEntry entry;
  std::uint32_t read_position = 0;  // In ReadAttempt::reads, for a data block.
  BlockRun::Kind kind = BlockRun::Kind::kZero;
};

struct SlotRead {
  std::uint32_t first_block;
  std::uint32_t end_block;
  Buffer bytes;  // Empty after an error.
};

struct ReadAttempt {
  ChunkRecord record;
  TableReference table;
  absl::InlinedVector<SelectedBlock, 4> blocks;
  absl::InlinedVector<SlotRead, 1> reads;
  std::uint32_t end_block = 0;
};

void select_blocks(const ChunkSelection& selection, ReadAttempt& attempt) {
  std::uint32_t data_block_count = 0;
  std::uint32_t index = attempt.table ? selection.first_block : selection.end_block;
  for (; index < selection.end_block && data_block_count < selection.max_data_block_count;
       ++index) {
    const BlockEntry& entry = attempt.table->entries[index];
    if (entry.get_version() <=
        (selection.known_versions.empty() ? BlockVersion() : selection.known_versions[index])) {
      continue;
    }
    SelectedBlock& block = attempt.blocks.emplace_back(SelectedBlock{index, entry});
    if (entry.has_data()) {
      if (attempt.reads.empty() || index > attempt.reads.back().end_block + kMaxGapBlockCount) {
        attempt.reads.push_back({index, index});
      }
      attempt.reads.back().end_block = index + 1;
      block.read_position = static_cast<std::uint32_t>(attempt.reads.size() - 1);
      ++data_block_count;
    }
  }
  attempt.end_block = index;
}

Future<> read_selected_data(ChunkStore& store, std::uint32_t slot_index, std::span<SlotRead> reads,
                            TimePoint deadline) {
  absl::InlinedVector<Future<Result<Buffer>>, 1> results;
  for (const SlotRead& read : reads) {
    results.push_back(
        store.read_slot(slot_index, read.first_block, read.end_block - read.first_block, deadline));
  }
  for (std::size_t position = 0; position < results.size(); ++position) {
    Result<Buffer> bytes = co_await results[position];
    if (bytes.is_ok()) {
      reads[position].bytes = *std::move(bytes);
    }
  }
}

// Replaces each failed read of several blocks by one read for each, so that an unreadable sector
// costs only its own block. Returns false if there is none.
bool split_failed_reads(ReadAttempt& attempt) {
  const std::size_t read_count = attempt.reads.size();
  for (SelectedBlock& block : attempt.blocks) {
    const SlotRead& read = attempt.reads[block.read_position];
    if (block.entry.has_data() && read.bytes.is_empty() && read.end_block > read.first_block + 1) {
      block.read_position = static_cast<std::uint32_t>(attempt.reads.size());
      attempt.reads.push_back({block.index, block.index + 1});
    }
  }
  return attempt.reads.size() > read_count;
}

// Returns false if a block is bad.
bool verify_blocks(ReadAttempt& attempt) {
  bool is_intact = true;
  for (SelectedBlock& block : attempt.blocks) {
    if (!block.entry.has_data()) {
      continue;
    }
    const SlotRead& read = attempt.reads[block.read_position];
    const std::uint64_t offset = (block.index - read.first_block) * kBlockSize;
    const bool is_valid = !read.bytes.is_empty() &&
                          matches_block_checksum(read.bytes.get_bytes().subspan(offset, kBlockSize),
                                                 block.entry.checksum.value());
    block.kind = is_valid ? BlockRun::Kind::kData : BlockRun::Kind::kBad;
    is_intact &= is_valid;
  }
  return is_intact;
}

// True if a write may explain a bad block, or the slot may have held another chunk.
bool has_raced_with_write(ChunkStore& store, const ReadAttempt& attempt) {
  const ChunkRecord* record = store.get_index().find_record(attempt.record.get_key());
  if (record == nullptr || record->slot_index.value() != attempt.record.slot_index.value() ||
      !store.get_tables().is_current(record->table_index.value(), attempt.table)) {
    return true;
  }
  return std::ranges::any_of(attempt.blocks, [&](const SelectedBlock& block) {
    return block.kind == BlockRun::Kind::kBad && attempt.table->entries[block.index] != block.entry;
  });
}

ChunkReadResult make_result(const ReadAttempt& attempt) {
  ChunkReadResult result{{attempt.record.zero_version.decode()}, attempt.end_block};
  std::vector<BlockRun>& runs = result.contents.runs;
  for (auto block = attempt.blocks.begin(); block != attempt.blocks.end();) {
    const SlotRead* read = block->entry.has_data() ? &attempt.reads[block->read_position] : nullptr;
    BlockRun& run =
        runs.emplace_back(BlockRun{block->index, 0, block->entry.get_version(), block->kind});
    for (; block != attempt.blocks.end() && block->index == run.get_end_block() &&
           block->kind == run.kind && block->entry.get_version() == run.version &&
           (read == nullptr || read == &attempt.reads[block->read_position]);
         ++block) {
      ++run.block_count;
      if (read != nullptr) {
        run.data.checksums.push_back(block->entry.checksum.value());
      }
    }
    if (read != nullptr && run.kind == BlockRun::Kind::kData) {
      run.data.bytes = read->bytes.get_slice((run.first_block - read->first_block) * kBlockSize,
                                             run.block_count * kBlockSize);
    }
  }
  return result;
}

// Sets attempt.record and attempt.table. Returns false if the table is still loading.
Result<bool> find_chunk(ChunkStore& store, const ChunkKey& key, ReadAttempt& attempt) {
  RETURN_IF_ERROR(store.get_failure());
  if (const ChunkRecord* record = store.get_index().find_record(key)) {
    attempt.record = *record;
    Result<TableReference> table = store.get_table(*record);
    RETURN_IF_ERROR(table);
    attempt.table = *std::move(table);
  } else {
    attempt.record.zero_version = EncodedVersion::encode(store.get_index().find_range_version(key));
  }
  return !attempt.table || attempt.table->state != BlockTable::State::kLoading;
}

void request_repair(ChunkStore& store, const ReadAttempt& attempt) {
  COUNT_PROBE("storage.bad_block_found");
  const ChunkKey key = attempt.record.get_key();
  // The chunk was reported before, or catch-up copied another replica's bad block into it.
  if (store.get_index().get_repair_keys().contains(key)) {
    return;
  }
  std::vector<BadBlock> bad_blocks;
  for (const SelectedBlock& block : attempt.blocks) {
    if (block.kind == BlockRun::Kind::kBad) {
      bad_blocks.push_back({block.index, block.entry.get_version()});
    }
  }
  const bool has_read_error = std::ranges::any_of(
      attempt.reads, [](const SlotRead& read) { return read.bytes.is_empty(); });
  store.get_bad_block_reporter().report_blocks(key, bad_blocks, has_read_error);
  static_cast<void>(store.commit_update({ChunkUpdate::Kind::kSetRepairFlag, key}));
}

}  // namespace

bool ChunkReadResult::has_bad_blocks() const {
  return std::ranges::count(contents.runs, BlockRun::Kind::kBad, &BlockRun::kind) > 0;
}

Future<Result<ChunkReadResult>> read_chunk(ChunkStore& store, ChunkSelection selection) {
  TableReference pinned_table;
  while (true) {
    ReadAttempt attempt;
    const Result<bool> is_loaded = find_chunk(store, selection.key, attempt);
    CO_RETURN_IF_ERROR(is_loaded);
    if (!*is_loaded) {
      pinned_table = co_await store.load_table(selection.key);
      continue;
    }
    select_blocks(selection, attempt);
    if (attempt.reads.empty()) {
      co_return make_result(attempt);
    }
    const std::uint32_t slot_index = attempt.record.slot_index.value();
    std::size_t read_count = 0;
    do {
      const std::span<SlotRead> reads = std::span(attempt.reads).subspan(read_count);
      read_count = attempt.reads.size();
      co_await read_selected_data(store, slot_index, reads, selection.deadline);
    } while (split_failed_reads(attempt));
    const bool is_intact = verify_blocks(attempt);
    if (!is_intact) {
      co_await store.wait_for_current_round();
      CO_RETURN_IF_ERROR(store.get_failure());
    }
    if (has_raced_with_write(store, attempt)) {
      COUNT_PROBE("storage.read_raced_with_write");
      continue;
    }
    if (!is_intact) {
      request_repair(store, attempt);
    }
    co_return make_result(attempt);
  }
}

Future<Result<std::vector<BlockEntry>>> read_block_table(ChunkStore& store, ChunkKey key) {
  TableReference pinned_table;
  while (true) {
    ReadAttempt attempt;
    const Result<bool> is_loaded = find_chunk(store, key, attempt);
    CO_RETURN_IF_ERROR(is_loaded);
    if (*is_loaded) {
      co_return attempt.table ? attempt.table->entries : std::vector<BlockEntry>();
    }
    pinned_table = co_await store.load_table(key);
  }
}

}  // namespace twinblk::storage
