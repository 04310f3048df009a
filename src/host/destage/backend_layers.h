#pragma once

#include <memory>

#include "host/destage/gated_volume.h"
#include "host/volume/dirty_index.h"
#include "host/volume/shard_context.h"
#include "host/write/commit_queue.h"

namespace twinblk {

// Builds what lies between one lease's dirty data and the storage nodes, and refers to its parts:
//
//   GatedVolume -> HoleCache -> [CloneVolume ->] CacheView -> backend object
//                                     `-> the host's ImageCache
class BackendLayers {
 public:
  // Call once, before the lease opens a fragment. `last_sequence` ends the recovered log. `cache`
  // is the view that a migration has filled, or null. The other methods require that the result
  // still exists.
  std::unique_ptr<BackendVolume> wrap_backend(ShardContext& context,
                                              const proto::VolumeRecord& record,
                                              Sequence last_sequence,
                                              std::unique_ptr<BackendVolume> backend,
                                              std::unique_ptr<CacheView> cache,
                                              ReadStatistics& statistics);

  GatedVolume& get_gate() { return *gate_; }
  CacheView& get_cache() { return *cache_; }

  // Keeps the cached blocks that stay current until another fragment is opened (I20): those that
  // none of this one's records, committed or not, has yet to change on the backend.
  void keep_cached_blocks(const proto::VolumeRecord& record, const DirtyIndex& index,
                          const CommitQueue& commit_queue);

 private:
  GatedVolume* gate_ = nullptr;
  CacheView* cache_ = nullptr;
};

}  // namespace twinblk
