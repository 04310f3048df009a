#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <vector>

#include "backend/volume/volume_context.h"
#include "base/task_set.h"

namespace twinblk::stripe {

// Looks blocks up in the layers of the map, and reads them. StripeVolume has the contracts.
class BlockReader {
 public:
  explicit BlockReader(VolumeContext& context) : context_(context) {}

  Future<Result<std::vector<Extent>>> read_blocks(BlockRange range);
  Future<Result<WrittenRanges>> find_written_ranges(BlockRange range);
  Future<Result<MapDigest>> compute_map_digest();

 private:
  using Layers = std::vector<const Overlay*>;

  Future<Status> prepare_lookup(BlockRange range);
  Layers list_layers(bool includes_uncommitted) const;
  // Returns the sorted entries of `range` as of the call, without those that are kUnwritten.
  Future<Result<std::vector<MapEntry>>> find_entries(BlockRange range, Layers layers);
  Future<Status> visit_entries(BlockRange range, bool includes_uncommitted,
                               absl::FunctionRef<void(const MapEntry&)> visit_entry);
  Future<Result<Buffer>> get_leaf(const PageReference& leaf);
  Future<> load_leaf(PageReference leaf);

  VolumeContext& context_;
  absl::flat_hash_map<Location, std::vector<Promise<Result<Buffer>>>> leaf_waiters_;
  TaskSet leaf_loads_;
};

}  // namespace twinblk::stripe
