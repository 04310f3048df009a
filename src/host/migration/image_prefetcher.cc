#include "host/migration/image_prefetcher.h"

#include <tuple>

#include "base/probe.h"

namespace twinblk {
namespace {

constexpr std::size_t kMaxQueuedBlockCount = 1 << 16;
constexpr int kMaxReaderCount = 16;

}  // namespace

ImagePrefetcher::ImagePrefetcher(ShardContext& context, const VolumeMetadata& metadata)
    : block_count_(metadata.get_record().parent().block_count()),
      image_(context.image_cache.create_view(metadata.get_record().parent(), metadata.get_id(),
                                             statistics_)) {
  image_->set_rate(metadata.get_rate());
}

void ImagePrefetcher::add_block(std::uint64_t block) {
  if (block >= block_count_ || queue_.size() >= kMaxQueuedBlockCount) {
    return;
  }
  queue_.push_back(block);
  if (reader_count_ < kMaxReaderCount) {
    readers_.add_task(read_queued_blocks());
  }
}

Future<> ImagePrefetcher::read_queued_blocks() {
  ++reader_count_;
  while (!queue_.empty()) {
    const BlockRange range{queue_.front(), 1};
    queue_.pop_front();
    std::ignore = co_await image_->read(range);
    COUNT_PROBE("migration.image_block_prefetched");
  }
  --reader_count_;
}

}  // namespace twinblk
