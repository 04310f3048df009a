#pragma once

#include <chrono>

#include "base/types.h"

namespace twinblk {

// A sector of a log counts as lost once its reads have failed for this long on a device that
// completes other reads.
inline constexpr Duration kBadSectorTimeout = std::chrono::minutes(5);

}  // namespace twinblk
