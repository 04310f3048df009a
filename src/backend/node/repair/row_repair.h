#pragma once

#include "backend/node/repair/unit_rebuild.h"

namespace twinblk::stripe {

// Computes each page of a unit from the same row of `request.sources`, which may all be damaged.
// A row may have unreadable pages, and one wrong page if two others are redundant. The caller
// verifies the result against the damaged unit's digest.
Future<Result<BlockData>> decode_unit_by_rows(ServerContext& context, RebuildRequest request);

}  // namespace twinblk::stripe
