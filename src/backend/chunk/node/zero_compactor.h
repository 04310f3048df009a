#pragma once

// Keeps discarded chunks from occupying a record each. journal/decisions/discard-records.md has the
// argument.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "backend/chunk/node/chunk_index.h"
#include "backend/chunk/node/chunk_update.h"
#include "base/future.h"
#include "proto/storage.pb.h"

namespace twinblk::storage {

class ChunkStore;
class ReplicaSet;
struct ShardContext;

// Decides which compactions a shard queues. Its state is in memory, and a start examines every
// group again.
class ZeroCompactor {
 public:
  explicit ZeroCompactor(const ChunkIndex& index)
      : index_(index), examined_ids_(index.get_geometry().group_count) {}

  // Follows the updates of a host's write, which the caller queues before its next suspension,
  // with the compaction of the chunks that they leave without data.
  void add_compactions(const ReplicaSet& replicas, const proto::WriteBlocksRequest& request,
                       std::vector<ChunkUpdate>& updates);

  // Compacts what a write could not: the records found at a start, and those that a replica
  // received while it was catching up. Runs until the Future is destroyed.
  Future<> compact_continuously(ShardContext context, const ReplicaSet& replicas);

 private:
  Future<bool> compact_group(ShardContext context, const ReplicaSet& replicas,
                             std::uint32_t group_index);
  Future<std::vector<ChunkUpdate>> list_compactions(ShardContext context,
                                                    const ReplicaSet& replicas,
                                                    std::uint32_t group_index, bool is_exact);
  void record_image_size(VolumeId volume_id, std::uint64_t image_block_count);
  std::uint32_t get_image_chunk_count(const ReplicaSet& replicas, const ChunkKey& key) const;

  const ChunkIndex& index_;
  // By group: the replica's catch-up id at its last examination, or nothing if another is due.
  std::vector<std::optional<std::uint64_t>> examined_ids_;
  absl::flat_hash_map<VolumeId, std::uint32_t> image_chunk_counts_;
  // The groups that are examined again once a write has stated the volume's image size.
  absl::flat_hash_map<VolumeId, absl::flat_hash_set<std::uint32_t>> waiting_groups_;
};

// Sets the fields of a listed record that describe a zero range, if it is one.
void encode_zero_range(const ChunkRecord& record, proto::ChunkDigest& entry);

// Merges a zero range from another replica's listing.
Future<Status> merge_zero_range(ChunkStore& store, std::uint32_t group_index,
                                proto::ChunkDigest entry);

}  // namespace twinblk::storage
