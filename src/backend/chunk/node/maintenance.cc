#include "backend/chunk/node/maintenance.h"

#include <deque>

#include "backend/chunk/node/chunk_reader.h"
#include "base/backoff.h"
#include "base/probe.h"

namespace twinblk::storage {
namespace {

using namespace std::chrono_literals;
using Kind = ChunkUpdate::Kind;

// The scrub keeps within both limits, unless its interval requires more.
constexpr std::uint64_t kScrubBlocksPerSecond = 1024;
constexpr int kScrubIdleFactor = 20;  // The pause after a chunk, relative to its read time.
constexpr Duration kMinScrubPeriod = 60s;
constexpr Duration kRepairInterval = 250ms;
constexpr Duration kMaxRepairBackoff = 4s;
constexpr Duration kRepairTimeout = 2s;
constexpr std::size_t kMaxConcurrentRepairCount = 8;
constexpr Duration kManagerTimeout = 2s;
constexpr Duration kSpaceCheckInterval = 500ms;
// Every running node sends its position to a manager within this time.
constexpr Duration kWitnessDelay = 5s;
constexpr std::size_t kEraseBatchSize = 1024;
constexpr int kMaxQueriedVolumeCount = 1024;

Future<> scrub_group(ShardContext context, std::uint32_t group_index, Duration interval) {
  const ChunkIndex& index = context.store.get_index();
  for (ChunkKey key{.group_index = group_index};; ++key.chunk_index) {
    const std::vector<const ChunkRecord*> records = index.list_records(key, 1);
    if (records.empty()) {
      co_return;
    }
    const ChunkRecord record = *records.front();
    key = record.get_key();
    const Duration max_delay = interval / static_cast<std::int64_t>(2 * index.get_chunk_count());
    const Duration delay = Duration(1s) * (record.data_block_count.value() + 1) /
                           static_cast<std::int64_t>(kScrubBlocksPerSecond);
    const TimePoint start_time = context.loop.get_time();
    if (record.has_table()) {
      context.store.get_tables().evict_table(record.table_index.value());
      static_cast<void>(co_await find_bad_blocks(context.store, key, /*is_scrub=*/true));
    }
    const Duration idle_time = kScrubIdleFactor * (context.loop.get_time() - start_time);
    co_await context.loop.sleep_until(start_time + std::min(std::max(delay, idle_time), max_delay));
  }
}

// Returns true if the chunk has no bad block left.
Future<bool> repair_chunk(ShardContext context, ReplicaSet& replicas, ChunkKey key) {
  const auto get_loss_version = [context, key] {
    return context.placement.get_group(key.group_index).loss_version();
  };
  CopySource source{.loss_version = get_loss_version()};
  source.is_outdated = [=, version = source.loss_version] { return get_loss_version() != version; };
  std::vector<std::pair<Endpoint, std::uint64_t>> sources;  // With their session ids.
  SessionIds exhausted_session_ids;
  for (const std::uint32_t shard_id :
       placement::list_holder_ids(context.placement.get_group(key.group_index))) {
    if (shard_id == context.shard_id) {
      exhausted_session_ids.insert(context.get_shard(shard_id).session_id());
    } else {
      sources.emplace_back(context.placement.get_endpoint(shard_id),
                           context.get_shard(shard_id).session_id());
    }
  }
  Result<std::vector<std::uint32_t>> bad_blocks = co_await find_bad_blocks(context.store, key);
  for (const auto& [endpoint, session_id] : sources) {
    if (!bad_blocks.is_ok() || bad_blocks->empty()) {
      break;
    }
    source.endpoint = endpoint;
    bool has_intact_copy = false;  // The block may stay bad all the same, in a dead sector.
    source.on_intact_copy = [&has_intact_copy] { has_intact_copy = true; };
    Future<Status> copy =
        limit_duration(context.loop, kRepairTimeout,
                       copy_chunk(context.store, context.rpc_client, source, key, *bad_blocks));
    const Status status = co_await copy;
    if (status.is_ok() && !has_intact_copy) {
      exhausted_session_ids.insert(session_id);
    }
    bad_blocks = co_await find_bad_blocks(context.store, key);
  }
  if (!bad_blocks.is_ok() || !bad_blocks->empty()) {
    replicas.record_repair(key, std::move(exhausted_session_ids));
    co_return false;
  }
  replicas.record_repair(key, {});
  COUNT_PROBE("storage.chunk_repaired");
  Future<Status> commit = context.store.commit_update({Kind::kClearRepairFlag, key});
  co_await wait_for_any(commit);
  // Catch-up may have stored a bad block since the last check. Reading it sets the flag again.
  bad_blocks = co_await find_bad_blocks(context.store, key);
  co_return true;
}

// Appends the erasures of up to one batch of the group's chunks, from `first` on.
void append_erasures(const ChunkIndex& index, const ChunkKey& first, bool is_one_volume,
                     std::vector<ChunkUpdate>& updates) {
  for (ChunkKey key = first; updates.size() < kEraseBatchSize; ++key.chunk_index) {
    const std::vector<const ChunkRecord*> records = index.list_records(key, 1);
    if (records.empty() || (is_one_volume && records[0]->get_key().volume_id != first.volume_id)) {
      return;
    }
    key = records[0]->get_key();
    updates.push_back({Kind::kErase, key});
  }
}

// Frees the data of a deleted volume before its erasure, whose journal entry needs space. The
// blocks are bad until then. A round that reuses such a slot claims it from the reclaimer.
Future<> discard_volume_slots(EventLoop& loop, ChunkStore& store, VolumeId volume_id) {
  const ChunkIndex& index = store.get_index();
  const DeviceLayout& layout = index.get_layout();
  for (std::uint32_t group_index = 0; group_index < store.get_geometry().group_count;
       ++group_index) {
    ChunkKey key{group_index, volume_id};
    while (const ChunkRecord* record = index.find_next_chunk(key)) {
      if (record->has_slot()) {
        store.get_reclaimer().add_free_range(layout.get_block_offset(*record, 0),
                                             layout.slot_bytes);
      }
      key.chunk_index = record->chunk_index.value() + 1;
    }
    if (key.chunk_index > 0) {
      co_await loop.yield();
    }
  }
}

// It ends early while the journal waits for space, which may need the deletion of further volumes.
Future<> release_volume(EventLoop& loop, ChunkStore& store, VolumeId volume_id) {
  COUNT_PROBE("storage.volume_released");
  const std::uint32_t group_count = store.get_geometry().group_count;
  for (std::uint32_t group_index = 0; group_index < group_count && store.get_failure().is_ok();) {
    std::vector<ChunkUpdate> updates;
    while (group_index < group_count && updates.size() < kEraseBatchSize) {
      append_erasures(store.get_index(), {group_index, volume_id}, true, updates);
      group_index += updates.size() < kEraseBatchSize ? 1 : 0;
    }
    Future<Status> commit;
    if (!store.is_waiting_for_space()) {
      commit = store.commit_updates(std::move(updates));
    }
    while (!commit.is_ready()) {
      if (!commit.is_pending() || store.is_waiting_for_space()) {
        co_await discard_volume_slots(loop, store, volume_id);
        co_return;
      }
      Future<> timer = loop.sleep_for(kSpaceCheckInterval);
      co_await wait_for_any(commit, timer);
    }
  }
}

// Returns a request for the stored volumes that the manager lists as recently deleted. They need
// it, because the node journals only the deletions that it has asked about (I21).
Future<Result<proto::FindDeletedVolumesRequest>> release_if_deleted(
    ShardContext context, const proto::FindDeletedVolumesRequest& request) {
  const Result<proto::FindDeletedVolumesResponse> response =
      co_await context.manager_client.call<proto::FindDeletedVolumesResponse>(request,
                                                                              kManagerTimeout);
  CO_RETURN_IF_ERROR(response);
  for (const std::uint64_t volume_id : response->deleted_volume_ids()) {
    co_await release_volume(context.loop, context.store, VolumeId{volume_id});
  }
  proto::FindDeletedVolumesRequest hints;
  for (const std::uint64_t volume_id : response->recently_deleted_ids()) {
    if (context.store.get_index().get_volumes().contains(VolumeId{volume_id})) {
      hints.add_volume_ids(volume_id);
    }
  }
  co_return hints;
}

}  // namespace

Future<Result<std::vector<std::uint32_t>>> find_bad_blocks(ChunkStore& store, ChunkKey key,
                                                           bool is_scrub) {
  qos::BackgroundPacer& pacer = store.get_background_pacer();
  std::vector<std::uint32_t> bad_blocks;
  ChunkSelection selection{key, 0, store.get_geometry().chunk_block_count};
  while (selection.first_block < selection.end_block) {
    qos::RequestTag tag{.slack = Duration::zero()};
    if (is_scrub) {
      tag = co_await pacer.admit_transfer();
    }
    selection.max_data_block_count =
        get_transfer_block_count(pacer.get_local_congestion().is_congested());
    selection.deadline = store.get_scheduler().admit_request(0, tag);
    const Result<ChunkReadResult> result = co_await read_chunk(store, selection);
    CO_RETURN_IF_ERROR(result);
    std::uint64_t block_count = 0;
    for (const BlockRun& run : result->contents.runs) {
      block_count += run.data.checksums.size();
      for (std::uint32_t index = run.first_block;
           run.kind == BlockRun::Kind::kBad && index < run.get_end_block(); ++index) {
        bad_blocks.push_back(index);
      }
    }
    pacer.charge_transfer(count_paid_ios(block_count * kBlockSize), {});
    selection.first_block = result->end_block;
  }
  co_return bad_blocks;
}

Future<> scrub_chunks(ShardContext context, Duration interval) {
  const std::uint32_t group_count = context.store.get_geometry().group_count;
  // The position is not stored, so a random start keeps restarts from starving the last groups.
  const std::uint64_t first_group = context.loop.generate_random() % group_count;
  while (true) {
    Future<> timer = context.loop.sleep_for(std::min(interval, kMinScrubPeriod));
    for (std::uint32_t count = 0; count < group_count; ++count) {
      const auto group_index = static_cast<std::uint32_t>((first_group + count) % group_count);
      co_await scrub_group(context, group_index, interval);
    }
    co_await timer;
    context.store.request_full_checkpoint();
  }
}

Future<> repair_bad_blocks(ShardContext context, ReplicaSet& replicas) {
  const absl::btree_set<ChunkKey>& keys = context.store.get_index().get_repair_keys();
  Backoff backoff(kRepairInterval, kMaxRepairBackoff);
  while (true) {
    co_await context.loop.sleep_for(backoff.get_delay());
    bool has_failed = false;
    for (auto key = keys.begin(); key != keys.end();) {
      std::deque<Future<bool>> repairs;
      ChunkKey last_key;
      for (; key != keys.end() && repairs.size() < kMaxConcurrentRepairCount; ++key) {
        last_key = *key;
        repairs.push_back(repair_chunk(context, replicas, last_key));
      }
      for (Future<bool>& repair : repairs) {
        const bool is_repaired = co_await repair;
        has_failed |= !is_repaired;
      }
      key = keys.upper_bound(last_key);
    }
    backoff.record_attempt(/*has_succeeded=*/!has_failed);
  }
}

Future<> release_moved_groups(ShardContext context, const ReplicaSet& replicas) {
  const ChunkIndex& index = context.store.get_index();
  // I27: etcd may have been rolled back with this node's journal. Other nodes then report that.
  for (std::uint32_t group = 0; group < index.get_geometry().group_count; ++group) {
    if (replicas.may_release_group(group) && index.has_records(group)) {
      co_await context.loop.sleep_for(kWitnessDelay);
      co_await context.placement.read_current_map();
      break;
    }
  }
  while (true) {
    Future<> map_change = context.placement.wait_for_change();
    for (std::uint32_t group = 0; group < index.get_geometry().group_count; ++group) {
      if (!replicas.may_release_group(group) || !index.has_records(group)) {
        continue;
      }
      COUNT_PROBE("storage.group_released");
      // The markers go first, and each batch is queued while the shard is still not a member.
      do {
        std::vector<ChunkUpdate> updates;
        updates.push_back({Kind::kErase, ChunkKey::make_marker(group)});
        updates.push_back({Kind::kErase, ChunkKey::make_loss_marker(group)});
        append_erasures(index, {.group_index = group}, false, updates);
        Future<Status> commit = context.store.commit_updates(std::move(updates));
        co_await wait_for_any(commit);
      } while (replicas.may_release_group(group) && index.has_records(group) &&
               context.store.get_failure().is_ok());
    }
    // The timer finds chunks that were still queued when their group moved.
    Future<> timer = context.loop.sleep_for(kMinScrubPeriod);
    co_await wait_for_any(map_change, timer);
  }
}

Future<> release_deleted_volumes(ShardContext context, Duration interval) {
  const auto& volumes = context.store.get_index().get_volumes();
  while (true) {
    co_await context.loop.sleep_for(interval);
    for (auto volume = volumes.begin(); volume != volumes.end();) {
      proto::FindDeletedVolumesRequest request;
      for (; volume != volumes.end() && request.volume_ids_size() < kMaxQueriedVolumeCount;
           ++volume) {
        request.add_volume_ids(to_integer(volume->first));
      }
      const Result<proto::FindDeletedVolumesRequest> hints =
          co_await release_if_deleted(context, request);
      if (!hints.is_ok()) {
        break;
      }
      if (!hints->volume_ids().empty()) {
        static_cast<void>(co_await release_if_deleted(context, *hints));
      }
      volume = volumes.upper_bound(VolumeId{*request.volume_ids().rbegin()});
      // Every shard holds a part of nearly every volume, so the managers see the product of both.
      if (volume != volumes.end()) {
        const VolumeId next_id = volume->first;
        co_await context.loop.sleep_for(interval / 4);
        volume = volumes.lower_bound(next_id);
      }
    }
  }
}

}  // namespace twinblk::storage
