#pragma once

#include <absl/container/btree_map.h>

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <map>
#include <span>

#include "backend/chunk/node/disk_format.h"
#include "base/future.h"
#include "io/loop/event_loop.h"

namespace twinblk::storage {

class ChunkStore;

struct BadBlock {
  std::uint32_t index = 0;  // Relative to the chunk.
  BlockVersion version;
};

// Decides whether bad blocks are logged and counted as corruption. Repair does not depend on it.
//
// A crash between a round's data writes and its journal entry leaves new data under old checksums.
// That write was never acknowledged, so a host repeats it, and the block gets a newer version.
// After a restart a bad block is therefore corrupt only if it still has its version when
// kReplayPeriod ends. See journal/decisions/interrupted-storage-writes.md.
class BadBlockReporter {
 public:
  // After a power loss, the hosts may start minutes after the storage nodes.
  static constexpr Duration kReplayPeriod = std::chrono::minutes(5);
  // Twice the blocks of a round; a crash cannot explain more.
  static constexpr std::size_t kMaxDeferredBlockCount = 8192;

  // The index of `store` must be loaded.
  BadBlockReporter(EventLoop& loop, ChunkStore& store);

  // A crash never explains a read error, so `has_read_error` reports the blocks at once.
  void report_blocks(const ChunkKey& key, std::span<const BadBlock> blocks, bool has_read_error);

 private:
  Future<> classify_deferred_blocks();

  EventLoop& loop_;
  ChunkStore& store_;
  TimePoint replay_deadline_;
  std::map<ChunkKey, absl::btree_map<std::uint32_t, BlockVersion>> deferred_blocks_;
  std::size_t deferred_block_count_ = 0;
  Future<> classification_;
};

}  // namespace twinblk::storage
