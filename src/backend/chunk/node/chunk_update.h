#pragma once

#include <cstdint>
#include <vector>

#include "backend/chunk/node/disk_format.h"
#include "base/checksum.h"

namespace twinblk::storage {

// Consecutive blocks of a chunk that have one version and state.
struct BlockRun {
  // kBad is data that does not match its checksums: `data` has the checksums and no bytes.
  enum class Kind : std::uint8_t { kZero, kData, kBad };

  std::uint32_t first_block = 0;  // Relative to the chunk.
  std::uint32_t block_count = 0;
  BlockVersion version;
  Kind kind = Kind::kZero;
  BlockData data;

  std::uint32_t get_end_block() const { return first_block + block_count; }
};

// Some of the writes of a chunk. Merging them keeps the highest version of each block, so the
// result depends neither on their order nor on repetitions (I14).
struct ChunkContents {
  BlockVersion zero_version;  // A write that zeroed the whole chunk; the default value is none.
  std::vector<BlockRun> runs;
};

// Replaces records without data by zero ranges.
struct Compaction {
  std::vector<std::uint32_t> seed_chunks;  // Ascending. Their neighbours are examined too.
  // A batch of the volume that has started, while the replica holds every completed one before it.
  // A block without data is then zero at any version up to this one, so ranges of different
  // versions may be joined. With the default value, no block changes its version.
  BlockVersion started_version;
  // From this chunk on, unwritten blocks read as zeroes, so a range may include them.
  std::uint32_t image_chunk_count = kNoIndex;
};

struct ChunkUpdate {
  enum class Kind : std::uint8_t {
    kMerge,              // Creates the record if necessary, even for empty contents.
    kMergeUnlessFenced,  // Fails with kFenced if the chunk has a write of a higher epoch.
    kErase,
    kSetRepairFlag,
    kClearRepairFlag,
    kClearInvalidRecord,  // key.chunk_index is the record's index.
    // These two use only the group and the volume of the key.
    kCompact,         // It cannot fail.
    kMergeZeroRange,  // Fails as plan_range_merge() does.
  };

  Kind kind = Kind::kMerge;
  ChunkKey key;
  ChunkContents contents;
  Compaction compaction;  // For kCompact.
  ZeroRange range;        // For kMergeZeroRange.
  // It discards blocks over an image, so no compaction frees a block table that it creates.
  bool hides_image = false;
  // Its overwrites pass through an overwrite buffer, so a crash leaves each block old or new.
  bool is_protected = false;
};

bool is_merge(const ChunkUpdate& update);
bool changes_ranges(const ChunkUpdate& update);
std::uint64_t get_max_epoch(const ChunkContents& contents);

// A zero range may have been given the version of a batch whose data has not arrived yet, so data
// of an equal version survives (I14).
bool survives_zeroing(BlockVersion version, bool has_data, BlockVersion zero_version);
bool survives_zeroing(const BlockRun& run, BlockVersion zero_version);
// True if `contents` would change nothing in a chunk that is zero at `zero_version`.
bool is_superseded(const ChunkContents& contents, BlockVersion zero_version);
// True if `zero_version` is new to the record, and none of its table's entries survives it.
bool replaces_all_blocks(const ChunkRecord& record, BlockVersion zero_version);

}  // namespace twinblk::storage
