#pragma once

#include <memory>

#include "backend/api/committing_volume.h"
#include "io/loop/call_channel.h"

namespace twinblk {

// Returns a HostBackend for the caller of `channel` that forwards to `backend`, which belongs to
// its worker and outlives the result. Destage encrypts and sends every byte, which must not delay
// guest requests (journal/decisions/host-threads.md).
std::unique_ptr<HostBackend> create_threaded_backend(std::unique_ptr<CallChannel> channel,
                                                     HostBackend& backend);

}  // namespace twinblk
