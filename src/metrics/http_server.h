#pragma once

#include <functional>
#include <string>
#include <thread>

#include "base/status.h"
#include "io/file_descriptor.h"

namespace twinblk {

// Answers `GET /metrics` on a thread of its own, once for each connection. No client can delay
// another by being idle or slow.
// `socket` listens. `render_metrics` runs on the returned thread, until that is destroyed.
Result<std::jthread> start_http_thread(FileDescriptor socket,
                                       std::function<std::string()> render_metrics);

}  // namespace twinblk
