#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "backend/chunk/node/chunk_copy.h"
#include "backend/chunk/node/missing_blocks.h"
#include "backend/chunk/placement/placement_cache.h"
#include "backend/chunk/placement/shard_devices.h"

namespace twinblk::storage {

// What the parts of a running shard share. It outlives them.
struct ShardContext {
  EventLoop& loop;
  RpcClient& rpc_client;
  ManagerClient& manager_client;
  placement::PlacementCache& placement;
  ChunkStore& store;
  const std::uint32_t&
      shard_id;  // A restore can change it. kNoIndex while the map lacks the shard.

  const proto::PlacementShard& get_shard(std::uint32_t id) const {
    return placement.get_map().shards(static_cast<int>(id));
  }
};

using SessionIds = std::set<std::uint64_t>;

// A shard's replicas of placement groups: which requests each may serve, and its catch-up (I15).
//
// A replica is caught up after it has merged the chunks of one in-sync replica that was caught up.
// If it is in sync itself, merging all other in-sync replicas also suffices, provided that one of
// them or itself is complete. The state is in memory, so every start begins with catch-up.
//
// A replica is complete if its device has the group's marker and the map binds it to that device.
// An in-sync replica that is not complete refuses writes, so a lost group lets no log be trimmed.
//
// All replicas that vouched for each other may have lost their latest writes. So an in-sync replica
// also merges each other holder once in each of that holder's sessions.
class ReplicaSet {
 public:
  // `session_id` is the shard's, and changes as proto::ShardStatus describes.
  ReplicaSet(ShardContext context, placement::DeviceId device_id, const std::uint64_t& session_id);

  // Call after each change of the map.
  void apply_map();
  // Call after the session id has changed.
  void record_loss(std::uint32_t group_index);

  // These refuse with kConflict if the caller needs a newer map, with kRefused if the group is
  // lost or a write needs a complete replica, and with kUnavailable otherwise. A
  // write must be queued before the next suspension.
  Status admit_write(std::uint32_t group_index, std::uint64_t map_version);
  // Call after admit_write() has checked the group's version.
  Status validate_loss_versions(std::uint32_t group_index,
                                const proto::WriteBlocksRequest& request) const;
  Status admit_read(std::uint32_t group_index, std::uint64_t map_version) const;
  // A read that suspends must check that the replica was caught up throughout, since a chunk that
  // was lost or released meanwhile reads as zeroes. The id is zero if it is not caught up.
  std::uint64_t get_catch_up_id(std::uint32_t group_index) const;
  Status validate_catch_up_id(std::uint32_t group_index, std::uint64_t catch_up_id) const;

  // Serves the requests of other shards' catch-up and repair.
  Future<Result<Message<proto::ListChunksResponse>>> list_chunks(proto::ListChunksRequest request);
  Future<Result<Message<proto::CopyChunkResponse>>> copy_chunk(proto::CopyChunkRequest request);

  // Records the sessions that a repair of the chunk has asked in vain.
  void record_repair(const ChunkKey& key, SessionIds exhausted_session_ids);
  // True if a holder that hosts do not read may have intact copies of the chunk's bad blocks.
  // Requires a replica of the group.
  bool has_untried_repair_source(const ChunkKey& key) const;

  // Requires a replica of the group. It serves none of these blocks.
  const MissingBlocks& get_missing_blocks(std::uint32_t group_index) const {
    return replicas_.at(group_index).missing_blocks;
  }
  // True if the chunk's unwritten blocks are lost instead of zero.
  bool has_lost_blocks(const ChunkKey& key) const;
  bool is_caught_up(std::uint32_t group_index) const { return get_catch_up_id(group_index) != 0; }
  // True if the replica holds every write that completed under `map_version` or an earlier one.
  bool has_completed_writes(std::uint32_t group_index, std::uint64_t map_version) const;
  // True if the shard is no holder of the group, even in the maps of the writes that it admitted.
  bool may_release_group(std::uint32_t group_index) const;
  void fill_status(proto::ShardStatus& status) const;

 private:
  struct Replica {
    proto::ReplicaState state = proto::REPLICA_STATE_UNSPECIFIED;
    std::uint64_t group_version = 0;
    std::uint64_t catch_up_id = 0;
    bool is_on_bound_device = false;
    bool is_lost = false;     // No in-sync replica is complete.
    bool is_blocked = false;  // An in-sync replica is suspended but cannot be evicted.
    // The catch-up was running when the group became blocked, by the only blocking node. After
    // wider failures, unpaced copies would cost the paid rates
    // (journal/decisions/suspension-evidence.md).
    bool is_urgent = false;
    Duration list_timeout{};
    // These two are as in proto::ReplicaStatus.
    bool has_started_empty = false;
    bool needs_verification = true;
    SessionIds merged_session_ids;
    std::map<ChunkKey, SessionIds> exhausted_session_ids;
    MissingBlocks missing_blocks;
    Future<> catch_up;
    Future<> reconciliation;
    Future<> verification;

    bool has_exhausted_session(const ChunkKey& key, std::uint64_t session_id) const {
      const auto chunk = exhausted_session_ids.find(key);
      return chunk != exhausted_session_ids.end() && chunk->second.contains(session_id);
    }
  };
  // The source's state when the merge started.
  struct SourceState {
    bool is_caught_up;
    bool is_complete;
    bool has_missing_blocks;
  };

  struct MergeOptions {
    bool requires_caught_up_source = false;  // One with missing blocks suffices.
    bool skips_empty_start = false;          // Nothing is copied from a source that started empty.
    bool skips_data = false;
    bool blocks_reads = false;                // It does not queue behind rebuilds.
    MissingBlocks* missing_blocks = nullptr;  // As in CopySource.
  };

  Replica& create_replica(std::uint32_t group_index);
  void fill_holder_status(const Replica& replica, proto::ReplicaStatus& entry) const;
  const Replica* find_replica(std::uint32_t group_index) const;
  bool is_device_recorded() const;
  // False while the device may hold records of the group from before its latest accepted loss.
  bool has_current_history(std::uint32_t group_index) const;
  // True for an inactive holder whose records, if any, precede the latest accepted loss.
  bool has_only_abandoned_data(std::uint32_t group_index) const;
  Status validate_history(std::uint32_t group_index, std::uint64_t loss_version) const;
  bool is_complete(std::uint32_t group_index) const;
  static Status make_lost_group_error(std::uint32_t group_index);
  Status make_refusal(std::uint32_t group_index, std::uint64_t map_version,
                      std::string_view reason) const;
  Status validate_group_version(std::uint32_t group_index, std::uint64_t group_version) const;
  Future<> catch_up(std::uint32_t group_index, Replica& replica);
  Future<Status> merge_sources(std::uint32_t group_index, Replica& replica);
  Future<Result<SourceState>> merge_source(std::uint32_t group_index, Replica& replica,
                                           std::uint32_t source_id, MergeOptions options);
  Future<Status> copy_different_chunks(std::uint32_t group_index, CopySource source,
                                       const proto::ListChunksResponse& list, MergeOptions options);
  void start_background_tasks(std::uint32_t group_index, Replica& replica);
  Future<> reconcile_holders(std::uint32_t group_index, Replica& replica);
  Future<> verify_replica(std::uint32_t group_index, Replica& replica);

  ShardContext context_;
  placement::DeviceId device_id_;
  const std::uint64_t& session_id_;
  std::uint64_t max_admitted_map_version_ = 0;
  std::uint64_t last_catch_up_id_ = 0;
  Semaphore copying_groups_;    // For urgent rebuilds.
  Semaphore routine_groups_;    // For paced ones, which start no chunk during an urgent copy.
  Semaphore comparing_groups_;  // For merges that block reads.
  // By the source's address. They keep a slow source from taking every routine permit.
  std::map<std::string, Semaphore> source_groups_;
  int urgent_copy_count_ = 0;
  TimePoint routine_start_time_;  // Urgent copies may be waiting for their listings until then.
  Condition copy_ended_;
  // The groups that were empty when they admitted a write ahead of the map.
  std::set<std::uint32_t> early_group_indexes_;
  std::map<std::uint32_t, Replica> replicas_;  // By group index.
  Future<> compaction_;
};

}  // namespace twinblk::storage
