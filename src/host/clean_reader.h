#pragma once

#include <vector>

#include "backend/backend.h"
#include "host/dirty_index.h"

namespace twinblk {

// Returns sorted extents for the blocks of `range` outside `dirty_extents`, which are sorted. One
// backend read spans short dirty extents; their stale contents, or an error in them, are discarded
// (I10). Every read begins before the function returns, unless it repeats a failed one.
Future<Result<std::vector<Extent>>> read_clean_blocks(BackendVolume& backend, BlockRange range,
                                                      const DirtyExtents& dirty_extents);

}  // namespace twinblk
