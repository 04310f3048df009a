#pragma once

// Where a released version stored the blocks of an image; see docs/reference/formats/conversion.md.
// With empty `exponents`, as for a volume, the object has the blocks in their own order.

#include <string_view>
#include <vector>

#include "base/types.h"

namespace twinblk::conversion {

// Returns where the object has the longest prefix of `range` that is consecutive there.
BlockRange map_to_object(std::string_view exponents, BlockRange range);

// Divides `ranges` into parts that are consecutive in the object, in the object's order.
std::vector<BlockRange> sort_by_object_block(std::string_view exponents,
                                             const std::vector<BlockRange>& ranges);

}  // namespace twinblk::conversion
