// The parts of CachedVolume that update and remove entries.

#include <algorithm>
#include <array>
#include <iterator>
#include <utility>

#include "base/block_ranges.h"
#include "base/probe.h"
#include "cache/cached_volume.h"

namespace twinblk {
namespace {

constexpr std::uint64_t kUpdateStepBlockCount = 4;
// A copy increments a reference count that is usually not in the processor's cache.
constexpr std::size_t kExtentCopiesPerSlice = 64;
constexpr std::uint64_t kRemovalStepsPerPermit = 16;
// While this many blocks wait for the device, writes evict the blocks that they would update.
constexpr std::uint64_t kMaxPendingUpdateCount = 48 * kMiB / kBlockSize;

Future<> remove_tenant(CacheState& cache, TenantId tenant_id, BlockRange volume_range) {
  cache.index.set_weight(tenant_id, 0);
  co_await remove_tenant_blocks(cache, tenant_id, volume_range);
  cache.index.remove_tenant(tenant_id);
}

}  // namespace

// Searches the sets of the range's lines, or every set once if that is less work.
Future<> remove_tenant_blocks(CacheState& cache, TenantId tenant_id, BlockRange range) {
  CacheIndex& index = cache.index;
  const std::uint64_t line_count = divide_rounding_up(range.count, kLineBlockCount);
  const std::uint64_t step_count = std::min(line_count, index.get_set_count());
  Semaphore::Permit permit;
  for (std::uint64_t step = 0; step < step_count && index.get_entry_count(tenant_id) > 0; ++step) {
    if (step % kRemovalStepsPerPermit == 0) {
      permit = {};
      Future<Semaphore::Permit> request = cache.limiter.acquire_permit();
      permit = co_await request;
    }
    if (cache.limiter.is_exhausted()) {
      co_await cache.limiter.refill_budget();
    }
    if (step_count == line_count) {
      index.remove_blocks(tenant_id,
                          range.intersect({range.first + step * kLineBlockCount, kLineBlockCount}));
      cache.limiter.charge_cost(kLineLookupCost);
    } else {
      index.remove_blocks_in_set(tenant_id, range, step);
      cache.limiter.charge_cost(kSetSweepCost);
    }
  }
}

void start_tenant_removal(CacheState& cache, TenantId tenant_id, BlockRange volume_range) {
  cache.tenant_removals.add_task(remove_tenant(cache, tenant_id, volume_range));
}

CachedVolume::~CachedVolume() {
  tasks_.cancel_all();
  if (tenant_id_ && !cache_.kept_tenants.contains(*tenant_id_)) {
    start_tenant_removal(cache_, *tenant_id_, volume_range_);
  }
}

void CachedVolume::adopt_kept_blocks(const CacheStamp& stamp) {
  const auto entry = std::ranges::find_if(cache_.kept_tenants, [&](const auto& candidate) {
    const CacheStamp& kept = candidate.second.stamp;
    return kept.object_id == stamp.object_id && kept.partition_index == stamp.partition_index;
  });
  if (entry == cache_.kept_tenants.end()) {
    return;
  }
  const auto [kept_id, kept] = *entry;
  cache_.kept_tenants.erase(entry);
  if (kept.stamp.version != stamp.version || kept.stamp.sequence > stamp.sequence ||
      kept.volume_range.count > volume_range_.count) {
    COUNT_PROBE("cache.kept_blocks_outdated");
    start_tenant_removal(cache_, kept_id, kept.volume_range);
    return;
  }
  COUNT_PROBE("cache.kept_blocks_adopted");
  if (tenant_id_) {
    start_tenant_removal(cache_, *tenant_id_, volume_range_);
  }
  tenant_id_ = kept_id;
  cache_.index.set_weight(kept_id, 1);
}

void CachedVolume::keep_blocks(const CacheStamp& stamp, std::vector<BlockRange> stale_ranges) {
  if (tenant_id_) {
    cache_.kept_tenants[*tenant_id_] = {
        stamp, volume_range_, clip_ranges(merge_ranges(std::move(stale_ranges)), volume_range_)};
  }
}

Future<Status> CachedVolume::write(std::vector<Extent> extents) {
  // The volume may have grown. All data beyond its former size passes through here.
  if (!extents.empty()) {
    volume_range_.count = std::max(volume_range_.count, extents.back().range.get_end());
  }
  std::vector<Extent> copies;
  copies.reserve(extents.size());
  for (const Extent& extent : extents) {
    copies.push_back(extent);
    if (copies.size() % kExtentCopiesPerSlice == 0) {
      co_await cache_.loop.yield_to_requests();
    }
  }
  Future<Status> backend_write = backend_->write(std::move(copies));
  Status status = co_await backend_write;
  if (!status.is_ok() || !tenant_id_) {
    co_return status;
  }
  // Every later fetch returns the new contents, so the entries can be updated in several steps.
  invalidate_fetches(extents);
  if (cache_.index.get_entry_count(*tenant_id_) == 0 &&
      !cache_.index.can_admit_writes(*tenant_id_)) {
    co_return status;
  }
  for (const Extent& extent : extents) {
    if (extent.is_zero() && extent.range.overlaps(volume_range_)) {
      co_await remove_tenant_blocks(cache_, *tenant_id_, extent.range.intersect(volume_range_));
    }
  }
  Future<> update = apply_data_extents(std::move(extents));
  co_await update;
  co_return status;
}

Future<> CachedVolume::apply_data_extents(std::vector<Extent> extents) {
  const Semaphore::Permit permit = co_await cache_.limiter.acquire_permit();
  for (Extent& extent : extents) {
    const std::uint64_t end = std::min(extent.range.get_end(), volume_range_.count);
    for (std::uint64_t first = extent.range.first; first < end && !extent.is_zero();) {
      if (cache_.limiter.is_exhausted()) {
        co_await cache_.limiter.refill_budget();
      }
      const std::uint64_t step_end =
          std::min(end, (first / kUpdateStepBlockCount + 1) * kUpdateStepBlockCount);
      const std::uint32_t copy_count = update_blocks(extent, {first, step_end - first});
      cache_.limiter.charge_cost(copy_count * kBlockCopyCost +
                                 (step_end - first) * kBlockLookupCost);
      first = step_end;
      if (first % kLineBlockCount == 0 || first == end) {
        cache_.store.submit_writes();
        cache_.limiter.charge_cost(kLineLookupCost);
      }
    }
    // Freeing the buffers of a whole round at once would be one long step.
    extent.data = {};
  }
}

void CachedVolume::invalidate_fetches(const std::vector<Extent>& extents) {
  for (auto entry = current_fetches_.begin(); entry != current_fetches_.end();) {
    Fetch& fetch = *entry->second;
    const auto extent = std::ranges::partition_point(extents, [&](const Extent& candidate) {
      return candidate.range.get_end() <= fetch.range.first;
    });
    fetch.is_current = extent == extents.end() || extent->range.first >= fetch.range.get_end();
    entry = fetch.is_current ? std::next(entry) : current_fetches_.erase(entry);
  }
}

std::uint32_t CachedVolume::update_blocks(const Extent& extent, BlockRange range) {
  if (cache_.store.get_pending_count() >= kMaxPendingUpdateCount) {
    COUNT_PROBE("cache.update_replaced_by_eviction");
    cache_.index.remove_blocks(*tenant_id_, range);
    return 0;
  }
  std::array<BlockLocation, kUpdateStepBlockCount> locations;
  cache_.index.update_checksums(
      *tenant_id_, range,
      std::span(extent.data.checksums).subspan(range.first - extent.range.first), locations);
  std::uint32_t copy_count = 0;
  const auto copy_block = [&](std::uint64_t block, std::uint64_t slot) {
    if (slot != kNoSlot) {
      cache_.store.write_slot(slot, get_block_bytes(extent, block));
      ++copy_count;
    }
  };
  for (std::uint64_t block = range.first; block < range.get_end(); ++block) {
    copy_block(block, locations[block - range.first].slot);
  }
  // Admission comes last, because it can evict a block of `range` and reuse its slot.
  const bool should_admit = can_fill() && cache_.index.can_admit_writes(*tenant_id_);
  for (std::uint64_t block = range.first; should_admit && block < range.get_end(); ++block) {
    if (!locations[block - range.first].is_resident()) {
      const std::uint32_t checksum = extent.data.checksums[block - extent.range.first];
      copy_block(block, cache_.index.insert_block(*tenant_id_, block, checksum, FillCause::kWrite));
    }
  }
  return copy_count;
}

}  // namespace twinblk
