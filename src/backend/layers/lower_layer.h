#pragma once

// Combines a layer's answers with those of the layer below it.

#include <cstdint>
#include <memory>
#include <vector>

#include "backend/api/backend.h"

namespace twinblk {

// What supplies the unwritten blocks below `block_count`. The default supplies none.
struct LowerLayer {
  std::shared_ptr<BackendVolume> volume;
  std::uint64_t block_count = 0;
};

// Replaces the unwritten blocks of `extents` with what `layer` has there.
Future<Result<std::vector<Extent>>> add_lower_layer(std::vector<Extent> extents, BlockRange range,
                                                    LowerLayer layer, ReadPayer payer);
// The same for the answer to find_written_ranges(range).
Future<Result<WrittenRanges>> add_lower_layer(WrittenRanges written, BlockRange range,
                                              LowerLayer layer, ReadPayer payer);
// The same for a layer that cannot be listed. All that it supplies counts as allocated.
WrittenRanges add_unreadable_layer(WrittenRanges written, BlockRange range,
                                   const LowerLayer& layer);

}  // namespace twinblk
