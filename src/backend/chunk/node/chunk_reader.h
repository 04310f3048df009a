#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "backend/chunk/node/chunk_store.h"

namespace twinblk::storage {

struct ChunkSelection {
  ChunkKey key;
  std::uint32_t first_block = 0;
  std::uint32_t end_block = 0;
  // Empty, or one element for each block of the chunk: only newer blocks are returned.
  std::span<const BlockVersion> known_versions;
  std::uint32_t max_data_block_count = placement::kMaxMessageBlockCount;
  TimePoint deadline;  // From DeviceScheduler::admit_request().
};

struct ChunkReadResult {
  // Sorted runs. A selected block that no run covers is zero at contents.zero_version.
  ChunkContents contents;
  // Below the selection's end if that has more than max_data_block_count data blocks.
  std::uint32_t end_block = 0;

  bool has_bad_blocks() const;
};

// Reads and verifies blocks (I17). A bad block marks its chunk for repair.
Future<Result<ChunkReadResult>> read_chunk(ChunkStore& store, ChunkSelection selection);

// Returns a copy of the chunk's block table; it is empty if the chunk has none.
Future<Result<std::vector<BlockEntry>>> read_block_table(ChunkStore& store, ChunkKey key);

}  // namespace twinblk::storage
