#pragma once

#include <functional>
#include <memory>

#include "backend/backend.h"
#include "daemon/worker_thread.h"

namespace twinblk {

using BackendFactory = std::function<Result<std::shared_ptr<Backend>>(UringEventLoop& loop)>;

// Returns a Backend for `loop` that forwards to one which `factory` creates on a thread of its own.
// Destage encrypts and sends every byte three times, which must not delay guest requests
// (journal/host-threads.md).
Future<Result<std::unique_ptr<Backend>>> create_threaded_backend(UringEventLoop& loop,
                                                                 BackendFactory factory);

}  // namespace twinblk
