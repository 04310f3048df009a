#pragma once

// The methods that hosts call on a storage shard. They validate the requests.

#include "proto/control.pb.h"
#include "storage/replica_set.h"

namespace twinblk::storage {

Future<Result<Message<proto::WriteBlocksResponse>>> write_blocks(
    ChunkStore& store, ReplicaSet& replicas, Message<proto::WriteBlocksRequest> request);

Future<Result<Message<proto::ReadBlocksResponse>>> read_blocks(
    ChunkStore& store, ReplicaSet& replicas, Message<proto::ReadBlocksRequest> request);

// The ranges are exact for the first few hundred chunks with data, and whole chunks after that.
Future<Result<Message<proto::FindAllocatedResponse>>> find_allocated_blocks(
    ChunkStore& store, ReplicaSet& replicas, Message<proto::FindAllocatedRequest> request);

}  // namespace twinblk::storage
