#pragma once

#include "backend/chunk/node/forwarded_blocks.h"
#include "backend/chunk/node/pending_writes.h"
#include "backend/chunk/node/replica_set.h"

namespace twinblk::storage {

// Executes the hosts' writes on one shard. It validates the requests.
class HostWrites {
 public:
  // `session_id` is the shard's, and `poll_time` is when a manager last asked for its status.
  HostWrites(ShardContext context, ReplicaSet& replicas, const std::uint64_t& session_id,
             const TimePoint& poll_time)
      : context_(context),
        replicas_(replicas),
        session_id_(session_id),
        poll_time_(poll_time),
        forwarded_blocks_(context.loop),
        pending_writes_(context.loop) {}

  Future<Result<Message<proto::WriteBlocksResponse>>> write_blocks(
      Message<proto::WriteBlocksRequest> request);

  ForwardedBlocks& get_forwarded_blocks() { return forwarded_blocks_; }

 private:
  Status admit_updates(const std::vector<ChunkUpdate>& updates, std::uint64_t map_version);
  Future<Status> commit_updates(proto::WriteBlocksRequest request,
                                std::vector<ChunkUpdate> updates);

  ShardContext context_;
  ReplicaSet& replicas_;
  const std::uint64_t& session_id_;
  const TimePoint& poll_time_;
  ForwardedBlocks forwarded_blocks_;
  PendingWrites pending_writes_;
};

}  // namespace twinblk::storage
