#include "backend/chunk/node/bad_block_reporter.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "backend/chunk/node/chunk_reader.h"
#include "base/probe.h"

namespace twinblk::storage {
namespace {

bool has_data_slots(const ChunkIndex& index) {
  return index.get_allocators().slots.get_free_count() < index.get_layout().slot_capacity;
}

void report_corruption(const ChunkKey& key, std::size_t block_count) {
  COUNT_PROBE("storage.corruption_found");
  spdlog::warn("volume_id={} chunk_index={} has a bad block: bad_block_count={}", key.volume_id,
               key.chunk_index, block_count);
}

}  // namespace

BadBlockReporter::BadBlockReporter(EventLoop& loop, ChunkStore& store)
    : loop_(loop),
      store_(store),
      replay_deadline_(loop.get_time() +
                       (has_data_slots(store.get_index()) ? kReplayPeriod : Duration::zero())) {}

void BadBlockReporter::report_blocks(const ChunkKey& key, std::span<const BadBlock> blocks,
                                     bool has_read_error) {
  if (has_read_error || loop_.get_time() >= replay_deadline_ ||
      deferred_block_count_ + blocks.size() > kMaxDeferredBlockCount) {
    report_corruption(key, blocks.size());
    return;
  }
  const auto [chunk, is_new] = deferred_blocks_.try_emplace(key);
  if (is_new) {
    spdlog::info("volume_id={} chunk_index={} may have an interrupted write; repairing it",
                 key.volume_id, key.chunk_index);
  }
  for (const BadBlock& block : blocks) {
    deferred_block_count_ += chunk->second.insert_or_assign(block.index, block.version).second;
  }
  if (!classification_.is_pending()) {
    classification_ = classify_deferred_blocks();
  }
}

// Nothing is added to deferred_blocks_ after the deadline.
Future<> BadBlockReporter::classify_deferred_blocks() {
  co_await loop_.sleep_until(replay_deadline_);
  for (const auto& chunk : deferred_blocks_) {
    const Result<std::vector<BlockEntry>> entries = co_await read_block_table(store_, chunk.first);
    // The store reports a failed device and a damaged table itself.
    if (!entries.is_ok()) {
      continue;
    }
    const auto unchanged_count = std::ranges::count_if(chunk.second, [&](const auto& block) {
      return block.first < entries->size() && (*entries)[block.first].get_version() == block.second;
    });
    if (unchanged_count > 0) {
      report_corruption(chunk.first, static_cast<std::size_t>(unchanged_count));
    } else {
      COUNT_PROBE("storage.interrupted_write_repeated");
    }
  }
  deferred_blocks_.clear();
}

}  // namespace twinblk::storage
