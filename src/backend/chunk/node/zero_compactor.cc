#include "backend/chunk/node/zero_compactor.h"

#include <algorithm>

#include "backend/chunk/node/replica_set.h"
#include "backend/chunk/node/zero_ranges.h"
#include "base/probe.h"

namespace twinblk::storage {
namespace {

using Kind = ChunkUpdate::Kind;

constexpr Duration kPassInterval = std::chrono::milliseconds(500);
constexpr std::size_t kMaxCommittedCompactionCount = 16;

bool may_remove_all_data(const ChunkIndex& index, const ChunkUpdate& update) {
  std::uint32_t zeroed_count = 0;
  for (const BlockRun& run : update.contents.runs) {
    if (run.kind != BlockRun::Kind::kZero) {
      return false;
    }
    zeroed_count += run.block_count;
  }
  const ChunkRecord* record = index.find_record(update.key);
  return update.contents.zero_version != BlockVersion() || record == nullptr ||
         record->data_block_count.value() <= zeroed_count;
}

}  // namespace

// Lost blocks are unwritten ones, so no range may include them, as if an image lay behind them.
std::uint32_t ZeroCompactor::get_image_chunk_count(const ReplicaSet& replicas,
                                                   const ChunkKey& key) const {
  const auto entry = image_chunk_counts_.find(key.volume_id);
  return entry == image_chunk_counts_.end() || replicas.has_lost_blocks(key) ? kNoIndex
                                                                             : entry->second;
}

void ZeroCompactor::record_image_size(VolumeId volume_id, std::uint64_t image_block_count) {
  image_chunk_counts_[volume_id] = static_cast<std::uint32_t>(
      divide_rounding_up(std::min(image_block_count, kMaxVolumeSizeBytes / kBlockSize),
                         index_.get_geometry().chunk_block_count));
  if (const auto waiting = waiting_groups_.extract(volume_id)) {
    for (const std::uint32_t group_index : waiting.mapped()) {
      examined_ids_[group_index].reset();
    }
  }
}

// A compaction follows every kMaxZeroBatchSize updates, so a discard of any size needs only that
// many free records.
void ZeroCompactor::add_compactions(const ReplicaSet& replicas,
                                    const proto::WriteBlocksRequest& request,
                                    std::vector<ChunkUpdate>& updates) {
  const VolumeId volume_id{request.volume_id()};
  if (request.has_image_block_count()) {
    record_image_size(volume_id, request.image_block_count());
  }
  const auto has_data = [this](const ChunkUpdate& update) {
    return !may_remove_all_data(index_, update);
  };
  if (std::ranges::all_of(updates, has_data)) {
    return;
  }
  const auto discards = std::ranges::partition(updates, has_data);
  std::vector<ChunkUpdate> remaining(std::make_move_iterator(discards.begin()),
                                     std::make_move_iterator(discards.end()));
  updates.erase(discards.begin(), discards.end());
  std::ranges::sort(remaining, {}, &ChunkUpdate::key);
  for (std::size_t first = 0; first < remaining.size(); first += kMaxZeroBatchSize) {
    std::vector<ChunkUpdate> compactions;
    for (ChunkUpdate& update : std::span(remaining).subspan(
             first, std::min(kMaxZeroBatchSize, remaining.size() - first))) {
      const ChunkKey key = update.key;
      update.hides_image = key.chunk_index < get_image_chunk_count(replicas, key);
      updates.push_back(std::move(update));
      if (compactions.empty() || compactions.back().key.group_index != key.group_index) {
        Compaction compaction{.image_chunk_count = get_image_chunk_count(replicas, key)};
        if (replicas.has_completed_writes(key.group_index, request.map_version())) {
          compaction.started_version = {request.epoch(), request.batch_number()};
        } else {
          examined_ids_[key.group_index].reset();
        }
        compactions.push_back(
            {.kind = Kind::kCompact, .key = key, .compaction = std::move(compaction)});
      }
      compactions.back().compaction.seed_chunks.push_back(key.chunk_index);
    }
    std::ranges::move(compactions, std::back_inserter(updates));
  }
}

Future<std::vector<ChunkUpdate>> ZeroCompactor::list_compactions(ShardContext context,
                                                                 const ReplicaSet& replicas,
                                                                 std::uint32_t group_index,
                                                                 bool is_exact) {
  std::vector<ChunkUpdate> updates;
  BlockVersion max_version;  // Of the records of key.volume_id so far.
  for (ChunkKey key{.group_index = group_index};;) {
    const std::vector<const ChunkRecord*> records = index_.list_records(key, kMaxZeroBatchSize);
    if (records.empty()) {
      co_return updates;
    }
    for (auto record = records.begin(); record != records.end();) {
      const ChunkKey first_key = (*record)->get_key();
      max_version = first_key.volume_id == key.volume_id ? max_version : BlockVersion();
      Compaction compaction{.image_chunk_count = get_image_chunk_count(replicas, first_key)};
      for (; record != records.end() && (*record)->get_key().volume_id == first_key.volume_id;
           ++record) {
        key = (*record)->get_key();
        max_version = std::max(max_version, (*record)->max_version.decode());
        if (!(*record)->has_slot()) {
          compaction.seed_chunks.push_back(key.is_zero_range() ? (*record)->get_range().first_chunk
                                                               : key.chunk_index);
        }
      }
      if (compaction.seed_chunks.empty()) {
        continue;
      }
      if (!image_chunk_counts_.contains(key.volume_id)) {
        waiting_groups_[key.volume_id].insert(group_index);
      }
      std::ranges::sort(compaction.seed_chunks);
      compaction.started_version = is_exact ? BlockVersion() : max_version;
      if (!plan_compaction(index_, key, compaction).is_empty()) {
        updates.push_back(
            {.kind = Kind::kCompact, .key = key, .compaction = std::move(compaction)});
      }
    }
    ++key.chunk_index;
    co_await context.loop.yield();
  }
}

// Returns false if the group must be examined again.
Future<bool> ZeroCompactor::compact_group(ShardContext context, const ReplicaSet& replicas,
                                          std::uint32_t group_index) {
  const std::uint64_t catch_up_id = replicas.get_catch_up_id(group_index);
  const bool is_exact = !replicas.has_completed_writes(group_index, 0);
  std::vector<ChunkUpdate> updates =
      co_await list_compactions(context, replicas, group_index, is_exact);
  if (!is_exact && !updates.empty()) {
    // A replica that does not know of its eviction may have copied a version whose predecessors it
    // missed. Those completed before this read, so its result shows such an eviction.
    co_await context.placement.read_current_map();
  }
  for (auto first = updates.begin(); first != updates.end();) {
    if (!is_exact && (replicas.get_catch_up_id(group_index) != catch_up_id ||
                      !replicas.has_completed_writes(group_index, 0))) {
      co_return false;
    }
    COUNT_PROBE("storage.zeroes_compacted_in_background");
    const auto end =
        first + std::min<std::ptrdiff_t>(kMaxCommittedCompactionCount, updates.end() - first);
    std::vector<ChunkUpdate> batch(std::make_move_iterator(first), std::make_move_iterator(end));
    Future<Status> commit = context.store.commit_updates(std::move(batch));
    co_await wait_for_any(commit);
    first = end;
  }
  co_return true;
}

Future<> ZeroCompactor::compact_continuously(ShardContext context, const ReplicaSet& replicas) {
  while (context.store.get_failure().is_ok()) {
    for (std::uint32_t group_index = 0; group_index < examined_ids_.size(); ++group_index) {
      const std::uint64_t catch_up_id =
          replicas.has_completed_writes(group_index, 0) ? replicas.get_catch_up_id(group_index) : 0;
      if (std::exchange(examined_ids_[group_index], catch_up_id) == catch_up_id ||
          !index_.has_records(group_index)) {
        continue;
      }
      // The writes that requested this examination may still be queued.
      Future<Status> barrier = context.store.wait_for_earlier_updates();
      co_await wait_for_any(barrier);
      const bool is_finished = co_await compact_group(context, replicas, group_index);
      if (!is_finished) {
        examined_ids_[group_index].reset();
      }
    }
    if (image_chunk_counts_.size() + waiting_groups_.size() > 4 * index_.get_volumes().size()) {
      const auto is_released = [this](const auto& entry) {
        return !index_.get_volumes().contains(entry.first);
      };
      absl::erase_if(image_chunk_counts_, is_released);
      absl::erase_if(waiting_groups_, is_released);
    }
    co_await context.loop.sleep_for(kPassInterval);
  }
}

void encode_zero_range(const ChunkRecord& record, proto::ChunkDigest& entry) {
  if (record.get_key().is_zero_range()) {
    const ZeroRange range = record.get_range();
    entry.set_first_zero_chunk(range.first_chunk);
    entry.set_zero_epoch(range.version.epoch);
    entry.set_zero_batch_number(range.version.batch_number);
  }
}

Future<Status> merge_zero_range(ChunkStore& store, std::uint32_t group_index,
                                proto::ChunkDigest entry) {
  const ChunkKey key{group_index, VolumeId{entry.volume_id()}, entry.chunk_index()};
  ZeroRange rest{entry.first_zero_chunk(),
                 key.get_range_end(),
                 {entry.zero_epoch(), entry.zero_batch_number()}};
  if (key.is_marker() || !rest.is_valid()) {
    co_return make_error(ErrorCode::kCorruption,
                         "the zero range with first_chunk={} end_chunk={} is malformed",
                         rest.first_chunk, rest.end_chunk);
  }
  const ChunkIndex& index = store.get_index();
  while (rest.first_chunk < rest.end_chunk) {
    const ZeroRange range = clip_to_batch(index, key, rest);
    const Result<ZeroRangeChanges> changes = plan_range_merge(index, key, range);
    if (!changes.is_ok() || !changes->is_empty()) {
      std::vector<ChunkUpdate> updates;
      for (const ChunkRecord* record = index.find_next_chunk(key.with_chunk(range.first_chunk));
           record != nullptr && record->chunk_index.value() < range.end_chunk;
           record = index.find_next_chunk(key.with_chunk(record->chunk_index.value() + 1))) {
        if (needs_zero_version(*record, range.version)) {
          COUNT_PROBE("storage.zero_range_applied_to_chunk");
          updates.push_back({Kind::kMerge, record->get_key(), {range.version}});
        }
      }
      COUNT_PROBE("storage.zero_range_merged");
      updates.push_back({.kind = Kind::kMergeZeroRange, .key = key, .range = range});
      Future<Status> commit = store.commit_updates(std::move(updates));
      const Status status = co_await commit;
      if (status.get_code() == ErrorCode::kConflict) {
        continue;
      }
      CO_RETURN_IF_ERROR(status);
    }
    rest.first_chunk = range.end_chunk;
  }
  co_return Status();
}

}  // namespace twinblk::storage
