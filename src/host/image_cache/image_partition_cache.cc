#include "host/image_cache/image_partition_cache.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "backend/api/extents.h"
#include "backend/api/read_only_volume.h"
#include "base/block_ranges.h"
#include "base/paid_io.h"
#include "base/probe.h"

namespace twinblk {
namespace {

// About 12 bytes each. At the limit they are forgotten, and learned again from later reads.
constexpr std::size_t kMaxHoleCount = 65536;
// A clone does not wait for the read of another whose backlog exceeds both of these.
constexpr double kMinSlowBacklogSeconds = 0.1;
constexpr double kSlowBacklogFactor = 4;  // Times its own.

}  // namespace

// Sees what the read cache fetches, read-ahead included.
class ImagePartitionCache::ObservedBackend final : public ReadOnlyVolume {
 public:
  ObservedBackend(ImagePartitionCache& cache, std::unique_ptr<BackendVolume> backend)
      : cache_(cache), backend_(std::move(backend)) {}

  Future<Result<std::vector<Extent>>> read(BlockRange range) override {
    cache_.backend_read_bytes_ += range.get_size_bytes();
    Result<std::vector<Extent>> extents =
        co_await backend_->read_for_payer(range, cache_.current_payer_);
    CO_RETURN_IF_ERROR(extents);
    for (const Extent& extent : *extents) {
      if (extent.is_zero()) {
        cache_.record_hole(extent.range);
      }
    }
    co_return std::move(extents);
  }
  Future<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) override {
    return backend_->find_allocated_ranges(range);
  }
  void set_rate(const VolumeRate& /*rate*/) override {}

 private:
  ImagePartitionCache& cache_;
  std::unique_ptr<BackendVolume> backend_;
};

ImagePartitionCache::ImagePartitionCache(ReadCache& read_cache,
                                         std::unique_ptr<BackendVolume> partition,
                                         std::uint64_t size_bytes, const CacheStamp& stamp)
    : stamp_(stamp),
      partition_(*partition),
      view_(read_cache.wrap_volume(std::make_unique<ObservedBackend>(*this, std::move(partition)),
                                   size_bytes, statistics_)) {
  view_->mark_shared();
  view_->adopt_kept_blocks(stamp);
}

std::vector<BlockRange> ImagePartitionCache::find_holes(BlockRange range) const {
  std::vector<BlockRange> holes;
  for (auto hole = holes_.lower_bound(narrow_to_32_bits(range.first));
       hole != holes_.end() && hole->second.first_block < range.get_end(); ++hole) {
    holes.push_back({hole->second.first_block, hole->first - hole->second.first_block + 1ULL});
  }
  return holes;
}

void ImagePartitionCache::record_hole(BlockRange range) {
  if (holes_.size() >= kMaxHoleCount) {
    holes_.clear();
  }
  const std::uint64_t first = range.first - std::min<std::uint64_t>(range.first, 1);
  std::vector<BlockRange> adjacent = find_holes({first, range.get_end() + 1 - first});
  adjacent.push_back(range);
  assign_range(holes_, merge_ranges(std::move(adjacent)).front(), Hole{});
}

bool ImagePartitionCache::overlaps_slower_read(BlockRange range, double backlog_seconds) const {
  for (auto read = active_reads_.lower_bound(
           range.first - std::min<std::uint64_t>(range.first, kMaxReadBlockCount));
       read != active_reads_.end() && read->first < range.get_end(); ++read) {
    if (read->second.range.overlaps(range) &&
        backlogs_.at(read->second.volume_id).seconds >
            std::max(kMinSlowBacklogSeconds, kSlowBacklogFactor * backlog_seconds)) {
      return true;
    }
  }
  return false;
}

Future<Result<PartitionRead>> ImagePartitionCache::read_blocks(BlockRange range, ReadPayer payer) {
  const double seconds = static_cast<double>(count_paid_ios(range.get_size_bytes())) /
                         static_cast<double>(std::max<std::uint64_t>(payer.paid_iops, 1));
  Backlog& backlog = backlogs_[payer.volume_id];
  backlog.seconds += seconds;
  ++backlog.read_count;
  const auto entry = active_reads_.emplace(range.first, ActiveRead{range, payer.volume_id});
  const absl::Cleanup end_read = [&] {
    active_reads_.erase(entry);
    backlog.seconds -= seconds;
    if (--backlog.read_count == 0) {
      backlogs_.erase(payer.volume_id);
    }
  };
  const std::vector<BlockRange> holes = clip_ranges(find_holes(range), range);
  std::vector<Extent> extents;
  extents.reserve(holes.size());
  for (const BlockRange& hole : holes) {
    extents.push_back({hole});
  }
  // The cache starts its backend reads before it returns, and none for blocks that are in flight.
  const std::uint64_t initial_bytes = backend_read_bytes_;
  const std::uint64_t initial_miss_bytes = statistics_.miss_bytes;
  current_payer_ = payer;
  ExtentReads reads;
  for (const BlockRange& part : subtract_ranges({range}, holes)) {
    reads.push_back(view_->read(part));
  }
  std::uint64_t miss_bytes = std::min(backend_read_bytes_ - initial_bytes, range.get_size_bytes());
  const bool is_shared = statistics_.miss_bytes - initial_miss_bytes > miss_bytes;
  if (is_shared && overlaps_slower_read(range, backlog.seconds)) {
    COUNT_PROBE("image.slower_read_bypassed");
    extents.clear();
    reads.clear();
    reads.push_back(partition_.read_for_payer(range, payer));
    miss_bytes = range.get_size_bytes();
  }
  auto collection = collect_extents(std::move(reads), std::move(extents));
  Result<std::vector<Extent>> result = co_await collection;
  CO_RETURN_IF_ERROR(result);
  co_return PartitionRead{*std::move(result), miss_bytes};
}

}  // namespace twinblk
