#pragma once

// The methods with which hosts read from a storage shard. They validate the requests.

#include "backend/chunk/node/replica_set.h"
#include "proto/control.pb.h"

namespace twinblk::storage {

inline constexpr int kMaxRequestElementCount = 16384;

// Fails with kInvalidArgument unless `range` lies within one chunk of a volume.
Result<ChunkKey> locate_range(const Geometry& geometry, std::uint64_t volume_id, BlockRange range);

Future<Result<Message<proto::ReadBlocksResponse>>> read_blocks(
    ChunkStore& store, ReplicaSet& replicas, Message<proto::ReadBlocksRequest> request);

// The ranges are exact for the first few hundred chunks with data, and whole chunks after that.
Future<Result<Message<proto::FindAllocatedResponse>>> find_allocated_blocks(
    ChunkStore& store, ReplicaSet& replicas, Message<proto::FindAllocatedRequest> request);

}  // namespace twinblk::storage
