#include "host/destage/backend_layers.h"

#include <utility>
#include <vector>

#include "backend/layers/clone_volume.h"
#include "host/destage/hole_cache.h"

namespace twinblk {
namespace {

CacheStamp make_stamp(const proto::VolumeRecord& record, Sequence last_sequence) {
  return {
      .object_id = record.id(), .version = record.last_fragment_epoch(), .sequence = last_sequence};
}

}  // namespace

std::unique_ptr<BackendVolume> BackendLayers::wrap_backend(ShardContext& context,
                                                           const proto::VolumeRecord& record,
                                                           Sequence last_sequence,
                                                           std::unique_ptr<BackendVolume> backend,
                                                           std::unique_ptr<CacheView> cache,
                                                           ReadStatistics& statistics) {
  if (!cache) {
    cache = context.read_cache.wrap_volume(nullptr, record.size_bytes(), statistics);
    // A holder without the attachment serves no read, and would only discard the blocks.
    if (record.attachment().host() == context.identity.host()) {
      cache->adopt_kept_blocks(make_stamp(record, last_sequence));
    }
  }
  cache->set_backend(std::move(backend));
  cache_ = cache.get();
  backend = std::move(cache);
  if (record.has_parent() && !is_parent_dropped_) {
    auto clone = std::make_unique<CloneVolume>(
        std::move(backend),
        context.image_cache.create_view(record.parent(), VolumeId{record.id()}, statistics),
        record.parent().block_count() * kBlockSize, &context.loop);
    clone_ = clone.get();
    backend = std::move(clone);
  }
  return std::make_unique<HoleCache>(context.loop, std::move(backend), statistics.hit_bytes);
}

void BackendLayers::drop_parent() {
  is_parent_dropped_ = true;
  if (CloneVolume* clone = std::exchange(clone_, nullptr)) {
    // Their answers may report blocks as unwritten that flattening has stored since.
    cache_->invalidate_all_fetches();
    clone->drop_image();
  }
}

void BackendLayers::keep_cached_blocks(const proto::VolumeRecord& record, const DirtyIndex& index,
                                       const CommitQueue& commit_queue) {
  std::vector<BlockRange> stale_ranges;
  for (const DirtyExtent& extent : index.find_extents({0, kMaxVolumeSizeBytes / kBlockSize})) {
    stale_ranges.push_back(extent.range);
  }
  for (const CommitQueue::Entry& entry : commit_queue.get_entries()) {
    stale_ranges.push_back(entry.header.range);
  }
  cache_->keep_blocks(make_stamp(record, index.get_committed_sequence()), std::move(stale_ranges));
}

}  // namespace twinblk
