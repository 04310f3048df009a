#pragma once

#include "host/log/format/log_format.h"
#include "io/device/device.h"
#include "io/loop/event_loop.h"

namespace twinblk::log_internal {

struct LoadedCheckpoint {
  Checkpoint checkpoint;
  std::uint64_t copy_index = 0;
};

// Returns the newest valid copy, or formats a blank device.
Future<Result<LoadedCheckpoint>> load_checkpoint(EventLoop& loop, Device& device,
                                                 std::uint64_t segment_size_bytes);

// Writes one copy and then the other, so that a crash leaves at least one. Nothing may depend on
// the checkpoint before this completes; after that, either copy suffices.
Future<Status> write_checkpoint(Device& device, Checkpoint checkpoint,
                                std::uint64_t first_copy_index);

}  // namespace twinblk::log_internal
