// The parts of CachedVolume that update and remove entries.

#include <algorithm>
#include <array>
#include <iterator>
#include <utility>

#include "base/block_ranges.h"
#include "base/probe.h"
#include "host/read_cache/cached_volume.h"

namespace twinblk {
namespace {

// An update prefetches for the extent that is this far ahead.
constexpr std::size_t kPrefetchDistance = 2;
// A copy increments a reference count that is usually not in the processor's cache.
constexpr std::size_t kExtentCopiesPerSlice = 64;
constexpr std::uint64_t kRemovalStepsPerPermit = 16;
// While this many blocks wait for the device, writes evict the blocks that they would update.
constexpr std::uint64_t kMaxPendingUpdateCount = 48 * kMiB / kBlockSize;

Future<> remove_tenant(CacheState& cache, TenantId tenant_id, BlockRange volume_range) {
  cache.index.set_weight(tenant_id, 0);
  co_await remove_tenant_blocks(cache, tenant_id, volume_range);
  cache.index.remove_tenant(tenant_id);
  cache.tenant_keys.erase(tenant_id);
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
  // A volume that arrived by a migration has not adopted its earlier entry, so it can have several.
  for (auto entry = cache_.kept_tenants.begin(); entry != cache_.kept_tenants.end();) {
    if (entry->second.stamp.object_id != stamp.object_id ||
        entry->second.stamp.partition_index != stamp.partition_index) {
      ++entry;
      continue;
    }
    const auto [kept_id, kept] = *entry;
    entry = cache_.kept_tenants.erase(entry);
    if (kept.stamp.version != stamp.version || kept.stamp.sequence > stamp.sequence ||
        kept.volume_range.count > volume_range_.count) {
      COUNT_PROBE("cache.kept_blocks_outdated");
      start_tenant_removal(cache_, kept_id, kept.volume_range);
      continue;
    }
    COUNT_PROBE("cache.kept_blocks_adopted");
    if (tenant_id_) {
      start_tenant_removal(cache_, *tenant_id_, volume_range_);
    }
    tenant_id_ = kept_id;
    cache_.index.set_weight(kept_id, 1);
    cache_.index.record_activity(kept_id, cache_.loop.get_time());
  }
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
  for (std::size_t index = 0; index < extents.size(); ++index) {
    Extent& extent = extents[index];
    if (index + kPrefetchDistance < extents.size()) {
      prefetch_update(extents[index + kPrefetchDistance]);
    }
    const BlockRange range{extent.range.first, extent.is_zero() ? 0 : extent.range.count};
    for (std::uint64_t first = range.first; first < range.get_end();) {
      const BlockRange step =
          range.intersect({first / kLineBlockCount * kLineBlockCount, kLineBlockCount});
      if (cache_.limiter.is_exhausted(step.count)) {
        co_await cache_.limiter.refill_budget();
      }
      update_blocks(extent, step);
      cache_.limiter.charge_cost(kLineLookupCost + kRunQueueCost + step.count * kBlockStoreCost);
      first = step.get_end();
    }
    // Freeing the buffers of a whole round at once would be one long step.
    extent.data = {};
  }
}

void CachedVolume::prefetch_update(const Extent& extent) const {
  if (!extent.is_zero()) {
    cache_.index.prefetch_sets(*tenant_id_, {extent.range.first, 1}, /*may_insert=*/true);
    extent.data.bytes.prefetch_reference_count();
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

void CachedVolume::update_blocks(const Extent& extent, BlockRange range) {
  if (cache_.store.get_pending_count() >= kMaxPendingUpdateCount) {
    COUNT_PROBE("cache.update_replaced_by_eviction");
    cache_.index.remove_blocks(*tenant_id_, range);
    return;
  }
  const LineSlots slots =
      cache_.index.write_blocks(*tenant_id_, range, encode_checksums(extent, range), can_fill());
  cache_.store.write_slots(std::span(slots).first(range.count), extent.data.bytes,
                           range.first - extent.range.first);
}

}  // namespace twinblk
