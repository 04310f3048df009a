#pragma once

#include <cstdint>
#include <deque>
#include <memory>

#include "base/task_set.h"
#include "host/volume/volume_metadata.h"

namespace twinblk {

// Reads blocks of a migrating clone's image into this host's ImageCache, at the clone's rate. The
// source sends only their numbers, since another clone may have cached them here already. An image
// never changes, so nothing needs a stamp.
class ImagePrefetcher {
 public:
  ImagePrefetcher(ShardContext& context, const VolumeMetadata& metadata);

  // Ignores a block that is outside the image or exceeds the queue's capacity.
  void add_block(std::uint64_t block);

 private:
  Future<> read_queued_blocks();

  std::uint64_t block_count_;
  ReadStatistics statistics_;  // Not the guest's.
  std::unique_ptr<BackendVolume> image_;
  std::deque<std::uint64_t> queue_;
  int reader_count_ = 0;
  TaskSet readers_;
};

}  // namespace twinblk
