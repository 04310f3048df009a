#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "backend/api/backend.h"
#include "base/interval_map.h"
#include "host/read_cache/read_cache.h"

namespace twinblk {

struct PartitionRead {
  std::vector<Extent> extents;   // In the partition's addresses.
  std::uint64_t miss_bytes = 0;  // What the backend was asked for because of this read.
};

// The cached blocks and the known holes of one partition of an image. The read cache stores no
// holes, and would fetch them again for each clone, together with the data between them.
class ImagePartitionCache {
 public:
  static constexpr std::uint32_t kMaxReadBlockCount = 256;

  // It adopts the blocks that were kept with `stamp`.
  ImagePartitionCache(ReadCache& read_cache, std::unique_ptr<BackendVolume> partition,
                      std::uint64_t size_bytes, const CacheStamp& stamp);
  ImagePartitionCache(const ImagePartitionCache&) = delete;
  ImagePartitionCache& operator=(const ImagePartitionCache&) = delete;

  Future<Result<PartitionRead>> read_blocks(BlockRange range, ReadPayer payer);
  void set_rate(const VolumeRate& rate) { view_->set_rate(rate); }
  // See CacheView::keep_blocks().
  void keep_blocks() { view_->keep_blocks(stamp_, {}); }

 private:
  class ObservedBackend;
  // A clone's reads in progress, and how long they take at its paid rate.
  struct Backlog {
    std::uint64_t read_count = 0;
    double seconds = 0;
  };
  struct ActiveRead {
    BlockRange range;
    VolumeId volume_id;
  };
  struct Hole {
    std::uint32_t first_block = 0;
  };

  bool overlaps_slower_read(BlockRange range, double backlog_seconds) const;
  void record_hole(BlockRange range);
  std::vector<BlockRange> find_holes(BlockRange range) const;

  CacheStamp stamp_;
  BackendVolume& partition_;  // Owned by view_.
  ReadPayer current_payer_;   // Of the backend reads that view_ starts.
  std::map<VolumeId, Backlog> backlogs_;
  std::multimap<std::uint64_t, ActiveRead> active_reads_;  // By first block.
  ReadStatistics statistics_;
  std::uint64_t backend_read_bytes_ = 0;
  IntervalMap<Hole> holes_;
  std::unique_ptr<CacheView> view_;
};

}  // namespace twinblk
