#pragma once

#include <atomic>
#include <cstdint>
#include <string>

#include "io/file_descriptor.h"
#include "io/file_device.h"

namespace twinblk {

struct DeviceFile::State {
  std::string path;
  FileDescriptor descriptor;
  std::uint64_t size_bytes = 0;
  bool is_memory_backed = false;
  // The errno of the first failed write or sync, or zero.
  std::atomic<int> failure_errno = 0;
};

}  // namespace twinblk
