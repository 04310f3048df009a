#pragma once

// The steps of reading all blocks of a volume, some of which may be lost.

#include <cstdint>
#include <vector>

#include "backend/api/backend.h"

namespace twinblk {

inline constexpr std::uint64_t kScanRegionBlockCount = kGiB / kBlockSize;
inline constexpr std::uint64_t kScanBatchBlockCount = 8 * kMiB / kBlockSize;

// A batch is contiguous, holes included.
std::vector<BlockRange> split_into_batches(const std::vector<BlockRange>& ranges);

// Adds the other extents to `readable`, in any order.
Future<Result<std::vector<BlockRange>>> find_unreadable_ranges(BackendVolume& volume,
                                                               BlockRange range,
                                                               std::vector<Extent>& readable);

}  // namespace twinblk
