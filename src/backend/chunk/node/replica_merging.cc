// The methods of ReplicaSet that copy from other shards.

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <deque>

#include "backend/chunk/node/group_history.h"
#include "backend/chunk/node/maintenance.h"
#include "backend/chunk/node/replica_set.h"
#include "base/backoff.h"
#include "base/probe.h"

namespace twinblk::storage {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxCopyingChunkCount = 8;  // For each group.
constexpr std::uint64_t kMaxRoutineGroupsPerSource = 2;
// A listing waits for the queued writes of the source, so each timeout doubles the next one.
constexpr Duration kInitialListTimeout = 1s;
constexpr Duration kMaxListTimeout = 32s;
constexpr Duration kInitialBackoff = 20ms;
constexpr Duration kMaxBackoff = 1s;

ChunkKey get_key(std::uint32_t group_index, const proto::ChunkDigest& chunk) {
  return {group_index, VolumeId{chunk.volume_id()}, chunk.chunk_index()};
}

Future<Status> copy_record(ShardContext context, CopySource source, ChunkKey key,
                           const proto::ChunkDigest& chunk) {
  if (!key.is_zero_range()) {
    COUNT_PROBE("storage.chunk_copied");
    Future<Status> copy = copy_chunk(context.store, context.rpc_client, std::move(source), key, {});
    co_return co_await copy;
  }
  Status status = co_await merge_zero_range(context.store, key.group_index, chunk);
  if (status.get_code() != ErrorCode::kNoSpace || source.missing_blocks == nullptr) {
    co_return status;
  }
  const std::uint64_t block_count = context.store.get_geometry().chunk_block_count;
  source.missing_blocks->add_range(key.volume_id,
                                   {chunk.first_zero_chunk() * block_count,
                                    (key.get_range_end() - chunk.first_zero_chunk()) * block_count},
                                   {chunk.zero_epoch(), chunk.zero_batch_number()});
  co_return Status();
}

bool is_nearly_full(const ChunkStore& store) {
  proto::ShardStatus status;
  store.fill_space_status(status);
  return status.is_nearly_full();
}

}  // namespace

// apply_map() cancels it when the group's version changes.
Future<> ReplicaSet::catch_up(std::uint32_t group_index, Replica& replica) {
  // Until the map has this session id, a write that the shard lost may still reach the sources.
  const std::uint64_t session_id = context_.get_shard(context_.shard_id).session_id();
  Backoff backoff(kInitialBackoff, kMaxBackoff);
  replica.list_timeout = kInitialListTimeout;
  replica.missing_blocks = {};
  while (session_id == session_id_) {
    Status status = co_await merge_sources(group_index, replica);
    if (status.is_ok() && session_id == session_id_ &&
        !context_.store.get_index().is_complete(group_index)) {
      Future<Status> commit = context_.store.commit_update(
          {ChunkUpdate::Kind::kMerge, ChunkKey::make_marker(group_index)});
      status = co_await commit;
    }
    if (status.is_ok() && session_id == session_id_) {
      replica.catch_up_id = ++last_catch_up_id_;
      replica.is_lost = false;
      start_background_tasks(group_index, replica);
      co_return;
    }
    if (status.get_code() == ErrorCode::kRefused && !std::exchange(replica.is_lost, true)) {
      COUNT_PROBE("storage.group_lost");
      spdlog::error("{}", status);
    }
    co_await context_.loop.sleep_for(backoff.take_delay());
  }
}

Future<Status> ReplicaSet::merge_sources(std::uint32_t group_index, Replica& replica) {
  const std::uint64_t loss_version = context_.placement.get_group(group_index).loss_version();
  Status error = co_await adopt_loss_version(context_.store, group_index, loss_version);
  CO_RETURN_IF_ERROR(error);
  std::vector<std::uint32_t> source_ids;
  for (const proto::Replica& source : context_.placement.get_group(group_index).replicas()) {
    if (placement::is_in_sync(source) && source.shard_id() != context_.shard_id) {
      source_ids.push_back(source.shard_id());
    }
  }
  // The first replicas after an accepted loss have nothing to copy.
  if (source_ids.empty() && loss_version != 0 && replica.state == proto::REPLICA_STATE_JOINING) {
    COUNT_PROBE("storage.reset_group_started_empty");
    co_return Status();
  }
  // Suspended sources come last. The hash spreads a rebuild over the others.
  std::ranges::sort(source_ids, {}, [&](std::uint32_t id) {
    return std::pair(context_.get_shard(id).is_suspended(),
                     placement::combine_hash(replica.group_version + group_index, id));
  });
  bool has_complete_replica = is_complete(group_index);
  const bool is_in_sync = replica.state == proto::REPLICA_STATE_IN_SYNC;
  // I12: a complete in-sync replica normally lacks only unfinished writes, which need not fit.
  const bool is_comparison = is_in_sync && has_complete_replica;
  const MergeOptions options{.requires_caught_up_source = !is_in_sync,
                             .blocks_reads = is_comparison,
                             .missing_blocks = is_comparison ? &replica.missing_blocks : nullptr};
  if (!is_comparison && !source_ids.empty() && is_nearly_full(context_.store)) {
    const MergeOptions discard_options{.requires_caught_up_source = true, .skips_data = true};
    static_cast<void>(
        co_await merge_source(group_index, replica, source_ids.front(), discard_options));
  }
  bool has_merged_all = !source_ids.empty();
  for (const std::uint32_t source_id : source_ids) {
    const Result<SourceState> source =
        co_await merge_source(group_index, replica, source_id, options);
    if (!source.is_ok()) {
      error = source.get_status();
    } else if (source->is_caught_up) {
      co_return Status();
    } else {
      has_complete_replica |= source->is_complete;
      has_merged_all &= source->has_missing_blocks;
    }
  }
  CO_RETURN_IF_ERROR(error);
  if (!is_in_sync && !has_merged_all) {
    co_return make_error(ErrorCode::kUnavailable, "no source is caught up");
  }
  if (!has_complete_replica) {
    co_return make_lost_group_error(group_index);
  }
  COUNT_PROBE("storage.caught_up_from_all_replicas");
  co_return Status();
}

Future<Result<ReplicaSet::SourceState>> ReplicaSet::merge_source(std::uint32_t group_index,
                                                                 Replica& replica,
                                                                 std::uint32_t source_id,
                                                                 MergeOptions options) {
  CopySource source{context_.placement.get_endpoint(source_id), replica.group_version};
  source.loss_version = context_.placement.get_group(group_index).loss_version();
  source.missing_blocks = options.missing_blocks;
  proto::ListChunksRequest request;
  request.set_group_index(group_index);
  request.set_group_version(replica.group_version);
  const CallOptions call_options{.timeout = replica.list_timeout, .channel = Channel::kBulk};
  const std::uint64_t own_session_id = session_id_;
  std::optional<SourceState> state;
  SessionIds session_ids;
  while (true) {
    request.set_group_digest(context_.store.get_index().get_group_digest(group_index));
    const Result<Message<proto::ListChunksResponse>> response =
        co_await context_.rpc_client.call<proto::ListChunksResponse>(source.endpoint, request,
                                                                     call_options);
    if (response.get_status().get_code() == ErrorCode::kTimeout) {
      replica.list_timeout = std::min(2 * call_options.timeout, kMaxListTimeout);
    }
    CO_RETURN_IF_ERROR(response);
    const proto::ListChunksResponse& list = response->body;
    if (!state) {
      state = {list.is_caught_up(), list.is_complete(), list.has_missing_blocks()};
      source.session_id = list.session_id();
      source.is_urgent = replica.is_urgent || (options.blocks_reads && !list.is_caught_up());
      session_ids.insert(list.merged_session_ids().begin(), list.merged_session_ids().end());
      session_ids.insert(list.session_id());
    } else if (list.session_id() != source.session_id) {
      co_return make_error(ErrorCode::kUnavailable, "node={} restarted", source.endpoint.name);
    }
    if (options.requires_caught_up_source && !state->is_caught_up && !state->has_missing_blocks &&
        !list.chunks().empty()) {
      co_return *state;
    }
    if (options.skips_empty_start && list.has_started_empty()) {
      session_ids = {list.session_id()};
      break;
    }
    Future<Status> copy = copy_different_chunks(group_index, source, list, options);
    const Status status = co_await copy;
    CO_RETURN_IF_ERROR(status);
    if (!list.has_more() || list.chunks().empty()) {
      break;
    }
    request.set_first_volume_id(list.chunks().rbegin()->volume_id());
    request.set_first_chunk_index(list.chunks().rbegin()->chunk_index() + 1);
  }
  if (!options.skips_data && own_session_id == session_id_) {
    replica.merged_session_ids.merge(session_ids);
  }
  co_return *state;
}

// It continues after kNoSpace, because a later chunk may be a discard that frees space.
Future<Status> ReplicaSet::copy_different_chunks(std::uint32_t group_index, CopySource source,
                                                 const proto::ListChunksResponse& list,
                                                 MergeOptions options) {
  const auto needs_copy = [&](const proto::ChunkDigest& chunk) {
    const ChunkRecord* record = context_.store.get_index().find_record(get_key(group_index, chunk));
    return (chunk.has_no_data() || !options.skips_data) &&
           (record == nullptr || record->digest.value() != chunk.digest());
  };
  if (std::ranges::none_of(list.chunks(), needs_copy)) {
    co_return Status();
  }
  const int urgent_count = source.is_urgent ? 1 : 0;
  urgent_copy_count_ += urgent_count;
  const absl::Cleanup end_copy = [this, urgent_count] {
    urgent_copy_count_ -= urgent_count;
    copy_ended_.notify_all();
  };
  Semaphore& rebuilding_groups = source.is_urgent ? copying_groups_ : routine_groups_;
  Semaphore& groups = options.blocks_reads ? comparing_groups_ : rebuilding_groups;
  const bool is_routine = &groups == &routine_groups_;
  Semaphore::Permit source_permit;
  if (is_routine) {
    const auto entry =
        source_groups_.try_emplace(source.endpoint.address, kMaxRoutineGroupsPerSource).first;
    source_permit = co_await entry->second.acquire();
  }
  const Semaphore::Permit permit = co_await groups.acquire();
  if (is_routine && context_.loop.get_time() < routine_start_time_) {
    co_await context_.loop.sleep_until(routine_start_time_);
  }
  Status error;
  std::deque<Future<Status>> copies;
  for (auto chunk = list.chunks().begin(); chunk != list.chunks().end() || !copies.empty();) {
    if (chunk == list.chunks().end() || copies.size() == kMaxCopyingChunkCount) {
      const Status status = co_await copies.front();
      copies.pop_front();
      if (!status.is_ok() && status.get_code() != ErrorCode::kNoSpace) {
        co_return status;
      }
      error = status.is_ok() ? error : status;
      continue;
    }
    while (is_routine && urgent_copy_count_ > 0) {
      co_await copy_ended_.wait();
    }
    if (needs_copy(*chunk)) {
      copies.push_back(copy_record(context_, source, get_key(group_index, *chunk), *chunk));
    }
    ++chunk;
  }
  co_return error;
}

// Call after a change of the group's version, and when the replica has caught up.
void ReplicaSet::start_background_tasks(std::uint32_t group_index, Replica& replica) {
  const proto::PlacementGroup& group = context_.placement.get_group(group_index);
  const std::vector<std::uint32_t> holder_ids = placement::list_holder_ids(group);
  std::erase_if(replica.merged_session_ids, [&](std::uint64_t session_id) {
    return std::ranges::none_of(holder_ids, [&](std::uint32_t id) {
      return context_.get_shard(id).session_id() == session_id;
    });
  });
  const bool is_serving = replica.state == proto::REPLICA_STATE_IN_SYNC && replica.catch_up_id != 0;
  replica.reconciliation = {};
  if (!is_serving) {
    replica.verification = {};
    return;
  }
  replica.reconciliation = reconcile_holders(group_index, replica);
  const auto is_relevant = [&](std::uint32_t id) {
    return placement::find_replica(group, id) != nullptr || !context_.get_shard(id).is_suspended();
  };
  if (std::ranges::count_if(holder_ids, is_relevant) <= placement::kReplicaCount) {
    replica.verification = {};
    replica.needs_verification = true;
  } else if (replica.needs_verification && !replica.verification.is_pending() &&
             std::ranges::none_of(group.replicas(), placement::is_joining)) {
    replica.verification = verify_replica(group_index, replica);
  }
}

// While blocks are missing, it merges all holders again until one pass has space for everything.
Future<> ReplicaSet::reconcile_holders(std::uint32_t group_index, Replica& replica) {
  const proto::PlacementGroup group = context_.placement.get_group(group_index);
  Backoff backoff(kInitialBackoff, kMaxBackoff);
  while (replica.catch_up_id != 0) {
    const bool has_missing_blocks = !replica.missing_blocks.is_empty();
    bool is_finished = true;
    for (const std::uint32_t shard_id : placement::list_holder_ids(group)) {
      const std::uint64_t session_id = context_.get_shard(shard_id).session_id();
      const bool is_merged = replica.merged_session_ids.contains(session_id);
      if (shard_id == context_.shard_id || !placement::may_have_newer_blocks(group, shard_id) ||
          (is_merged && !has_missing_blocks)) {
        continue;
      }
      // The end of a retained shard's suspension changes the group's version.
      const bool is_retained = placement::is_retained(group, shard_id);
      if (is_retained && context_.get_shard(shard_id).is_suspended()) {
        continue;
      }
      const bool is_routine = !is_retained && !has_missing_blocks;
      const MergeOptions options{.requires_caught_up_source = is_routine,
                                 .skips_empty_start = is_routine,
                                 .missing_blocks = is_merged ? nullptr : &replica.missing_blocks};
      const Result<SourceState> source =
          co_await merge_source(group_index, replica, shard_id, options);
      is_finished &= source.is_ok() && replica.merged_session_ids.contains(session_id);
    }
    if (is_finished && (has_missing_blocks || replica.missing_blocks.is_empty())) {
      replica.missing_blocks = {};
      co_return;
    }
    co_await context_.loop.sleep_for(backoff.take_delay());
  }
}

Future<> ReplicaSet::verify_replica(std::uint32_t group_index, Replica& replica) {
  COUNT_PROBE("storage.replica_verified");
  for (ChunkKey key{.group_index = group_index};; ++key.chunk_index) {
    const std::vector<const ChunkRecord*> records = context_.store.get_index().list_records(key, 1);
    if (records.empty()) {
      break;
    }
    key = records.front()->get_key();
    if (records.front()->has_table()) {
      const Result<std::vector<std::uint32_t>> bad_blocks =
          co_await find_bad_blocks(context_.store, key, /*is_scrub=*/true);
      if (!bad_blocks.is_ok()) {
        co_return;
      }
    }
  }
  // The repair flags are queued.
  const Status status = co_await context_.store.wait_for_earlier_updates();
  replica.needs_verification = !status.is_ok();
}

}  // namespace twinblk::storage
