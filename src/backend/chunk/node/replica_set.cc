#include "backend/chunk/node/replica_set.h"

#include <set>

#include "backend/chunk/node/group_history.h"
#include "backend/chunk/placement/group_loss.h"
#include "base/probe.h"
#include "metadata/generation.h"

namespace twinblk::storage {
namespace {

constexpr std::uint64_t kMaxCopyingGroupCount = 4;
// The listings of one source arrive together, so few groups would use one source at a time.
constexpr std::uint64_t kMaxUrgentGroupCount = 16;
constexpr Duration kUrgentListingDuration = std::chrono::milliseconds(250);
constexpr std::size_t kMaxListedChunkCount = 1024;

// Counts the suspended nodes that could not be evicted from all of their groups.
std::size_t count_blocking_nodes(const proto::PlacementMap& map) {
  std::set<std::string_view> names;
  for (const proto::PlacementGroup& group : map.groups()) {
    for (const proto::Replica& replica : group.replicas()) {
      const proto::PlacementShard& shard = map.shards(static_cast<int>(replica.shard_id()));
      if (shard.is_suspended() && placement::is_in_sync(replica)) {
        names.insert(shard.node_name());
      }
    }
  }
  return names.size();
}

}  // namespace

ReplicaSet::ReplicaSet(ShardContext context, placement::DeviceId device_id,
                       const std::uint64_t& session_id)
    : context_(context),
      device_id_(device_id),
      session_id_(session_id),
      copying_groups_(kMaxUrgentGroupCount),
      routine_groups_(kMaxCopyingGroupCount),
      comparing_groups_(kMaxCopyingGroupCount) {
  apply_map();
  compaction_ = context_.store.get_compactor().compact_continuously(context_, *this);
}

// Returns the existing one, if there is any.
ReplicaSet::Replica& ReplicaSet::create_replica(std::uint32_t group_index) {
  const auto [entry, is_new] = replicas_.try_emplace(group_index);
  if (is_new && (early_group_indexes_.erase(group_index) > 0 ||
                 !context_.store.get_index().has_records(group_index))) {
    entry->second.has_started_empty = true;
    entry->second.needs_verification = false;
  }
  return entry->second;
}

void ReplicaSet::apply_map() {
  const proto::PlacementMap& map = context_.placement.get_map();
  const bool is_one_node_blocking = count_blocking_nodes(map) == 1;
  for (const proto::PlacementGroup& group : map.groups()) {
    const proto::Replica* entry = placement::find_replica(group, context_.shard_id);
    if (entry == nullptr) {
      replicas_.erase(group.index());
      continue;
    }
    Replica& replica = create_replica(group.index());
    const bool is_blocked = placement::has_suspended_in_sync_replica(map, group);
    const bool was_blocked = std::exchange(replica.is_blocked, is_blocked);
    const bool may_be_urgent = is_blocked && is_one_node_blocking;
    const bool becomes_urgent = may_be_urgent && !was_blocked && replica.catch_up.is_pending();
    replica.is_urgent = may_be_urgent && (replica.is_urgent || becomes_urgent);
    if (becomes_urgent) {
      routine_start_time_ = context_.loop.get_time() + kUrgentListingDuration;
    }
    if (replica.group_version == group.version()) {
      // It may be copying from the suspended shard, or waiting behind routine groups.
      if (becomes_urgent) {
        COUNT_PROBE("storage.catch_up_made_urgent");
        replica.catch_up = {};
        replica.catch_up = catch_up(group.index(), replica);
      }
      continue;
    }
    replica.group_version = group.version();
    replica.state = entry->state();
    // A change of the recorded device changes the version of each of the shard's groups.
    replica.is_on_bound_device = is_device_recorded() && !placement::has_absent_device(*entry);
    // A replica that is in sync now was active in every version since it caught up, because only
    // its own report for the current version promotes it.
    if (!placement::is_in_sync(*entry) || !replica.is_on_bound_device ||
        !has_current_history(group.index())) {
      replica.catch_up_id = 0;
    }
    replica.is_lost = false;
    replica.catch_up = {};
    if (replica.catch_up_id == 0 && placement::is_active(*entry) && is_device_recorded()) {
      replica.catch_up = catch_up(group.index(), replica);
    }
    start_background_tasks(group.index(), replica);
  }
}

// The new session id makes a manager change the group's version, which starts the catch-up.
void ReplicaSet::record_loss(std::uint32_t group_index) {
  if (const auto replica = replicas_.find(group_index); replica != replicas_.end()) {
    replica->second.catch_up_id = 0;
    replica->second.has_started_empty = false;
    replica->second.merged_session_ids.clear();
  }
  early_group_indexes_.erase(group_index);
}

void ReplicaSet::record_repair(const ChunkKey& key, SessionIds exhausted_session_ids) {
  if (const auto replica = replicas_.find(key.group_index); replica != replicas_.end()) {
    auto& sessions_by_chunk = replica->second.exhausted_session_ids;
    sessions_by_chunk.erase(key);
    if (!exhausted_session_ids.empty()) {
      sessions_by_chunk.emplace(key, std::move(exhausted_session_ids));
    }
  }
}

bool ReplicaSet::has_untried_repair_source(const ChunkKey& key) const {
  const proto::PlacementGroup& group = context_.placement.get_group(key.group_index);
  return std::ranges::any_of(placement::list_holder_ids(group), [&](std::uint32_t shard_id) {
    const proto::Replica* entry = placement::find_replica(group, shard_id);
    const proto::PlacementShard& shard = context_.get_shard(shard_id);
    return (entry == nullptr || !placement::is_in_sync(*entry)) && !shard.is_removed() &&
           !replicas_.at(key.group_index).has_exhausted_session(key, shard.session_id());
  });
}

const ReplicaSet::Replica* ReplicaSet::find_replica(std::uint32_t group_index) const {
  const auto replica = replicas_.find(group_index);
  return replica == replicas_.end() ? nullptr : &replica->second;
}

bool ReplicaSet::is_device_recorded() const {
  return placement::get_recorded_device(context_.placement.get_map().shards(
             static_cast<int>(context_.shard_id))) == device_id_;
}

bool ReplicaSet::has_current_history(std::uint32_t group_index) const {
  return get_stored_loss_version(context_.store.get_index(), group_index) ==
         context_.placement.get_group(group_index).loss_version();
}

bool ReplicaSet::has_only_abandoned_data(std::uint32_t group_index) const {
  const Replica* replica = find_replica(group_index);
  return (replica == nullptr || replica->state == proto::REPLICA_STATE_EVICTED) &&
         get_stored_loss_version(context_.store.get_index(), group_index) <
             context_.placement.get_group(group_index).loss_version();
}

Status ReplicaSet::validate_history(std::uint32_t group_index, std::uint64_t loss_version) const {
  if (has_current_history(group_index) &&
      context_.placement.get_group(group_index).loss_version() == loss_version) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "the records of group_index={} do not belong to loss_version={}", group_index,
                    loss_version);
}

bool ReplicaSet::has_lost_blocks(const ChunkKey& key) const {
  return placement::has_lost_blocks(context_.placement.get_group(key.group_index), key.volume_id);
}

Status ReplicaSet::validate_loss_versions(std::uint32_t group_index,
                                          const proto::WriteBlocksRequest& request) const {
  // The shard would erase an acknowledged write when it learns of the loss.
  if (request.max_loss_version() > context_.placement.get_version()) {
    context_.placement.request_refresh();
    return make_error(ErrorCode::kUnavailable, "the shard has not read loss_version={}",
                      request.max_loss_version());
  }
  // The erased chunks can no longer show whether a later holder has superseded this one.
  const std::uint64_t opening_map_version = request.opening_map_version();
  const std::uint64_t loss_version = context_.placement.get_group(group_index).loss_version();
  if (opening_map_version >= loss_version) {
    return {};
  }
  COUNT_PROBE("storage.write_from_before_loss_refused");
  return make_error(ErrorCode::kFenced,
                    "group_index={} was reset at loss_version={}, after the volume was opened at "
                    "map_version={}",
                    group_index, loss_version, opening_map_version);
}

bool ReplicaSet::is_complete(std::uint32_t group_index) const {
  const Replica* replica = find_replica(group_index);
  return replica != nullptr && replica->is_on_bound_device && has_current_history(group_index) &&
         context_.store.get_index().is_complete(group_index);
}

std::uint64_t ReplicaSet::get_catch_up_id(std::uint32_t group_index) const {
  const Replica* replica = find_replica(group_index);
  return replica == nullptr ? 0 : replica->catch_up_id;
}

Status ReplicaSet::validate_catch_up_id(std::uint32_t group_index,
                                        std::uint64_t catch_up_id) const {
  if (get_catch_up_id(group_index) == catch_up_id) {
    return {};
  }
  COUNT_PROBE("storage.replica_changed_during_read");
  return make_error(ErrorCode::kUnavailable,
                    "the replica of group_index={} changed during the read", group_index);
}

bool ReplicaSet::has_completed_writes(std::uint32_t group_index, std::uint64_t map_version) const {
  const Replica* replica = find_replica(group_index);
  return replica != nullptr && replica->state == proto::REPLICA_STATE_IN_SYNC &&
         replica->catch_up_id != 0 && replica->missing_blocks.is_empty() &&
         context_.placement.get_version() >= map_version;
}

bool ReplicaSet::may_release_group(std::uint32_t group_index) const {
  return context_.shard_id != kNoIndex &&
         !context_.get_shard(context_.shard_id).needs_inventory() &&
         !placement::is_holder(context_.placement.get_group(group_index), context_.shard_id) &&
         context_.placement.get_version() >= max_admitted_map_version_;
}

Status ReplicaSet::make_lost_group_error(std::uint32_t group_index) {
  return make_error(ErrorCode::kRefused,
                    "every in-sync replica of group_index={} has lost data or lacks its device",
                    group_index);
}

Status ReplicaSet::make_refusal(std::uint32_t group_index, std::uint64_t map_version,
                                std::string_view reason) const {
  const std::uint64_t group_version = context_.placement.get_group(group_index).version();
  return make_error(group_version > map_version ? ErrorCode::kConflict : ErrorCode::kUnavailable,
                    "group_index={} group_version={} map_version={}: {}", group_index,
                    group_version, map_version, reason);
}

Status ReplicaSet::admit_write(std::uint32_t group_index, std::uint64_t map_version) {
  const Replica* replica = find_replica(group_index);
  // The host's map then has a joining replica here, and no manager may be left to deliver it.
  const std::uint64_t known_version = context_.placement.get_version();
  const bool is_early = map_version > known_version && context_.shard_id != kNoIndex &&
                        get_map_generation(map_version) == get_map_generation(known_version);
  if (!is_early && (replica == nullptr || replica->state == proto::REPLICA_STATE_EVICTED)) {
    return make_refusal(group_index, map_version, "the shard has no active replica");
  }
  // I16: another replica may already have copied from this one, and would miss the write.
  if (replica != nullptr && replica->group_version > map_version) {
    COUNT_PROBE("storage.outdated_write_refused");
    return make_refusal(group_index, map_version, "the request's map is outdated");
  }
  // A manager may still promote the previous device, on the evidence of its last report.
  if (!is_device_recorded()) {
    COUNT_PROBE("storage.write_refused_by_unrecorded_device");
    return make_refusal(group_index, map_version, "the map does not record the shard's device");
  }
  if (!has_current_history(group_index)) {
    return make_error(ErrorCode::kRefused, "the replica of group_index={} is being emptied",
                      group_index);
  }
  // I13, I25: the device that has the earlier writes may return, and must not have missed this one.
  if (replica != nullptr && replica->state == proto::REPLICA_STATE_IN_SYNC &&
      !is_complete(group_index)) {
    COUNT_PROBE("storage.write_refused_by_incomplete_replica");
    return make_error(ErrorCode::kRefused,
                      "the device with format_id={:x} lacks earlier writes of group_index={}",
                      device_id_.format_id, group_index);
  }
  if (replica == nullptr && !context_.store.get_index().has_records(group_index)) {
    early_group_indexes_.insert(group_index);
  }
  max_admitted_map_version_ = std::max(max_admitted_map_version_, map_version);
  return {};
}

Status ReplicaSet::admit_read(std::uint32_t group_index, std::uint64_t map_version) const {
  const Replica* replica = find_replica(group_index);
  // A host may learn of a promotion first. Only a report of this catch-up can have caused it.
  if (replica == nullptr ||
      (replica->state != proto::REPLICA_STATE_IN_SYNC && replica->catch_up_id == 0)) {
    return make_refusal(group_index, map_version, "the shard has no in-sync replica");
  }
  if (replica->is_lost) {
    return make_lost_group_error(group_index);
  }
  // I15: a restored map may lack this replica's eviction, and its arrival starts a catch-up.
  if (get_map_generation(map_version) > get_map_generation(context_.placement.get_version())) {
    return make_refusal(group_index, map_version, "the shard has not read the restored map");
  }
  if (context_.placement.get_group(group_index).is_unproven()) {
    return make_refusal(group_index, map_version, "the restored map may lack the latest replicas");
  }
  if (replica->catch_up_id == 0) {
    COUNT_PROBE("storage.read_refused_during_catch_up");
    return make_refusal(group_index, map_version, "the replica is catching up");
  }
  return {};
}

void ReplicaSet::fill_status(proto::ShardStatus& status) const {
  const ChunkIndex& index = context_.store.get_index();
  status.set_copied_bytes(context_.store.get_copied_bytes());
  status.set_slot_capacity_bytes(index.get_layout().slot_capacity * index.get_layout().slot_bytes);
  const auto add_entry = [&](std::uint32_t group_index, const Replica* replica) {
    proto::ReplicaStatus& entry = *status.add_replicas();
    entry.set_group_index(group_index);
    entry.set_is_complete(index.is_complete(group_index) && has_current_history(group_index));
    entry.set_has_bad_blocks(index.has_bad_blocks(group_index));
    entry.set_allocated_bytes(index.get_group_allocated_bytes(group_index));
    entry.set_stored_bytes(index.get_group_stored_bytes(group_index));
    if (replica != nullptr) {
      entry.set_group_version(replica->group_version);
      entry.set_is_caught_up(replica->catch_up_id != 0);
      fill_holder_status(*replica, entry);
    }
  };
  if (context_.shard_id == kNoIndex || !context_.get_shard(context_.shard_id).needs_inventory()) {
    for (const auto& [group_index, replica] : replicas_) {
      add_entry(group_index, &replica);
    }
    return;
  }
  status.set_has_inventory(true);
  for (const proto::PlacementGroup& group : context_.placement.get_map().groups()) {
    const Replica* replica = find_replica(group.index());
    if (replica != nullptr ||
        (index.has_records(group.index()) &&
         get_stored_loss_version(index, group.index()) >= group.loss_version())) {
      add_entry(group.index(), replica);
    }
  }
}

void ReplicaSet::fill_holder_status(const Replica& replica, proto::ReplicaStatus& entry) const {
  entry.set_needs_verification(replica.needs_verification || !replica.missing_blocks.is_empty());
  entry.set_has_started_empty(replica.has_started_empty);
  const auto& bad_keys = context_.store.get_index().get_repair_keys();
  for (const std::uint32_t shard_id :
       placement::list_holder_ids(context_.placement.get_group(entry.group_index()))) {
    const std::uint64_t session_id = context_.get_shard(shard_id).session_id();
    if (shard_id != context_.shard_id && !replica.merged_session_ids.contains(session_id)) {
      entry.add_unmerged_shard_ids(shard_id);
    }
    const auto is_exhausted = [&](const ChunkKey& key) {
      return replica.has_exhausted_session(key, session_id);
    };
    if (entry.has_bad_blocks() &&
        std::all_of(bad_keys.lower_bound({.group_index = entry.group_index()}),
                    bad_keys.lower_bound({.group_index = entry.group_index() + 1}), is_exhausted)) {
      entry.add_exhausted_shard_ids(shard_id);
    }
  }
}

Status ReplicaSet::validate_group_version(std::uint32_t group_index,
                                          std::uint64_t group_version) const {
  if (group_index < context_.placement.get_map().group_count()) {
    const proto::PlacementGroup& group = context_.placement.get_group(group_index);
    if (placement::is_holder(group, context_.shard_id) &&
        (group_version == 0 || group.version() == group_version)) {
      return {};
    }
  }
  context_.placement.request_refresh();
  return make_error(ErrorCode::kUnavailable,
                    "the shard has no replica of group_index={} with group_version={}", group_index,
                    group_version);
}

Future<Result<Message<proto::ListChunksResponse>>> ReplicaSet::list_chunks(
    proto::ListChunksRequest request) {
  const std::uint32_t group_index = request.group_index();
  CO_RETURN_IF_ERROR(validate_group_version(group_index, request.group_version()));
  // The writes of earlier versions, and the erasure of lost chunks, are all in the queue.
  const std::uint64_t session_id = session_id_;
  const Status status = co_await context_.store.wait_for_earlier_updates();
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(validate_group_version(group_index, request.group_version()));
  if (session_id != session_id_) {
    co_return make_error(ErrorCode::kUnavailable, "the shard has found damaged metadata");
  }
  Message<proto::ListChunksResponse> response;
  response.body.set_session_id(session_id_);
  if (has_only_abandoned_data(group_index)) {
    co_return response;
  }
  CO_RETURN_IF_ERROR(
      validate_history(group_index, context_.placement.get_group(group_index).loss_version()));

  const ChunkIndex& index = context_.store.get_index();
  response.body.set_is_complete(is_complete(group_index));
  if (const Replica* replica = find_replica(group_index)) {
    const bool has_all_blocks = replica->missing_blocks.is_empty();
    response.body.set_is_caught_up(replica->catch_up_id != 0 && has_all_blocks);
    response.body.set_has_missing_blocks(replica->catch_up_id != 0 && !has_all_blocks);
    response.body.set_has_started_empty(replica->has_started_empty);
    if (has_all_blocks) {
      response.body.mutable_merged_session_ids()->Add(replica->merged_session_ids.begin(),
                                                      replica->merged_session_ids.end());
    }
  }
  if (request.group_digest() == index.get_group_digest(group_index)) {
    co_return response;
  }
  const ChunkKey first{group_index, VolumeId{request.first_volume_id()},
                       request.first_chunk_index()};
  for (const ChunkRecord* record : index.list_records(first, kMaxListedChunkCount)) {
    proto::ChunkDigest& chunk = *response.body.add_chunks();
    chunk.set_volume_id(record->volume_id.value());
    chunk.set_chunk_index(record->chunk_index.value());
    chunk.set_digest(record->digest.value());
    chunk.set_has_no_data(!record->has_slot());
    encode_zero_range(*record, chunk);
  }
  response.body.set_has_more(response.body.chunks_size() == kMaxListedChunkCount);
  co_return response;
}

Future<Result<Message<proto::CopyChunkResponse>>> ReplicaSet::copy_chunk(
    proto::CopyChunkRequest request) {
  const VolumeId volume_id{request.volume_id()};
  const ChunkKey key{
      context_.store.get_geometry().get_group_index(volume_id, request.chunk_index()), volume_id,
      request.chunk_index()};
  const std::uint64_t group_version = request.group_version();
  if (has_only_abandoned_data(key.group_index)) {
    Message<proto::CopyChunkResponse> empty_response;
    empty_response.body.set_end_block(context_.store.get_geometry().chunk_block_count);
    co_return empty_response;
  }
  CO_RETURN_IF_ERROR(validate_history(key.group_index, request.loss_version()));
  const std::uint64_t loss_version = request.loss_version();
  // The caller holds a permit that its other groups need, and an urgent copy has no timeout.
  Future<Status> stall = context_.store.wait_for_stall(context_.store.get_copy_stall_limit());
  if (stall.is_ready()) {
    co_return stall.take_value();
  }
  Future<Result<Message<proto::CopyChunkResponse>>> read =
      serve_chunk_copy(context_.store, key, std::move(request));
  co_await wait_for_any(read, stall);
  if (!read.is_ready()) {
    co_return stall.take_value();
  }
  Result<Message<proto::CopyChunkResponse>> response = read.take_value();
  CO_RETURN_IF_ERROR(response);
  // Versions only increase, and the caller's listing saw this one before the read.
  CO_RETURN_IF_ERROR(validate_group_version(key.group_index, group_version));
  CO_RETURN_IF_ERROR(validate_history(key.group_index, loss_version));
  response->body.set_session_id(session_id_);
  co_return response;
}

}  // namespace twinblk::storage
