#pragma once

#include <span>
#include <vector>

#include "backend/api/stripe_store.h"
#include "backend/client/piece_decoder.h"

namespace twinblk::stripe {

struct ReadLimits {
  std::uint32_t max_gap_page_count = 0;  // Runs that are this close share a device operation.
  std::uint32_t max_piece_page_count = 1;
};

using ReadPieces = absl::InlinedVector<ReadPiece, 1>;

// Divides the runs of one stripe into requests. The expected pages of the pieces, in order, are the
// pages of the runs. Fails with kInvalidArgument unless the runs are sorted and inside the stripe.
Result<ReadPieces> plan_pieces(const StripePointer& stripe, ErasureCode code,
                               std::span<const PageRun> runs, ReadLimits limits);

// Returns the pages of each run, given the rows of each piece. Only a run that spans pieces is
// copied.
std::vector<Buffer> assemble_runs(std::span<const PageRun> runs, std::span<const ReadPiece> pieces,
                                  std::span<const Buffer> piece_rows);

}  // namespace twinblk::stripe
