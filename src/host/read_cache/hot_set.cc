#include "host/read_cache/hot_set.h"

#include <algorithm>
#include <array>

#include "host/read_cache/cache_state.h"

namespace twinblk {
namespace {

constexpr std::array kExportOrder{CacheSet::Queue::kMain, CacheSet::Queue::kProbation,
                                  CacheSet::Queue::kStream};
// The import waits while this many blocks wait for the device, which leaves room for fills.
constexpr std::uint64_t kMaxPendingBlockCount = 4 * kMiB / kBlockSize;
constexpr Duration kDevicePollInterval = std::chrono::milliseconds(1);
// Longer ranges are removed in slices.
constexpr std::uint64_t kMaxImmediateRemovalCount = std::uint64_t{4} * kLineBlockCount;

}  // namespace

bool HotSet::is_enabled() const { return tenant_id_ && !cache_.store.is_failed(); }

Future<std::vector<HotBlock>> HotSet::list_blocks(Cursor& cursor, std::size_t min_count) {
  std::vector<HotBlock> blocks;
  const std::uint64_t set_count = cache_.index.get_set_count();
  while (blocks.size() < min_count) {
    if (!is_enabled() || cache_.index.get_entry_count(*tenant_id_) == 0 ||
        cursor.step >= kExportOrder.size() * set_count) {
      cursor.is_finished = true;
      break;
    }
    const Semaphore::Permit permit = co_await cache_.limiter.acquire_permit();
    if (cache_.limiter.is_exhausted()) {
      co_await cache_.limiter.refill_budget();
    }
    const CacheSet::Queue queue = kExportOrder.at(cursor.step / set_count);
    const std::uint64_t set_index = cursor.step % set_count;
    for (const std::uint64_t block :
         cache_.index.list_blocks_in_set(*tenant_id_, set_index, queue)) {
      blocks.push_back({block, queue == CacheSet::Queue::kMain});
    }
    cursor.step += cache_.index.find_used_set(*tenant_id_, set_index + 1, queue) - set_index;
    cache_.limiter.charge_cost(kSetSweepCost);
  }
  co_return blocks;
}

bool HotSet::contains_block(std::uint64_t block) const {
  BlockLocation location;
  if (is_enabled() && block < volume_range_.count) {
    cache_.index.find_blocks(*tenant_id_, {block, 1}, block + 1, {&location, 1});
  }
  return location.is_resident();
}

Future<Result<BlockData>> HotSet::read_block(std::uint64_t block) {
  if (!contains_block(block)) {
    co_return Status(ErrorCode::kNotFound, "the block is not cached");
  }
  BlockLocation location;
  cache_.index.find_blocks(*tenant_id_, {block, 1}, block + 1, {&location, 1});
  const BlockRange slots{location.slot, 1};
  Result<Buffer> bytes = co_await cache_.store.read_slots(slots);
  CO_RETURN_IF_ERROR(bytes);
  const std::optional<std::uint32_t> key_id =
      cache_.tenant_keys[*tenant_id_].find_key_id(block, bytes->get_bytes(), location.checksum);
  if (!key_id) {
    co_return make_error(ErrorCode::kCorruption, "cached block={} fails its checksum", block);
  }
  BlockData data{std::move(*bytes), {location.checksum ^ *key_id}, *key_id};
  co_return data;
}

void HotSet::reserve_space(std::uint64_t paid_iops) {
  if (tenant_id_) {
    cache_.index.set_weight(*tenant_id_, std::max<std::uint64_t>(paid_iops, 1));
    cache_.index.record_activity(*tenant_id_, cache_.loop.get_time());
  }
}

Future<> HotSet::insert_blocks(std::vector<HotBlock> blocks, BlockData data) {
  while (is_enabled() && cache_.store.get_pending_count() >= kMaxPendingBlockCount) {
    co_await cache_.loop.sleep_for(kDevicePollInterval);
  }
  const Semaphore::Permit permit = co_await cache_.limiter.acquire_permit();
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    if (cache_.limiter.is_exhausted()) {
      co_await cache_.limiter.refill_budget();
    }
    if (!is_enabled() || blocks[index].block >= volume_range_.count) {
      continue;
    }
    const std::uint32_t checksum = cache_.tenant_keys[*tenant_id_].encode_checksum(
        blocks[index].block, data.checksums[index], blocks[index].key_id);
    const std::uint64_t slot = cache_.index.insert_block(
        *tenant_id_, blocks[index].block, checksum,
        blocks[index].is_frequent ? FillCause::kFrequentImport : FillCause::kRandomRead);
    cache_.store.write_slots({&slot, 1}, data.bytes, index);
    cache_.limiter.charge_cost(kBlockCopyCost + kLineLookupCost);
  }
}

Future<> HotSet::remove_blocks(BlockRange range) {
  if (!tenant_id_ || cache_.index.get_entry_count(*tenant_id_) == 0 ||
      !range.overlaps(volume_range_)) {
    return Future<>::make_ready();
  }
  range = range.intersect(volume_range_);
  if (range.count > kMaxImmediateRemovalCount) {
    return remove_tenant_blocks(cache_, *tenant_id_, range);
  }
  cache_.index.remove_blocks(*tenant_id_, range);
  return Future<>::make_ready();
}

}  // namespace twinblk
