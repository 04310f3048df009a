#pragma once

// Device access to one segment. The caller keeps the segment from being reused meanwhile.

#include <span>

#include "host/log/format/log_format.h"
#include "host/log/format/summary_builder.h"
#include "host/log/replay/segment_scan.h"
#include "io/device/device.h"
#include "io/loop/event_loop.h"

namespace twinblk::log_internal {

// Returns the verified blocks `range`, which lie inside the data record `slot`.
Future<Result<BlockData>> read_record_data(EventLoop& loop, Device& device, SegmentIdentity segment,
                                           RecordSlot slot, BlockRange range);

// Returns the stored pages of a data record with the checksums of its batch header, which a bad
// block does not match.
Future<Result<BlockData>> read_unverified_record(Device& device, SegmentIdentity segment,
                                                 RecordSlot slot, bool zeroes_unreadable_pages);

Future<Result<EntryList>> read_summary(Device& device, SegmentIdentity segment);
Future<Status> write_summary(Device& device, const SegmentIdentity& segment, BufferList pages);

// Reads the whole segment. It skips a few unreadable pages, and fails if there are many.
Future<Result<SegmentFindings>> scan_segment(Device& device, SegmentIdentity segment);

// As verify_digest(). Above kSliceBlockCount, it is background work.
inline constexpr std::uint64_t kSliceBlockCount = 8;
Future<std::optional<BlockData>> verify_digest_in_slices(EventLoop& loop, Buffer bytes,
                                                         RecordSlot slot);

}  // namespace twinblk::log_internal
