#include "host/read_cache/cached_volume.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <utility>

#include "backend/api/extents.h"
#include "base/probe.h"

namespace twinblk {
namespace {

// For the hits of a read that is not small.
constexpr std::uint64_t kCopiedBlocksPerSlice = 8;
constexpr std::uint64_t kVerifiedBlocksPerSlice = 16;
// A read looks up this many blocks between two yields.
constexpr std::uint64_t kLookupStepBlockCount = 256;

// A longer read goes to the backend directly, since it would mostly be zeroes or a scan.
constexpr std::uint64_t kMaxCachedReadBlockCount = 32 * kMiB / kBlockSize;
constexpr std::uint64_t kMaxResidentRunBlockCount = 64;
// A shorter run of hits between two misses is fetched with them, which saves a backend request.
constexpr std::uint64_t kMinSeparatingHitCount = 8;

// Fills are skipped while this many blocks wait for the CPU or the device.
constexpr std::uint64_t kMaxPendingFillCount = 16 * kMiB / kBlockSize;

constexpr std::uint32_t kMaxConcurrentReadAheadCount = 8;

using Locations = absl::InlinedVector<BlockLocation, kLineBlockCount>;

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

// A run is not divided, so that it remains one device read.
void append_deferred_hits(std::vector<BlockRange>& ranges, BlockRange run) {
  if (!ranges.empty() && ranges.back().get_end() == run.first &&
      ranges.back().count + run.count <= kCopiedBlocksPerSlice) {
    ranges.back().count += run.count;
  } else {
    ranges.push_back(run);
  }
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

Future<CachedVolume::ReadResult> CachedVolume::read(BlockRange range) {
  if (!is_enabled() || range.count == 0 || range.count > kMaxCachedReadBlockCount ||
      range.get_end() > volume_range_.count) {
    statistics_.miss_bytes += range.get_size_bytes();
    return backend_->read(range);
  }
  cache_.index.prefetch_sets(*tenant_id_, range.intersect({range.first, kLookupStepBlockCount}),
                             /*may_insert=*/false);
  const TimePoint time = cache_.loop.get_time();
  cache_.index.record_activity(*tenant_id_, time);
  const AccessPattern pattern =
      access_tracker_.record_read(range, time, cache_.index.get_slot_count());
  Future<ReadResult> result;
  if (range.count <= kMaxSmallBlockCount) {
    ReadParts parts;
    start_parts(range, pattern, parts);
    result = parts.size() == 1 ? std::move(parts.front()) : join_parts(std::move(parts));
  } else {
    result = read_in_slices(range, pattern);
  }
  if (pattern.read_ahead.overlaps(volume_range_) &&
      read_ahead_count_ < kMaxConcurrentReadAheadCount && can_fill()) {
    tasks_.add_task(read_ahead(pattern.read_ahead.intersect(volume_range_)));
  }
  return result;
}

Future<CachedVolume::ReadResult> CachedVolume::join_parts(ReadParts parts) {
  std::vector<Extent> extents;
  extents.reserve(parts.size());
  for (Future<ReadResult>& part : parts) {
    ReadResult result = co_await part;
    CO_RETURN_IF_ERROR(result);
    std::ranges::move(*result, std::back_inserter(extents));
  }
  const auto get_first = [](const Extent& extent) { return extent.range.first; };
  if (!std::ranges::is_sorted(extents, {}, get_first)) {
    sort_extents(extents);
  }
  co_return std::move(extents);
}

Future<CachedVolume::ReadResult> CachedVolume::read_in_slices(BlockRange range,
                                                              AccessPattern pattern) {
  ReadParts parts;
  std::vector<BlockRange> hits;
  for (std::uint64_t first = range.first; first < range.get_end(); first += kLookupStepBlockCount) {
    if (first > range.first) {
      // The later steps of a long read are sequential even if the read is the first of its stream.
      pattern.is_sequential = true;
      co_await cache_.loop.yield_to_small_requests();
    }
    start_parts(range.intersect({first, kLookupStepBlockCount}), pattern, parts, &hits);
  }
  // A slot may be reused between two slices, so each slice looks up its blocks again.
  pattern.first_counted_block = range.get_end();
  for (const BlockRange& hit : hits) {
    co_await cache_.loop.yield_to_small_requests();
    start_parts(hit, pattern, parts);
  }
  Future<ReadResult> result =
      parts.size() == 1 ? std::move(parts.front()) : join_parts(std::move(parts));
  co_return co_await result;
}

void CachedVolume::start_parts(BlockRange range, AccessPattern pattern, ReadParts& parts,
                               std::vector<BlockRange>* deferred_hits) {
  Locations locations(range.count);
  if (is_enabled()) {
    cache_.index.find_blocks(*tenant_id_, range, pattern.first_counted_block, locations,
                             pattern.step_end);
  }
  discard_separating_hits(locations);
  const FillCause cause = pattern.get_fill_cause();
  for (std::uint64_t offset = 0; offset < range.count;) {
    const auto remaining = std::span(locations).subspan(offset);
    const BlockRange run{range.first + offset, get_run_length(remaining)};
    if (!remaining.front().is_resident()) {
      statistics_.miss_bytes += run.get_size_bytes();
      access_tracker_.record_miss();
      start_fetches(run, cause, parts);
    } else if (deferred_hits != nullptr) {
      append_deferred_hits(*deferred_hits, run);
    } else {
      parts.push_back(read_resident_run(run, remaining.first(run.count), cause));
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

Future<CachedVolume::ReadResult> CachedVolume::read_resident_run(
    BlockRange range, std::span<const BlockLocation> locations, FillCause cause) {
  Future<Result<Buffer>> read = cache_.store.read_slots({locations.front().slot, range.count});
  Extent extent{.range = range};
  extent.data.checksums.resize(range.count);
  std::ranges::transform(locations, extent.data.checksums.begin(), &BlockLocation::checksum);
  if (!read.is_ready() || !read.get_value().is_ok() || range.count > kVerifiedBlocksPerSlice) {
    return wait_for_resident_run(std::move(extent), std::move(read), cause);
  }
  extent.data.bytes = std::move(*read.get_value());
  KeyIds key_ids;
  if (!verify_blocks(extent, range.count, key_ids)) {
    return refetch_resident_run(range, ErrorCode::kCorruption, cause);
  }
  return Future<ReadResult>::make_ready(complete_hit(std::move(extent), key_ids));
}

Future<CachedVolume::ReadResult> CachedVolume::wait_for_resident_run(Extent extent,
                                                                     Future<Result<Buffer>> read,
                                                                     FillCause cause) {
  Result<Buffer> bytes = co_await read;
  ErrorCode code = bytes.get_status().get_code();
  if (bytes.is_ok()) {
    extent.data.bytes = std::move(*bytes);
    const BlockRange offsets{0, extent.range.count};
    KeyIds key_ids;
    bool is_valid = true;
    for (std::uint64_t first = 0; is_valid && first < offsets.count;
         first += kVerifiedBlocksPerSlice) {
      if (offsets.count > kCopiedBlocksPerSlice) {
        co_await cache_.loop.yield_to_small_requests();
      }
      is_valid =
          verify_blocks(extent, offsets.intersect({first, kVerifiedBlocksPerSlice}).count, key_ids);
    }
    if (is_valid) {
      co_return complete_hit(std::move(extent), key_ids);
    }
    code = ErrorCode::kCorruption;
  }
  co_return co_await refetch_resident_run(extent.range, code, cause);
}

bool CachedVolume::verify_blocks(Extent& extent, std::uint64_t block_count, KeyIds& key_ids) {
  const TenantKeys& keys = cache_.tenant_keys[*tenant_id_];
  for (std::uint64_t offset = key_ids.size(), end = offset + block_count; offset < end; ++offset) {
    const std::optional<std::uint32_t> key_id =
        keys.find_key_id(extent.range.first + offset,
                         extent.data.bytes.get_bytes().subspan(offset * kBlockSize, kBlockSize),
                         extent.data.checksums[offset]);
    if (!key_id) {
      return false;
    }
    extent.data.checksums[offset] ^= *key_id;
    key_ids.push_back(*key_id);
  }
  return true;
}

CachedVolume::ReadResult CachedVolume::complete_hit(Extent extent, const KeyIds& key_ids) {
  statistics_.hit_bytes += extent.range.get_size_bytes();
  std::vector<Extent> extents;
  const BlockRange range = extent.range;
  extent.data.key_id = key_ids.front();
  for (std::uint64_t offset = 1; offset < range.count; ++offset) {
    if (key_ids[offset] != extent.data.key_id) {
      extents.push_back(slice_extent(extent, {range.first, offset}));
      extent = slice_extent(extent, {range.first + offset, range.count - offset});
      extent.data.key_id = key_ids[offset];
    }
  }
  extents.push_back(std::move(extent));
  return extents;
}

Future<CachedVolume::ReadResult> CachedVolume::refetch_resident_run(BlockRange range,
                                                                    ErrorCode code,
                                                                    FillCause cause) {
  if (code != ErrorCode::kConflict && code != ErrorCode::kTimeout) {
    COUNT_PROBE("cache.unreadable_block_evicted");
    cache_.index.remove_blocks(*tenant_id_, range);
  }
  statistics_.miss_bytes += range.get_size_bytes();
  ReadParts parts;
  start_fetches(range, cause, parts);
  return join_parts(std::move(parts));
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
  if (fetch.result->is_ok() && can_fill()) {
    tasks_.add_task(fill_blocks(fetch.shared_from_this()));
  }
}

// A fill may insert data that an unfinished write is replacing. That write updates the entry later.
Future<> CachedVolume::fill_blocks(std::shared_ptr<Fetch> fetch) {
  const std::uint64_t block_count = fetch->range.count;
  cache_.waiting_fill_block_count += block_count;
  const absl::Cleanup release_count = [this, block_count] {
    cache_.waiting_fill_block_count -= block_count;
  };
  const Semaphore::Permit permit = co_await cache_.limiter.acquire_permit();
  for (const Extent& extent : **fetch->result) {
    for (std::uint64_t first = extent.range.first;
         first < extent.range.get_end() && !extent.is_zero();) {
      const BlockRange step =
          extent.range.intersect({first / kLineBlockCount * kLineBlockCount, kLineBlockCount});
      if (cache_.limiter.is_exhausted(step.count)) {
        co_await cache_.limiter.refill_budget();
      }
      if (!fetch->is_current) {
        COUNT_PROBE("cache.raced_fill_discarded");  // I19.
        co_return;
      }
      insert_blocks(*fetch, extent, step);
      first = step.get_end();
    }
  }
}

std::array<std::uint32_t, kLineBlockCount> CachedVolume::encode_checksums(const Extent& extent,
                                                                          BlockRange range) {
  TenantKeys& keys = cache_.tenant_keys[*tenant_id_];
  std::array<std::uint32_t, kLineBlockCount> checksums{};
  for (std::uint64_t block = range.first; block < range.get_end(); ++block) {
    checksums[block - range.first] = keys.encode_checksum(
        block, extent.data.checksums[block - extent.range.first], extent.data.key_id);
  }
  return checksums;
}

void CachedVolume::insert_blocks(const Fetch& fetch, const Extent& extent, BlockRange range) {
  cache_.index.prefetch_sets(*tenant_id_, range, /*may_insert=*/true);
  LineSlots slots{};
  const auto checksums = encode_checksums(extent, range);
  for (std::uint64_t block = range.first; block < range.get_end(); ++block) {
    const bool was_requested = fetch.cause == FillCause::kReadAhead && block < fetch.requested_end;
    slots[block - range.first] =
        cache_.index.insert_block(*tenant_id_, block, checksums[block - range.first],
                                  was_requested ? FillCause::kSequentialRead : fetch.cause);
  }
  cache_.store.write_slots(std::span(slots).first(range.count), extent.data.bytes,
                           range.first - extent.range.first);
  cache_.limiter.charge_cost(2 * kLineLookupCost + kRunQueueCost + range.count * kBlockStoreCost);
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

Future<Result<std::vector<BlockRange>>> CachedVolume::find_allocated_ranges(BlockRange range) {
  return backend_->find_allocated_ranges(range);
}

void CachedVolume::set_rate(const VolumeRate& rate) {
  if (tenant_id_) {
    cache_.index.set_weight(*tenant_id_, std::max<std::uint64_t>(rate.paid_iops, 1), is_shared_);
  }
  backend_->set_rate(rate);
}

}  // namespace twinblk
