#include "host/destage/hole_cache.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "base/block_ranges.h"

namespace twinblk {
namespace {

// A fetch costs up to one backend operation per chunk. It is wasted if the region has few holes, or
// so many that they will be evicted.
constexpr std::uint64_t kMinMeanHoleBlockCount = 16;
constexpr std::uint32_t kSkipCountAfterWastedFetch = 256;
constexpr std::size_t kRemovalsPerSlice = 32;
// The backend reports a chunk as allocated if its replicas do not answer, which takes longer.
constexpr Duration kMapLifetime = std::chrono::seconds(1);

bool ends_with_zeroes(const Result<std::vector<Extent>>& extents) {
  return extents.is_ok() && !extents->empty() && extents->back().is_zero();
}

}  // namespace

bool HoleCache::is_hole(BlockRange range) const {
  const auto hole = holes_.lower_bound(narrow_to_32_bits(range.first));
  return hole != holes_.end() && hole->second.first_block <= range.first &&
         range.get_end() - 1 <= hole->first;
}

Future<Result<std::vector<Extent>>> HoleCache::read(BlockRange range) {
  if (!is_hole(range)) {
    Future<Result<std::vector<Extent>>> read = backend_->read(range);
    return read.is_ready() && !ends_with_zeroes(read.get_value())
               ? std::move(read)
               : inspect_read(range, std::move(read));
  }
  hit_bytes_ += range.get_size_bytes();
  return Future<Result<std::vector<Extent>>>::make_ready(std::vector{Extent{.range = range}});
}

Future<Result<std::vector<Extent>>> HoleCache::inspect_read(
    BlockRange range, Future<Result<std::vector<Extent>>> read) {
  Result<std::vector<Extent>> extents = co_await read;
  if (ends_with_zeroes(extents) && !fetch_.is_pending() && !is_hole({range.get_end() - 1, 1})) {
    if (skip_count_ > 0) {
      --skip_count_;
    } else {
      fetch_ = fetch_holes(range.get_end() - 1);
    }
  }
  co_return std::move(extents);
}

Future<> HoleCache::fetch_holes(std::uint64_t block) {
  const BlockRange region{block / kRegionBlockCount * kRegionBlockCount, kRegionBlockCount};
  assign_range(unchanged_ranges_, region, Hole{});
  const auto allocated = co_await backend_->find_allocated_ranges(region);
  RangeMap holes = std::exchange(unchanged_ranges_, {});
  if (!allocated.is_ok()) {
    co_return;
  }
  std::uint64_t hole_block_count = region.count;
  for (const BlockRange& range : *allocated) {
    remove_range(holes, range);
    hole_block_count -= range.count;
  }
  remove_range(holes_, region);
  holes_.insert(holes.begin(), holes.end());
  evict_small_holes();
  if (!is_hole({block, 1}) || hole_block_count < kMinMeanHoleBlockCount * holes.size()) {
    skip_count_ = kSkipCountAfterWastedFetch;
  }
}

Future<Result<std::vector<BlockRange>>> HoleCache::find_allocated_ranges(BlockRange range) {
  const BlockRange previous = std::exchange(last_query_, range);
  if (loop_.get_time() < last_map_expiry_ && last_map_.range.first <= range.first &&
      range.get_end() <= last_map_.range.get_end()) {
    co_return clip_ranges(last_map_.allocated, range);
  }
  const bool is_sequential = previous.first <= range.first && range.first <= previous.get_end();
  if (range.count > kRegionBlockCount || !is_sequential || is_loading_map_) {
    co_return co_await backend_->find_allocated_ranges(range);
  }
  is_loading_map_ = true;
  const absl::Cleanup end_load = [this] { is_loading_map_ = false; };
  const BlockRange extended{
      range.first, std::min(kRegionBlockCount, kMaxVolumeSizeBytes / kBlockSize - range.first)};
  const TimePoint request_time = loop_.get_time();
  const std::uint64_t initial_write_count = write_count_;
  const auto allocated = co_await backend_->find_allocated_ranges(extended);
  CO_RETURN_IF_ERROR(allocated);
  if (write_count_ == initial_write_count) {
    last_map_ = {extended, *allocated};
    last_map_expiry_ = request_time + kMapLifetime;
  }
  co_return clip_ranges(*allocated, range);
}

// Until the write completes, its blocks may read with their old contents.
Future<Status> HoleCache::write(std::vector<Extent> extents) {
  std::vector<BlockRange> data_ranges;
  data_ranges.reserve(extents.size());
  for (const Extent& extent : extents) {
    if (!extent.is_zero() || extent.is_lost) {
      data_ranges.push_back(extent.range);
    }
  }
  const Status status = co_await backend_->write(std::move(extents));
  ++write_count_;
  last_map_ = {};
  for (std::size_t index = 0;
       index < data_ranges.size() && !(holes_.empty() && unchanged_ranges_.empty()); ++index) {
    if (index % kRemovalsPerSlice == kRemovalsPerSlice - 1) {
      co_await loop_.yield_to_requests();
    }
    remove_range(holes_, data_ranges[index]);
    remove_range(unchanged_ranges_, data_ranges[index]);
  }
  evict_small_holes();
  co_return status;
}

void HoleCache::evict_small_holes() {
  if (holes_.size() <= kMaxHoleCount) {
    return;
  }
  std::vector<std::pair<std::uint32_t, Hole>> holes(holes_.begin(), holes_.end());
  const auto middle = holes.begin() + kMaxHoleCount / 2;
  std::ranges::nth_element(holes, middle, std::greater(), [](const auto& hole) {
    return std::pair(hole.first - hole.second.first_block, hole.first);
  });
  std::ranges::sort(holes.begin(), middle, {}, [](const auto& hole) { return hole.first; });
  holes_ = RangeMap(holes.begin(), middle);
}

}  // namespace twinblk
