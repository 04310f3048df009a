#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>

#include "io/cpu_affinity.h"
#include "io/device/device.h"
#include "io/loop/uring_event_loop.h"

namespace twinblk {

enum class FileAllocation : std::uint8_t {
  kWritten,  // Every block is written at creation, so that a synced write changes no metadata.
  kSparse,   // Blocks are allocated by their first write.
};

struct DeviceFileOptions {
  std::filesystem::path path;
  // The size of the file that is created if `path` does not exist: a multiple of kBlockSize, or
  // zero to require that it exists. An existing file or block device keeps its own size.
  std::uint64_t size_bytes = 0;
  FileAllocation allocation = FileAllocation::kWritten;
  // On tmpfs, copy through a shared mapping, because system calls serialize all threads on the
  // file's inode lock. It requires a fully written file, and formats that tolerate a write which a
  // kill tears at any byte. journal/decisions/device-submission.md has the measurements.
  bool should_map_tmpfs = false;
  // The kernel keeps the lock of a killed process until its last write has completed.
  Duration lock_timeout = std::chrono::seconds(2);
  // It takes no lock and creates no file, so another process may change the contents meanwhile.
  bool is_read_only = false;
  // For benchmarks only: a mapped file is accessed through an EmulatedDrive on these CPUs. It runs
  // the code of an NVMe device, but a kill can tear a sector (journal/decisions/emulated-drive.md).
  CpuList emulated_drive_cpus;
};

// A regular file or block device, opened exclusively. Copies share the descriptor, which stays open
// until every copy and every Device is destroyed. Thread-safe.
class DeviceFile {
 public:
  // Blocks, for as long as writing a new file takes. A crash leaves either no file or a complete
  // one. Returns kFailedPrecondition if the file is already open, in this process or another, and
  // kTimeout if only the operations of an ended process keep it open. It does not sync the file.
  static Result<DeviceFile> open(const DeviceFileOptions& options);

  // Rounded down to whole blocks.
  std::uint64_t get_size_bytes() const;
  // True on tmpfs, whose contents do not survive a power loss.
  bool is_memory_backed() const;

  // Returns a Device for a block-aligned range, for use on the thread of `loop`. A failed write or
  // sync on one range fails all ranges. Its destructor waits for the operations in the kernel. If
  // they hang, it abandons them, and no other device of `loop` completes an operation afterwards.
  std::unique_ptr<Device> create_device(UringEventLoop& loop, std::uint64_t offset,
                                        std::uint64_t size_bytes) const;

  struct State;

 private:
  explicit DeviceFile(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

}  // namespace twinblk
