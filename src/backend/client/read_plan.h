#pragma once

#include <span>
#include <vector>

#include "backend/api/stripe_store.h"
#include "backend/client/piece_decoder.h"
#include "proto/stripe_unit.pb.h"

namespace twinblk::stripe {

struct ReadLimits {
  std::uint32_t max_gap_page_count = 0;  // Runs that are this close share a device operation.
  std::uint32_t max_piece_page_count = 1;
};

// The requests for the runs of one stripe. Their rows, in order, are the pages of the runs.
struct PiecePlan {
  absl::InlinedVector<ReadPiece, 1> pieces;
  // The concatenation of the pieces' destinations. It is empty unless a run spans pieces.
  Buffer destination;
};

// Fails with kInvalidArgument unless the runs are sorted and inside the stripe.
Result<PiecePlan> plan_pieces(const StripePointer& stripe, ErasureCode code,
                              std::span<const PageRun> runs, ReadLimits limits);

// Returns the pages of each run, given the rows of each piece. A run is copied only if it spans
// pieces, and the rows of one of them are not in its destination.
std::vector<Buffer> assemble_runs(std::span<const PageRun> runs, const PiecePlan& plan,
                                  std::span<const Buffer> piece_rows);

// The server's side. Both require a nonzero page count for each of `first_pages`.

using DeviceReads = absl::InlinedVector<BlockRange, 1>;

// Returns the pages of the unit that each device operation of `request` reads.
DeviceReads plan_device_reads(const proto::ReadUnitRequest& request);
// Returns the pages of the request's runs, given those of each of `reads`.
BufferList select_requested_pages(const proto::ReadUnitRequest& request, const DeviceReads& reads,
                                  const BufferList& read_pages);

}  // namespace twinblk::stripe
