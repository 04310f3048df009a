#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "backend/api/backend.h"
#include "base/synchronization.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// Copies each data block of `source` once into an empty image. A writer of the source calls
// preserve_ranges() first, so the image has the contents from before any such write.
class ImageCopier {
 public:
  // `source` outlives the copier, which outlives its Futures from copy_blocks().
  ImageCopier(EventLoop& loop, BackendVolume& source, std::unique_ptr<BackendVolume> image,
              std::uint64_t block_count);
  ImageCopier(const ImageCopier&) = delete;
  ImageCopier& operator=(const ImageCopier&) = delete;
  ~ImageCopier();

  // Call it once, with the source's rate. Completes when the image is durable.
  Future<Status> copy_blocks(std::uint64_t paid_iops);
  // Completes when the copier will no longer read `ranges`, or is destroyed.
  Future<> preserve_ranges(std::vector<BlockRange> ranges);

  std::uint64_t get_data_bytes() const { return data_bytes_; }
  // Fails with kRefused if neither the source nor the image has answered for too long.
  Status check_progress() const;

 private:
  struct Request {
    std::vector<BlockRange> ranges;
    Promise<void> completion;
  };

  std::vector<BlockRange> remove_copied_blocks(const std::vector<BlockRange>& ranges) const;
  void mark_copied(BlockRange range);
  Future<Status> serve_requests();
  Future<Result<std::deque<BlockRange>>> list_allocated_ranges(BlockRange range);
  // Copies a prefix of `ranges` and removes it.
  Future<Status> copy_batch(std::deque<BlockRange>& ranges, std::uint64_t max_block_count);

  EventLoop& loop_;
  BackendVolume& source_;
  std::unique_ptr<BackendVolume> image_;
  BlockRange image_range_;
  boost::icl::interval_set<std::uint64_t> copied_blocks_;
  std::deque<Request> requests_;  // Bounded by the source's outstanding writes.
  Condition request_added_;
  std::uint64_t data_bytes_ = 0;
  TimePoint progress_time_;
  Future<Status> write_ = Future<Status>::make_ready();  // It overlaps the next batch's reads.
};

// Opens the empty object of a new image for writing. Each image id is opened once.
Future<std::unique_ptr<BackendVolume>> open_new_image(Backend& backend, VolumeId image_id,
                                                      std::string stripe_exponents);

}  // namespace twinblk
