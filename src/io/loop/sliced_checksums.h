#pragma once

// Checksums of more than kMaxSmallBytes, as background work.

#include "base/checksum.h"
#include "io/loop/event_loop.h"

namespace twinblk {

// As BlockData::from_bytes() and BlockData::verify_checksums().
Future<BlockData> compute_checksums_in_slices(EventLoop& loop, Buffer bytes);
Future<Status> verify_checksums_in_slices(EventLoop& loop, BlockData data);

}  // namespace twinblk
