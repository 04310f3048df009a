#pragma once

#include <cstdint>
#include <optional>

#include "base/buffer.h"
#include "base/future.h"
#include "base/status.h"

namespace twinblk {

enum class Durability : std::uint8_t {
  kVolatile,  // Durable only after a sync() that starts after the write completes.
  kSynced,    // Durable on completion.
};

// The space of a sparse file whose file system cannot hold all of it.
struct BackingSpace {
  std::uint64_t used_bytes = 0;       // By the whole file, which other devices may share.
  std::uint64_t available_bytes = 0;  // Excludes a margin for metadata and concurrent writes.
};

// A fixed-size block device, used by one thread. A new device reads as zeroes. Offsets and sizes
// are multiples of kBlockSize. Concurrent operations complete in any order. A crash keeps or drops
// each 512-byte sector that is not yet durable. Destroying a Future does not cancel its operation.
// After one failed write or sync, every later write and sync fails with kIoError. The exception
// is kNoSpace from a write to a sparse file: any of its sectors may be stored, and it may be
// repeated.
class Device {
 public:
  virtual ~Device() = default;

  virtual std::uint64_t get_size_bytes() const = 0;
  virtual Future<Result<Buffer>> read(std::uint64_t offset, std::uint64_t size_bytes) = 0;
  // Only the total size must be whole blocks, but block-aligned buffers avoid a copy.
  virtual Future<Status> write(std::uint64_t offset, BufferList data, Durability durability) = 0;
  virtual Future<Status> sync() = 0;
  // Frees the space of a range, whose contents become unspecified. An error does not fail the
  // device.
  virtual Future<Status> discard(std::uint64_t /*offset*/, std::uint64_t /*size_bytes*/) {
    return Future<Status>::make_ready(Status(ErrorCode::kUnsupported, "the device cannot discard"));
  }
  // Returns nothing if every block can be written.
  virtual std::optional<BackingSpace> get_backing_space() const { return std::nullopt; }
  // If false, the end of the process can interrupt a write inside a sector. Its aligned 8-byte
  // words remain atomic, and the first one of a write is stored before any other.
  virtual bool has_atomic_sectors() const { return true; }
};

}  // namespace twinblk
