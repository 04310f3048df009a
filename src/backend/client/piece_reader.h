#pragma once

#include "backend/client/client_context.h"
#include "backend/client/piece_decoder.h"

namespace twinblk::stripe {

// Returns the rows of `piece`, each of them verified. It reads the piece's own unit, and
// decodes it from others if that is late, missing or wrong. The errors are those of
// StripeStore::read_pages(). The references outlive the Future.
Future<Result<Buffer>> read_piece(StoreContext& store, const StripeId& stripe_id,
                                  const UnitGroup& group, const ReadPiece& piece, Traffic traffic);

}  // namespace twinblk::stripe
