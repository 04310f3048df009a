#include "cache/cached_volume.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/probe.h"

namespace twinblk {
namespace {

using std::chrono::nanoseconds;

// A read looks up this many blocks between two yields.
constexpr std::uint64_t kLookupStepBlockCount = 256;
// The steps of background work, and their costs as cache_cpu_benchmark measures them.
constexpr std::uint64_t kUpdateStepBlockCount = 4;
constexpr std::uint64_t kRemovalStepsPerPermit = 16;
constexpr nanoseconds kLineLookupCost{1000};
constexpr nanoseconds kBlockLookupCost{200};
constexpr nanoseconds kBlockCopyCost{1000};
constexpr nanoseconds kSetSweepCost{3000};

// A longer read goes to the backend directly, since it would mostly be zeroes or a scan.
constexpr std::uint64_t kMaxCachedReadBlockCount = 32 * kMiB / kBlockSize;
constexpr std::uint64_t kMaxResidentRunBlockCount = 64;
// A shorter run of hits between two misses is fetched with them, which saves a backend request.
constexpr std::uint64_t kMinSeparatingHitCount = 8;

// Limits on the blocks that wait for the device. Above the first, fills are skipped. Above the
// second, writes evict the blocks that they would update.
constexpr std::uint64_t kMaxPendingFillCount = 16 * kMiB / kBlockSize;
constexpr std::uint64_t kMaxPendingUpdateCount = 48 * kMiB / kBlockSize;

constexpr std::uint32_t kMaxConcurrentReadAheadCount = 8;

using Locations = absl::InlinedVector<BlockLocation, kLineBlockCount>;

// Searches the sets of the range's lines, or every set once if that is less work.
Future<> remove_range(CacheState& cache, TenantId tenant_id, BlockRange range) {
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

Future<> remove_tenant(CacheState& cache, TenantId tenant_id, BlockRange volume_range) {
  cache.index.set_weight(tenant_id, 0);
  co_await remove_range(cache, tenant_id, volume_range);
  cache.index.remove_tenant(tenant_id);
}

void discard_separating_hits(std::span<BlockLocation> locations) {
  std::optional<std::size_t> previous_miss;
  for (std::size_t offset = 0; offset < locations.size(); ++offset) {
    if (locations[offset].is_resident()) {
      continue;
    }
    if (previous_miss && offset - *previous_miss <= kMinSeparatingHitCount) {
      std::ranges::fill(locations.subspan(*previous_miss, offset - *previous_miss),
                        BlockLocation{});
    }
    previous_miss = offset;
  }
}

// Returns the length of the prefix that is all misses, or all hits in consecutive slots.
std::uint64_t get_run_length(std::span<const BlockLocation> locations) {
  const BlockLocation& first = locations.front();
  std::uint64_t length = 1;
  while (length < locations.size() &&
         (first.is_resident()
              ? locations[length].slot == first.slot + length && length < kMaxResidentRunBlockCount
              : !locations[length].is_resident())) {
    ++length;
  }
  return length;
}

std::vector<Extent> slice_extents(const std::vector<Extent>& extents, BlockRange range) {
  std::vector<Extent> slices;
  for (const Extent& extent : extents) {
    if (extent.range.overlaps(range)) {
      Extent& slice = slices.emplace_back(Extent{.range = extent.range.intersect(range)});
      if (!extent.is_zero()) {
        slice.data =
            extent.data.get_slice(slice.range.first - extent.range.first, slice.range.count);
      }
    }
  }
  return slices;
}

std::span<const std::byte> get_block_bytes(const Extent& extent, std::uint64_t block) {
  return extent.data.bytes.get_bytes().subspan((block - extent.range.first) * kBlockSize,
                                               kBlockSize);
}

}  // namespace

CachedVolume::Fetch::Fetch(CachedVolume& owner, BlockRange fetch_range, FillCause fill_cause)
    : volume(owner), range(fetch_range), cause(fill_cause) {
  volume.current_fetches_.emplace(range.get_end(), this);
}

CachedVolume::Fetch::~Fetch() {
  if (is_current) {
    volume.current_fetches_.erase(range.get_end());
  }
}

CachedVolume::CachedVolume(CacheState& cache, std::unique_ptr<BackendVolume> backend,
                           std::uint64_t volume_size_bytes, ReadStatistics& statistics)
    : cache_(cache),
      backend_(std::move(backend)),
      volume_range_{
          0, divide_rounding_up(std::min(volume_size_bytes, kMaxVolumeSizeBytes), kBlockSize)},
      statistics_(statistics),
      tenant_id_(cache.index.add_tenant()) {
  if (tenant_id_) {
    cache_.index.set_weight(*tenant_id_, 1);
  }
}

CachedVolume::~CachedVolume() {
  tasks_.cancel_all();
  if (tenant_id_) {
    cache_.tenant_removals.add_task(remove_tenant(cache_, *tenant_id_, volume_range_));
  }
}

Future<CachedVolume::ReadResult> CachedVolume::read(BlockRange range) {
  if (!is_enabled() || range.count == 0 || range.count > kMaxCachedReadBlockCount ||
      range.get_end() > volume_range_.count) {
    statistics_.miss_bytes += range.get_size_bytes();
    return backend_->read(range);
  }
  const TimePoint time = cache_.loop.get_time();
  cache_.index.record_activity(*tenant_id_, time);
  const AccessPattern pattern =
      access_tracker_.record_read(range, time, cache_.index.get_slot_count());
  Future<ReadResult> result;
  if (range.count <= kLookupStepBlockCount) {
    ReadParts parts;
    start_parts(range, pattern, parts);
    result = parts.size() == 1 ? std::move(parts.front()) : join_parts(std::move(parts));
  } else {
    result = read_in_steps(range, pattern);
  }
  if (pattern.read_ahead.overlaps(volume_range_) &&
      read_ahead_count_ < kMaxConcurrentReadAheadCount && can_fill()) {
    tasks_.add_task(read_ahead(pattern.read_ahead.intersect(volume_range_)));
  }
  return result;
}

Future<CachedVolume::ReadResult> CachedVolume::join_parts(ReadParts parts) {
  std::vector<Extent> extents;
  for (Future<ReadResult>& part : parts) {
    ReadResult result = co_await part;
    CO_RETURN_IF_ERROR(result);
    std::ranges::move(*result, std::back_inserter(extents));
  }
  co_return extents;
}

Future<CachedVolume::ReadResult> CachedVolume::read_in_steps(BlockRange range,
                                                             AccessPattern pattern) {
  ReadParts parts;
  for (std::uint64_t first = range.first; first < range.get_end(); first += kLookupStepBlockCount) {
    // The later steps of a long read are sequential even if the read is the first of its stream.
    pattern.is_sequential |= first > range.first;
    start_parts(range.intersect({first, kLookupStepBlockCount}), pattern, parts);
    co_await cache_.loop.yield();
  }
  Future<ReadResult> result = join_parts(std::move(parts));
  co_return co_await result;
}

void CachedVolume::start_parts(BlockRange range, AccessPattern pattern, ReadParts& parts) {
  Locations locations(range.count);
  if (is_enabled()) {
    cache_.index.find_blocks(*tenant_id_, range, pattern.first_counted_block, locations);
  }
  discard_separating_hits(locations);
  const FillCause cause =
      pattern.is_sequential ? FillCause::kSequentialRead : FillCause::kRandomRead;
  for (std::uint64_t offset = 0; offset < range.count;) {
    const auto remaining = std::span(locations).subspan(offset);
    const BlockRange run{range.first + offset, get_run_length(remaining)};
    if (remaining.front().is_resident()) {
      BlockChecksums checksums(run.count);
      std::ranges::transform(remaining.first(run.count), checksums.begin(),
                             &BlockLocation::checksum);
      parts.push_back(read_resident_run(run, remaining.front().slot, std::move(checksums), cause));
    } else {
      statistics_.miss_bytes += run.get_size_bytes();
      access_tracker_.record_miss();
      start_fetches(run, cause, parts);
    }
    offset += run.count;
  }
}

void CachedVolume::start_fetches(BlockRange range, FillCause cause, ReadParts& parts) {
  for (std::uint64_t first = range.first; first < range.get_end();) {
    const auto next = current_fetches_.upper_bound(first);
    const std::uint64_t end = next == current_fetches_.end()
                                  ? range.get_end()
                                  : std::min(range.get_end(), next->second->range.first);
    std::shared_ptr<Fetch> fetch;
    if (end <= first) {
      fetch = next->second->shared_from_this();
    } else {
      fetch = std::make_shared<Fetch>(*this, BlockRange{first, end - first}, cause);
      fetch->task = run_fetch(*fetch);
    }
    const BlockRange part = range.intersect(fetch->range);
    if (cause != FillCause::kReadAhead) {
      fetch->requested_end = std::max(fetch->requested_end, part.get_end());
    }
    parts.push_back(wait_for_fetch(std::move(fetch), part));
    first = part.get_end();
  }
}

Future<CachedVolume::ReadResult> CachedVolume::read_resident_run(BlockRange range,
                                                                 std::uint64_t first_slot,
                                                                 BlockChecksums checksums,
                                                                 FillCause cause) {
  const BlockRange slots{first_slot, range.count};
  Result<Buffer> bytes = co_await cache_.store.read_slots(slots);
  if (bytes.is_ok()) {
    std::vector<Extent> extents(1);
    extents.front() = {range, {std::move(*bytes), std::move(checksums)}};
    if (extents.front().data.verify_checksums().is_ok()) {
      statistics_.hit_bytes += range.get_size_bytes();
      co_return extents;
    }
  }
  if (bytes.get_status().get_code() != ErrorCode::kConflict) {
    COUNT_PROBE("cache.unreadable_block_evicted");
    cache_.index.remove_blocks(*tenant_id_, range);
  }
  statistics_.miss_bytes += range.get_size_bytes();
  ReadParts parts;
  start_fetches(range, cause, parts);
  Future<ReadResult> result = join_parts(std::move(parts));
  co_return co_await result;
}

Future<CachedVolume::ReadResult> CachedVolume::wait_for_fetch(std::shared_ptr<Fetch> fetch,
                                                              BlockRange range) {
  while (!fetch->result) {
    co_await fetch->completed.wait();
  }
  if (fetch->result->is_ok()) {
    co_return slice_extents(**fetch->result, range);
  }
  if (fetch->range == range) {
    co_return fetch->result->get_status();
  }
  // The unreadable block may be outside `range`.
  COUNT_PROBE("cache.shared_read_failed");
  co_return co_await backend_->read(range);
}

Future<> CachedVolume::run_fetch(Fetch& fetch) {
  ReadResult result = co_await backend_->read(fetch.range);
  fetch.result.emplace(std::move(result));
  fetch.completed.notify_all();
  if (fetch.result->is_ok()) {
    tasks_.add_task(fill_blocks(fetch.shared_from_this()));
  }
}

// A fill may insert data that an unfinished write is replacing. That write updates the entry later.
Future<> CachedVolume::fill_blocks(std::shared_ptr<Fetch> fetch) {
  const std::uint64_t block_count = can_fill() ? fetch->range.count : 0;
  cache_.waiting_fill_block_count += block_count;
  const absl::Cleanup release_count = [this, block_count] {
    cache_.waiting_fill_block_count -= block_count;
  };
  // Readers reply first. This also keeps `fetch` alive until run_fetch() has returned.
  co_await cache_.loop.yield();
  if (block_count == 0) {
    co_return;
  }
  const Semaphore::Permit permit = co_await cache_.limiter.acquire_permit();
  for (const Extent& extent : **fetch->result) {
    for (std::uint64_t offset = 0; offset < extent.data.checksums.size(); ++offset) {
      if (cache_.limiter.is_exhausted()) {
        co_await cache_.limiter.refill_budget();
      }
      if (!fetch->is_current) {
        COUNT_PROBE("cache.raced_fill_discarded");  // I19.
        cache_.store.submit_writes();
        co_return;
      }
      const std::uint64_t block = extent.range.first + offset;
      const bool was_requested =
          fetch->cause == FillCause::kReadAhead && block < fetch->requested_end;
      const std::uint64_t slot =
          cache_.index.insert_block(*tenant_id_, block, extent.data.checksums[offset],
                                    was_requested ? FillCause::kSequentialRead : fetch->cause);
      if (slot != kNoSlot) {
        cache_.store.write_slot(slot, get_block_bytes(extent, block));
      }
      cache_.limiter.charge_cost(kBlockCopyCost + kBlockLookupCost);
      if ((block + 1) % kLineBlockCount == 0 || block + 1 == extent.range.get_end()) {
        cache_.store.submit_writes();
        cache_.limiter.charge_cost(2 * kLineLookupCost);
      }
    }
  }
}

bool CachedVolume::can_fill() const {
  return is_enabled() &&
         cache_.store.get_pending_count() + cache_.waiting_fill_block_count < kMaxPendingFillCount;
}

Future<> CachedVolume::read_ahead(BlockRange range) {
  Locations locations(range.count);
  cache_.index.find_blocks(*tenant_id_, range, range.get_end(), locations);
  const auto resident_count = static_cast<std::uint64_t>(
      std::ranges::find(locations, kNoSlot, &BlockLocation::slot) - locations.begin());
  ReadParts parts;
  start_fetches({range.first + resident_count, range.count - resident_count}, FillCause::kReadAhead,
                parts);
  ++read_ahead_count_;
  for (Future<ReadResult>& part : parts) {
    co_await wait_for_any(part);
  }
  --read_ahead_count_;
}

Future<Status> CachedVolume::write(std::vector<Extent> extents) {
  Future<Status> backend_write = backend_->write(extents);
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
      co_await remove_range(cache_, *tenant_id_, extent.range.intersect(volume_range_));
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
  Locations locations(range.count);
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

Future<Result<std::vector<BlockRange>>> CachedVolume::find_allocated_ranges(BlockRange range) {
  return backend_->find_allocated_ranges(range);
}

void CachedVolume::set_rate(const VolumeRate& rate) {
  if (tenant_id_) {
    cache_.index.set_weight(*tenant_id_, std::max<std::uint64_t>(rate.paid_iops, 1));
  }
  backend_->set_rate(rate);
}

}  // namespace twinblk
