#pragma once

// Device access to one segment. The caller keeps the segment from being reused meanwhile.

#include <span>

#include "io/device.h"
#include "log/log_format.h"

namespace twinblk::log_internal {

// Returns the verified blocks `range`, which lie inside the data record `slot`.
Future<Result<BlockData>> read_record_data(Device& device, SegmentIdentity segment, RecordSlot slot,
                                           BlockRange range);

Future<Result<EntryList>> read_summary(Device& device, SegmentIdentity segment);
Future<Status> write_summary(Device& device, const SegmentIdentity& segment,
                             std::span<const LogEntry> entries, std::uint64_t high_water_mark);

// Reads the whole segment and returns the entries whose batch header and data are intact. It skips
// a few unreadable pages, and fails if there are many.
Future<Result<EntryList>> scan_segment(Device& device, SegmentIdentity segment);

}  // namespace twinblk::log_internal
