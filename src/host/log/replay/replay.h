#pragma once

#include <memory>

#include "host/log/log_state.h"

namespace twinblk::log_internal {

// Formats the device or rebuilds the state from it. Every segment is then sealed or free: the log
// never appends to a segment of an earlier process.
Future<Result<std::unique_ptr<LogState>>> replay_log(EventLoop& loop, Device& device,
                                                     std::uint64_t segment_size_bytes);

}  // namespace twinblk::log_internal
