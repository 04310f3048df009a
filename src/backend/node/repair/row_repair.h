#pragma once

#include "backend/node/repair/unit_rebuild.h"

namespace twinblk::stripe {

// Computes each page of a unit from the same row of `request.sources`, which may all be damaged.
// A row may have unreadable pages, and one wrong page if two others are redundant. A row with more
// damage yields a marker, which fails a reader's checksum and which later calls treat as
// unreadable. The result is unverified. Fails with kCorruption if no row is decodable.
Future<Result<BlockData>> decode_unit_by_rows(ServerContext& context, RebuildRequest request);

// Replaces the drive's damaged unit with the combination of the rows' possible pages that has its
// digest, even if wrong pages are the majority. Fails with kAlreadyExists if it finds none.
// `request.unit` is marked as damaged.
Future<Status> search_unit_pages(ServerContext& context, DriveStore& drive, RebuildRequest request);

// Fails unless `copy` has the same bytes wherever `source` has a readable page.
Future<Status> compare_unit_rows(ServerContext& context, StripeId stripe_id,
                                 std::uint32_t unit_page_count, UnitLocation source,
                                 UnitLocation copy);

}  // namespace twinblk::stripe
