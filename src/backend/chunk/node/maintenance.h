#pragma once

// The background tasks of a storage shard. Each runs until its Future is destroyed.

#include "backend/chunk/node/replica_set.h"

namespace twinblk::storage {

// Reads the whole chunk, and returns the indexes of its bad blocks. A scrub is paced.
Future<Result<std::vector<std::uint32_t>>> find_bad_blocks(ChunkStore& store, ChunkKey key,
                                                           bool is_scrub = false);

// Verifies every block table and data block at least once in `interval`; a small store is verified
// more often. Damage is left to repair_bad_blocks() and to catch-up.
Future<> scrub_chunks(ShardContext context, Duration interval);

// Replaces bad blocks by another replica's copy of the same or a newer version.
Future<> repair_bad_blocks(ShardContext context, ReplicaSet& replicas);

// Erases the chunks of groups that moved to other shards.
Future<> release_moved_groups(ShardContext context, const ReplicaSet& replicas);

// Erases the chunks of volumes that the managers report as deleted.
Future<> release_deleted_volumes(ShardContext context, Duration interval);

}  // namespace twinblk::storage
