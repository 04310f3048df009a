#pragma once

#include <cstdint>
#include <memory>

#include "io/device/device_file_state.h"

namespace twinblk::file_device_internal {

// Starts BLKDISCARD on a new thread, since io_uring has no such operation before Linux 6.12. At its
// end, the returned eventfd gets the errno plus one. Returns null if nothing was started.
std::shared_ptr<FileDescriptor> start_block_discard(std::shared_ptr<DeviceFile::State> file,
                                                    std::uint64_t offset, std::uint64_t size_bytes);

}  // namespace twinblk::file_device_internal
