#include "backend/chunk/image/image_copier.h"

#include <algorithm>
#include <utility>

#include "backend/chunk/image/image_layout.h"
#include "base/block_ranges.h"
#include "base/paid_io.h"
#include "base/probe.h"

namespace twinblk {
namespace {

using Interval = boost::icl::interval_set<std::uint64_t>::interval_type;

// A write of the source can wait for one background batch, so the size follows this duration.
constexpr Duration kBatchDuration = std::chrono::milliseconds(50);
constexpr std::uint64_t kBatchesPerSecond = std::chrono::seconds(1) / kBatchDuration;
// A longer batch is limited by bandwidth, and could outlast the timeout of check_progress().
constexpr Duration kMaxBatchDuration = std::chrono::seconds(2);
constexpr std::uint64_t kMinBatchBlockCount = 256 * kKiB / kBlockSize;
constexpr std::uint64_t kMaxBatchBlockCount = 8 * kMiB / kBlockSize;
constexpr std::size_t kMaxBatchRangeCount = 256;
// A longer range to preserve is a discard, and may be mostly holes.
constexpr std::uint64_t kMaxUnqueriedBlockCount = kMaxBatchBlockCount;
constexpr std::uint64_t kMaxQueryBlockCount = kGiB / kBlockSize;
// Beyond this many scattered ranges, preserving whole aligned units keeps the set from growing.
constexpr std::size_t kMaxExactRangeCount = 1 << 20;
constexpr std::uint64_t kCoarseUnitBlockCount = kMiB / kBlockSize;

Interval make_interval(BlockRange range) {
  return Interval::right_open(range.first, range.get_end());
}

BlockRange align_outward(BlockRange range, std::uint64_t unit_block_count) {
  const std::uint64_t first = range.first / unit_block_count * unit_block_count;
  return {first, divide_rounding_up(range.get_end() - first, unit_block_count) * unit_block_count};
}

}  // namespace

ImageCopier::ImageCopier(EventLoop& loop, BackendVolume& source,
                         std::unique_ptr<BackendVolume> image, std::uint64_t block_count)
    : loop_(loop),
      source_(source),
      image_(std::move(image)),
      image_range_{0, block_count},
      progress_time_(loop.get_time()) {}

ImageCopier::~ImageCopier() {
  for (Request& request : requests_) {
    request.completion.set_value();
  }
}

std::vector<BlockRange> ImageCopier::remove_copied_blocks(
    const std::vector<BlockRange>& ranges) const {
  std::vector<BlockRange> copied;
  for (const BlockRange& range : ranges) {
    const auto [begin, end] = copied_blocks_.equal_range(make_interval(range));
    for (auto interval = begin; interval != end; ++interval) {
      copied.push_back(
          range.intersect({boost::icl::first(*interval), boost::icl::length(*interval)}));
    }
  }
  return subtract_ranges(clip_ranges(ranges, image_range_), copied);
}

void ImageCopier::mark_copied(BlockRange range) { copied_blocks_.add(make_interval(range)); }

Future<> ImageCopier::preserve_ranges(std::vector<BlockRange> ranges) {
  if (copied_blocks_.iterative_size() > kMaxExactRangeCount) {
    for (BlockRange& range : ranges) {
      range = align_outward(range, kCoarseUnitBlockCount);
    }
  }
  ranges = remove_copied_blocks(merge_ranges(std::move(ranges)));
  if (ranges.empty()) {
    return Future<>::make_ready();
  }
  COUNT_PROBE("image.blocks_preserved");
  request_added_.notify_all();
  return requests_.emplace_back(Request{std::move(ranges)}).completion.get_future();
}

// A copy that is stuck holds storage space and delays destage, so it must end before writes do.
Status ImageCopier::check_progress() const {
  constexpr std::chrono::seconds kStallTimeout{15};
  if (loop_.get_time() - progress_time_ <= kStallTimeout) {
    return {};
  }
  COUNT_PROBE("image.build_stalled");
  return make_error(ErrorCode::kRefused,
                    "the copy made no progress for timeout_s={}; check `twinblk status` for "
                    "full or failed nodes, then repeat the command",
                    kStallTimeout.count());
}

Future<Status> ImageCopier::copy_blocks(std::uint64_t paid_iops) {
  // A smaller batch that is slow waits for the backend's latency, which its size does not change.
  const std::uint64_t paid_block_count =
      paid_iops / kBatchesPerSecond * (kPaidIoBytes / kBlockSize);
  std::uint64_t batch_block_count = kMinBatchBlockCount;
  for (std::uint64_t first = 0; first < image_range_.count; first += kStripeRegionBlockCount) {
    const BlockRange region = image_range_.intersect({first, kStripeRegionBlockCount});
    // On a saturated backend, the listing can take many seconds.
    Future<Result<std::deque<BlockRange>>> listing = list_allocated_ranges(region);
    while (!listing.is_ready()) {
      Future<> request = requests_.empty() ? request_added_.wait() : Future<>::make_ready();
      co_await wait_for_any(listing, request);
      const Status status = co_await serve_requests();
      CO_RETURN_IF_ERROR(status);
    }
    Result<std::deque<BlockRange>> ranges = listing.take_value();
    CO_RETURN_IF_ERROR(ranges);
    do {
      Status status = co_await serve_requests();
      CO_RETURN_IF_ERROR(status);
      const TimePoint start_time = loop_.get_time();
      status = co_await copy_batch(*ranges, batch_block_count);
      CO_RETURN_IF_ERROR(status);
      const Duration duration = loop_.get_time() - start_time;
      const bool is_fast = duration < kBatchDuration;
      const std::uint64_t floor_block_count = duration < kMaxBatchDuration ? paid_block_count : 0;
      const std::uint64_t max_block_count =
          is_fast ? kMaxBatchBlockCount : std::max(batch_block_count / 2, floor_block_count);
      batch_block_count = std::clamp(std::min(batch_block_count * 5 / 4, max_block_count),
                                     kMinBatchBlockCount, kMaxBatchBlockCount);
    } while (!ranges->empty());
    mark_copied(region);
  }
  const Status status = co_await serve_requests();
  CO_RETURN_IF_ERROR(status);
  co_return co_await write_;
}

Future<Status> ImageCopier::serve_requests() {
  for (std::size_t count = requests_.size(); count > 0; --count) {
    const std::vector<BlockRange> requested = remove_copied_blocks(requests_.front().ranges);
    std::deque<BlockRange> ranges;
    for (const BlockRange& range : requested) {
      if (range.count <= kMaxUnqueriedBlockCount) {
        ranges.push_back(range);
        continue;
      }
      const Result<std::deque<BlockRange>> allocated = co_await list_allocated_ranges(range);
      CO_RETURN_IF_ERROR(allocated);
      ranges.insert(ranges.end(), allocated->begin(), allocated->end());
    }
    while (!ranges.empty()) {
      const Status status = co_await copy_batch(ranges, kMaxBatchBlockCount);
      CO_RETURN_IF_ERROR(status);
    }
    for (const BlockRange& range : requested) {
      mark_copied(range);
    }
    requests_.front().completion.set_value();
    requests_.pop_front();
  }
  co_return Status();
}

Future<Result<std::deque<BlockRange>>> ImageCopier::list_allocated_ranges(BlockRange range) {
  std::deque<BlockRange> ranges;
  // One paced query of a long range could outlast the timeout of check_progress().
  for (std::uint64_t first = range.first; first < range.get_end(); first += kMaxQueryBlockCount) {
    const BlockRange part = range.intersect({first, kMaxQueryBlockCount});
    const Result<std::vector<BlockRange>> allocated = co_await source_.find_allocated_ranges(part);
    CO_RETURN_IF_ERROR(allocated);
    progress_time_ = loop_.get_time();
    ranges.insert(ranges.end(), allocated->begin(), allocated->end());
  }
  co_return ranges;
}

Future<Status> ImageCopier::copy_batch(std::deque<BlockRange>& ranges,
                                       std::uint64_t max_block_count) {
  std::vector<BlockRange> batch;
  while (!ranges.empty() && max_block_count > 0 && batch.size() < kMaxBatchRangeCount) {
    BlockRange& next = ranges.front();
    const std::uint64_t count = std::min(next.count, max_block_count);
    batch.push_back({next.first, count});
    max_block_count -= count;
    next = {next.first + count, next.count - count};
    if (next.count == 0) {
      ranges.pop_front();
    }
  }
  std::vector<Future<Result<std::vector<Extent>>>> reads;
  for (const BlockRange& range : remove_copied_blocks(batch)) {
    reads.push_back(source_.read(range));
  }
  std::vector<Extent> extents;
  for (Future<Result<std::vector<Extent>>>& read : reads) {
    Result<std::vector<Extent>> result = co_await read;
    CO_RETURN_IF_ERROR(result);
    progress_time_ = loop_.get_time();
    for (Extent& extent : *result) {
      data_bytes_ += extent.data.bytes.get_size();
      if (!extent.is_zero()) {
        extents.push_back(std::move(extent));
      }
    }
  }
  for (const BlockRange& range : batch) {
    mark_copied(range);
  }
  if (!extents.empty()) {
    const Status status = co_await write_;
    CO_RETURN_IF_ERROR(status);
    progress_time_ = loop_.get_time();
    write_ = image_->write(std::move(extents));
  }
  co_return Status();
}

Future<std::unique_ptr<BackendVolume>> open_new_image(Backend& backend, VolumeId image_id,
                                                      std::string stripe_exponents) {
  std::unique_ptr<BackendVolume> object = co_await backend.open_volume(image_id, Epoch{1});
  co_return create_striped_view(std::move(object), std::move(stripe_exponents));
}

}  // namespace twinblk
