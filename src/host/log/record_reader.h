#pragma once

// Reads of indexed records. Each pins its segments, so it finishes even if a record is freed or
// relocated meanwhile, and must therefore be cancelled only together with the log.

#include <string_view>
#include <vector>

#include "host/log/log_state.h"

namespace twinblk::log_internal {

Status make_record_error(ErrorCode code, const RecordKey& key, std::string_view cause);

// As read_record_data(), but fails with kTimeout if the read hangs while the device completes a
// later one. Until that read ends, the same record fails at once. The caller pins the segment.
Future<Result<BlockData>> read_unless_hung(LogState& state, RecordSlot slot, BlockRange range);

// The same for read_unverified_record().
Future<Result<BlockData>> read_unverified_unless_hung(LogState& state, RecordSlot slot,
                                                      bool zeroes_unreadable_pages);

// Returns true if the first page of either checkpoint is readable.
Future<bool> probe_device(LogState& state);

// See WriteLog::read(). `range` lies inside the data record `entry`.
Future<> read_record(LogState& state, LogEntry entry, BlockRange range,
                     Promise<Result<BlockData>> result);

// See WriteLog::read_records().
Future<> read_whole_records(LogState& state, std::vector<RecordKey> keys,
                            Promise<std::vector<BlockData>> result);

}  // namespace twinblk::log_internal
