#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>

#include "io/device/emulated_drive.h"
#include "io/device/file_device.h"
#include "io/file_descriptor.h"

namespace twinblk {

struct DeviceFile::State {
  std::string path;
  FileDescriptor descriptor;
  std::uint64_t size_bytes = 0;
  bool is_memory_backed = false;
  bool is_block_device = false;
  bool is_inline = false;  // Its operations run on the calling thread instead of io_uring.
  bool has_blocking_file_system = false;  // A regular file that is not on tmpfs.
  bool is_sparse = false;  // A regular file that was opened with FileAllocation::kSparse.
  std::shared_ptr<std::byte> mapping;  // Of the whole file; see should_map_tmpfs.
  std::unique_ptr<file_device_internal::EmulatedDrive> emulated_drive;  // It owns the mapping.
  // The errno of the first failed write or sync, or zero.
  std::atomic<int> failure_errno = 0;
};

}  // namespace twinblk
