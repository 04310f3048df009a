#pragma once

// Combines what the frozen replicas of one chunk have answered. It performs no I/O.

#include <span>
#include <vector>

#include "backend/conversion/chunk_format.h"
#include "proto/conversion.pb.h"
#include "rpc/message.h"

namespace twinblk::conversion {

struct BlockCopy {
  BlockVersion version;
  proto::FrozenBlocks::Kind kind = proto::FrozenBlocks::ZERO;
  Buffer bytes;  // Only for DATA, unless the request omitted it.
  // The stored checksum is release 0.1.0's CRC32C, which the block's previous contents may share.
  bool has_weak_checksum = false;

  bool is_zero() const { return kind == proto::FrozenBlocks::ZERO; }
  bool is_unwritten() const { return is_zero() && version == BlockVersion(); }
  bool is_valid() const { return is_zero() || kind == proto::FrozenBlocks::DATA; }
};

struct ReplicaAnswer {
  bool is_complete = false;  // As in proto::FreezeRecord::Variant.
  std::vector<BlockCopy> blocks;
};

// Returns one verified element for each requested block.
Result<std::vector<BlockCopy>> decode_frozen_blocks(const proto::ReadFrozenChunkRequest& request,
                                                    const Message<proto::FrozenBlocks>& response);

// Returns each block's highest valid version among those that the complete replicas have. One
// answer is complete, and all have the same size. A lower version replaces a bad block only with
// `accepts_lower_version`. Fails with kNotFound for a freed block, and with kCorruption for one
// that has no valid copy, or two that differ.
Result<std::vector<BlockCopy>> merge_replicas(std::span<const ReplicaAnswer> answers,
                                              bool accepts_lower_version);

}  // namespace twinblk::conversion
