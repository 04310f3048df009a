#pragma once

#include <memory>

#include "host/volume/dirty_index.h"
#include "host/volume/shard_context.h"
#include "host/write/commit_queue.h"

namespace twinblk {

class CloneVolume;

// Builds what lies between one lease's dirty data and the storage nodes, and refers to its parts:
//
//   HoleCache -> [CloneVolume ->] CacheView -> the volume's own blocks and its legacy layer
//                      `-> the host's ImageCache -> the parent snapshot and its chain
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

  CacheView& get_cache() { return *cache_; }

  // States that the root has no parent. Call it before the parent's reference can be removed.
  void drop_parent();

  // Keeps the cached blocks that stay current until another fragment is opened (I20): those that
  // none of this one's records, committed or not, has yet to change on the backend.
  void keep_cached_blocks(const proto::VolumeRecord& record, const DirtyIndex& index,
                          const CommitQueue& commit_queue);

 private:
  CloneVolume* clone_ = nullptr;  // Null without a parent.
  // The record may list the parent for longer than the root.
  bool is_parent_dropped_ = false;
  CacheView* cache_ = nullptr;
};

}  // namespace twinblk
