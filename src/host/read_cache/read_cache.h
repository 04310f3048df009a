#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "backend/api/backend.h"
#include "host/read_cache/hot_set.h"
#include "io/device/device.h"
#include "io/loop/event_loop.h"

namespace twinblk {

struct ReadStatistics {
  std::uint64_t hit_bytes = 0;
  std::uint64_t miss_bytes = 0;
};

// Names the backend contents that blocks had when they were kept for the next process.
struct CacheStamp {
  std::uint64_t object_id = 0;  // Of a volume or an image.
  std::uint32_t partition_index = 0;
  std::uint64_t version = 0;  // It differs once another process may have written the object.
  Sequence sequence{};        // The end of the volume's log.
};

// A backend volume seen through the cache.
class CacheView : public BackendVolume {
 public:
  // Call before the first read. Takes over the blocks that were kept with the same stamp, or with a
  // lower sequence, and drops those of the same object and partition otherwise (I20).
  virtual void adopt_kept_blocks(const CacheStamp& stamp) = 0;
  // Leaves the blocks outside `stale_ranges` to ReadCache::save_index(). The view must be destroyed
  // before the caller suspends.
  virtual void keep_blocks(const CacheStamp& stamp, std::vector<BlockRange> stale_ranges) = 0;

  // States that the view's rate is that of other views, so it does not reduce their reservations.
  virtual void mark_shared() = 0;

  // Makes later reads ask the backend instead of sharing one of its earlier answers.
  virtual void invalidate_all_fetches() = 0;

  virtual HotSet get_hot_set() = 0;
  // A view that was created without a backend offers only its hot set until this call. The caller
  // ensures that those blocks are current or shadowed by dirty data (I20).
  virtual void set_backend(std::unique_ptr<BackendVolume> backend) = 0;
};

// One shard's cache of clean data, at the end of the shard's device. Used by one thread. It is a
// write-through cache of the backend and knows nothing about dirty data. A device error or a
// checksum mismatch is a miss, never a failed request.
class ReadCache {
 public:
  virtual ~ReadCache() = default;

  // Returns a view of `backend` whose reads use the cache and whose writes keep it coherent. The
  // view starts empty and its destruction drops its data, so nothing cached under one lease is used
  // under another. The ReadCache and `statistics` outlive the view, and the view outlives the
  // Futures that it returned.
  virtual std::unique_ptr<CacheView> wrap_volume(std::unique_ptr<BackendVolume> backend,
                                                 std::uint64_t volume_size_bytes,
                                                 ReadStatistics& statistics) = 0;

  // Restricts the cache to the device space from `offset` on, evicting as needed. Completes when no
  // cache write below `offset` is in flight. At most one call may be outstanding.
  virtual Future<> set_start_offset(std::uint64_t offset) = 0;

  virtual std::uint64_t get_index_size_bytes() const = 0;

  // These access the cache's device through `device`, which has no timeouts. `format_id` identifies
  // it and is unknown to guests. Saving requires that no view is left, and ends the use of the
  // cache. Loading precedes every other call, and erases what was saved; after an error the cache
  // has some of the blocks or none.
  virtual Future<Status> save_index(Device& device, std::uint64_t format_id) = 0;
  virtual Future<Status> load_index(Device& device, std::uint64_t format_id) = 0;
};

// The cache has no space until set_start_offset() is called, with at least `min_start_offset`.
std::unique_ptr<ReadCache> create_read_cache(EventLoop& loop, Device& device,
                                             std::uint64_t min_start_offset);

}  // namespace twinblk
