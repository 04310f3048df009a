#pragma once

// Both sides of CopyChunkRequest, which catch-up and repair share.

#include <cstdint>
#include <functional>
#include <vector>

#include "backend/chunk/node/chunk_store.h"
#include "proto/storage.pb.h"
#include "rpc/rpc_client.h"

namespace twinblk::storage {

class MissingBlocks;

// The most data blocks in one background transfer. A device cannot interrupt a large one for a
// floor read, so they are smaller under congestion.
inline std::uint32_t get_transfer_block_count(bool is_congested) {
  return is_congested ? qos::BackgroundPacer::kPrepaidCost * kPaidIoBytes / kBlockSize
                      : placement::kMaxMessageBlockCount;
}

struct CopySource {
  Endpoint endpoint;
  // Catch-up requires the source to keep both. A repair leaves them zero.
  std::uint64_t group_version = 0;
  std::uint64_t session_id = 0;
  std::uint64_t loss_version = 0;  // Of the group. The source's data must belong to it.
  // If set, nothing is stored once it returns true. Catch-up is cancelled instead.
  std::function<bool()> is_outdated;
  // If set, it is called when the source has an intact copy of one of the bad blocks.
  std::function<void()> on_intact_copy;
  // Destage waits for the copy, so it is not paced. Requests with earlier deadlines still pass it.
  bool is_urgent = false;
  // If set, the copy adds what does not fit to it instead of failing with kNoSpace.
  MissingBlocks* missing_blocks = nullptr;
};

// Merges the source's blocks that are newer than the store's, and its copies of `bad_blocks`.
Future<Status> copy_chunk(ChunkStore& store, RpcClient& rpc_client, CopySource source, ChunkKey key,
                          std::vector<std::uint32_t> bad_blocks);

// Returns the response without its session_id.
Future<Result<Message<proto::CopyChunkResponse>>> serve_chunk_copy(ChunkStore& store, ChunkKey key,
                                                                   proto::CopyChunkRequest request);

}  // namespace twinblk::storage
