#pragma once

// The parts of a batch, and their encoding in requests to the replicas.

#include <cstdint>
#include <vector>

#include "backend/api/backend.h"
#include "backend/chunk/client/completed_writes.h"
#include "backend/chunk/placement/discard_cost.h"
#include "backend/chunk/placement/placement_map.h"
#include "base/paid_io.h"
#include "proto/storage.pb.h"

namespace twinblk::backend {

// A bit of Piece::pending_mask that no replica clears.
inline constexpr std::uint32_t kTooFewReplicasBit = 1U << placement::kMaxReplicaCount;

// A part of an extent that lies in one chunk and fits in one message.
struct Piece {
  const Extent* extent;
  BlockRange range;
  std::uint32_t group_index;
  bool is_whole_chunk;
  std::uint64_t group_version = 0;                  // The version under which it was last sent.
  std::uint32_t pending_mask = kTooFewReplicasBit;  // By position in the group.
  TimePoint send_time;
  SessionIndexes session_indexes{};

  double compute_cost() const {
    if (!extent->is_zero()) {
      return static_cast<double>(count_paid_ios(range.get_size_bytes()));
    }
    return is_whole_chunk ? 1.0 / placement::kDiscardedChunksPerIo
                          : static_cast<double>(placement::count_partial_discard_ios(range.count));
  }
};

struct Delivery {
  Piece* piece;
  std::uint64_t group_version;
  std::uint32_t replica_bit;
  // As in proto::WriteBlocksRequest. A repeated delivery has neither.
  std::uint32_t source = 0;
  std::uint32_t fetch_count = 0;
};

// Checks the precondition of BackendVolume::write().
Status validate_extents(const std::vector<Extent>& extents);
// Returns kCorruption if the host's own copy of the data fails its checksums.
Status verify_deliveries(const std::vector<Delivery>& deliveries);
// Adds the extents to `request`, and returns its payload.
BufferList encode_deliveries(const std::vector<Delivery>& deliveries,
                             proto::WriteBlocksRequest& request);

}  // namespace twinblk::backend
