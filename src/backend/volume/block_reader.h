#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <vector>

#include "backend/volume/map/block_versions.h"
#include "backend/volume/volume_context.h"
#include "base/task_set.h"

namespace twinblk::stripe {

// The state to read, and the store that serves the read. Both outlive the operation.
struct ReadSource {
  StripeStore& store;
  const std::shared_ptr<const GenerationSet>& generations;
};

// A stripe or a page that the map needs is damage, not an object that the caller asked for, so
// kNotFound becomes kCorruption.
Status describe_read_error(VolumeId volume_id, BlockRange range, const Status& status);

// Looks blocks up in the layers of the map, and reads them. StripeVolume and SnapshotReader have
// the contracts.
class BlockReader {
 public:
  explicit BlockReader(VolumeContext& context) : context_(context) {}

  Future<Result<std::vector<Extent>>> read_blocks(BlockRange range, ReadSource source);
  Future<Result<WrittenRanges>> find_written_ranges(BlockRange range, ReadSource source);
  // The same for a loaded map, but all blocks of an unreadable leaf count as allocated.
  Future<Result<WrittenRanges>> find_written_ranges_by_leaf(BlockRange range, ReadSource source);
  Future<Result<std::vector<BlockRange>>> find_changed_ranges(BlockRange range, GenerationSet first,
                                                              GenerationSet second);
  Future<Result<std::vector<BlockRange>>> find_inherited_ranges(BlockRange range);
  Future<Result<MapDigest>> compute_map_digest();
  // Validates `range`, and waits until the map is loaded or an attempt has failed.
  Future<Status> prepare_lookup(BlockRange range);

 private:
  // The entries of `range` in the overlays, and the pages of the tree that hold its other entries.
  struct Lookup {
    BlockRange range;
    std::vector<MapEntry> entries;
    absl::InlinedVector<std::size_t, 2> page_indexes;
  };

  Future<Status> prepare_read(BlockRange range, ReadSource source);
  Lookup plan_lookup(BlockRange range, const GenerationSet& generations) const;
  Lookup plan_scan(BlockRange remainder, const GenerationSet& generations) const;
  // Returns all entries as of the call, in the order of precedence of visit_segments().
  Future<Result<std::vector<MapEntry>>> load_entries(Lookup lookup, StripeStore& store);
  // Visits the committed entries. A segment may lack versions unless it has one of `generations`.
  Future<Status> scan_segments(BlockRange range, GenerationSet generations,
                               SegmentVisitor visit_segment);
  Future<Result<Buffer>> get_leaf(const PageReference& leaf, StripeStore& store);
  Future<Result<Buffer>> read_leaf(PageReference leaf, StripeStore& store);
  Future<> read_shared_leaf(PageReference leaf);

  VolumeContext& context_;
  absl::flat_hash_map<Location, std::vector<Promise<Result<Buffer>>>> leaf_waiters_;
  TaskSet leaf_loads_;
};

}  // namespace twinblk::stripe
