#include "backend/chunk/node/chunk_update.h"

#include <algorithm>

namespace twinblk::storage {

bool is_merge(const ChunkUpdate& update) {
  return update.kind == ChunkUpdate::Kind::kMerge ||
         update.kind == ChunkUpdate::Kind::kMergeUnlessFenced;
}

std::uint64_t get_max_epoch(const ChunkContents& contents) {
  std::uint64_t epoch = contents.zero_version.epoch;
  for (const BlockRun& run : contents.runs) {
    epoch = std::max(epoch, run.version.epoch);
  }
  return epoch;
}

bool changes_ranges(const ChunkUpdate& update) {
  return update.kind == ChunkUpdate::Kind::kCompact ||
         update.kind == ChunkUpdate::Kind::kMergeZeroRange;
}

bool survives_zeroing(BlockVersion version, bool has_data, BlockVersion zero_version) {
  return version > zero_version ||
         (has_data && version == zero_version && version != BlockVersion());
}

bool survives_zeroing(const BlockRun& run, BlockVersion zero_version) {
  return survives_zeroing(run.version, run.kind != BlockRun::Kind::kZero, zero_version);
}

bool is_superseded(const ChunkContents& contents, BlockVersion zero_version) {
  return zero_version != BlockVersion() && contents.zero_version <= zero_version &&
         std::ranges::none_of(contents.runs, [zero_version](const BlockRun& run) {
           return survives_zeroing(run, zero_version);
         });
}

bool replaces_all_blocks(const ChunkRecord& record, BlockVersion zero_version) {
  return zero_version > record.zero_version.decode() &&
         !survives_zeroing(record.max_version.decode(), record.data_block_count.value() > 0,
                           zero_version);
}

}  // namespace twinblk::storage
