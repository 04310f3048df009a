#pragma once

// The source blocks that a salvage could not read, as its record stores them.

#include <cstddef>
#include <vector>

#include "base/types.h"
#include "proto/admin.pb.h"
#include "proto/manager.pb.h"

namespace twinblk {

// Bounds the record, which every batch of a salvage rewrites, to about 20 KiB.
inline constexpr std::size_t kMaxUnreadableRangeCount = 4096;

// `ranges` is sorted, disjoint and follows those of `salvage`. Beyond kMaxUnreadableRangeCount the
// nearest ranges are joined, so the list still covers every block, and the block count stays exact.
void append_unreadable_ranges(const std::vector<BlockRange>& ranges, proto::Salvage& salvage);

// Sets volume.unreadable_ranges.
void describe_unreadable_ranges(const proto::Salvage& salvage, admin::v1::Volume& volume);

}  // namespace twinblk
