#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "host/mirror/log_reader.h"
#include "host/volume/dirty_index.h"
#include "host/volume/hidden_blocks.h"
#include "host/volume/shard_context.h"
#include "host/volume/volume_keys.h"

namespace twinblk {

// The committed contents of a volume (I3): its dirty records over its backend data. It does not
// check the lease. A read fails with kUnavailable if it should be repeated, because its record was
// trimmed meanwhile or no copy answered; dirty blocks are never read from the backend (I10).
class VolumeContents {
 public:
  VolumeContents(ShardContext& context, LogReader& log_reader, DirtyIndex index,
                 const proto::VolumeRecord& record, std::unique_ptr<BackendVolume> backend,
                 ReadStatistics& statistics, VolumeKeys& keys);
  VolumeContents(const VolumeContents&) = delete;
  VolumeContents& operator=(const VolumeContents&) = delete;
  ~VolumeContents();

  const DirtyIndex& get_index() const { return index_; }
  BackendVolume& get_backend() { return *backend_; }
  // read_blocks() and find_allocated_ranges() wait for these.
  HiddenBlocks& get_hidden_blocks() { return hidden_blocks_; }

  // These change the index as DirtyIndex describes.
  void add_record(const RecordHeader& header, BlockData data);
  void mark_next_destaged();
  // Takes the index and the recent data, and frees them as background work. Destroy this object
  // right after the call; the Future does not refer to it.
  Future<> free_in_slices();
  void trim_records(Sequence sequence) { index_.trim_records(sequence); }

  // Only this returns plaintext.
  Future<Result<BufferList>> read_blocks(BlockRange range);
  // True if reading from the committed record `sequence` needs no copy of the log.
  bool is_in_memory(Sequence sequence) const;
  // Prepares the processor's cache for reading or freeing the data of `sequence`, if it has any.
  void prefetch_record(Sequence sequence) const;
  // `extent` was just returned by the index. The first requires is_in_memory().
  Extent get_recent_extent(const DirtyExtent& extent) const;
  Future<Result<Extent>> read_dirty_extent(const DirtyExtent& extent);
  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range);

 private:
  Future<Result<BufferList>> read_when_visible(BlockRange range);
  Future<Result<BufferList>> read_parts(BlockRange range, DirtyExtents dirty_extents);
  Future<Result<Extent>> read_from_log(DirtyExtent extent);
  void evict_oldest_recent_data();

  ShardContext& context_;
  LogReader& log_reader_;
  DirtyIndex index_;
  HiddenBlocks hidden_blocks_;
  std::unique_ptr<BackendVolume> backend_;
  ReadStatistics& statistics_;
  VolumeKeys& keys_;
  std::deque<BlockData> recent_data_;  // Of the newest records, through the committed sequence.
};

}  // namespace twinblk
