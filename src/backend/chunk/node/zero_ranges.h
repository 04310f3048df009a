#pragma once

// Computes the changes of a group's zero ranges. It performs no I/O.
//
// The zero ranges of a volume in a group are disjoint. A chunk record inside one has at least its
// version as zero_version, so a range matters only for the chunks that have no record.

#include <vector>

#include "backend/chunk/node/chunk_index.h"
#include "backend/chunk/node/chunk_update.h"

namespace twinblk::storage {

// The most seeds of a compaction, and the most records of each kind that a merged range may cover.
// It keeps the changes of one update within a journal entry.
inline constexpr std::size_t kMaxZeroBatchSize = 256;

// They are applied together.
struct ZeroRangeChanges {
  std::vector<ChunkKey> erased_keys;  // Of zero ranges, and of chunks without data.
  std::vector<ZeroRange> added_ranges;

  bool is_empty() const { return erased_keys.empty() && added_ranges.empty(); }
};

// Replaces the seeds that have no data, and their neighbours, by as few ranges as possible.
// `key` names the group and the volume.
ZeroRangeChanges plan_compaction(const ChunkIndex& index, const ChunkKey& key,
                                 const Compaction& compaction);

// True if the chunk must be merged with `version` before a range of that version may cover it.
bool needs_zero_version(const ChunkRecord& record, BlockVersion version);

// Adds another replica's range. Fails with kConflict if it covers a record that
// needs_zero_version(), or more than kMaxZeroBatchSize of either kind.
Result<ZeroRangeChanges> plan_range_merge(const ChunkIndex& index, const ChunkKey& key,
                                          ZeroRange range);

// Returns the start of `range`, up to the most records that one merge may cover.
ZeroRange clip_to_batch(const ChunkIndex& index, const ChunkKey& key, ZeroRange range);

}  // namespace twinblk::storage
