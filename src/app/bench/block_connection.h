#pragma once

#include <absl/container/inlined_vector.h>
#include <poll.h>

#include <cstdint>
#include <span>

#include "app/bench/read_verifier.h"
#include "base/buffer.h"
#include "base/status.h"
#include "base/types.h"
#include "io/machine.h"

namespace twinblk {

struct LoadRequest {
  std::span<std::byte> get_block(std::uint64_t index) const {
    const std::uint64_t offset = index * kBlockSize;
    const std::uint64_t segment_bytes = segments.front().size();
    return segments[offset / segment_bytes].subspan(offset % segment_bytes, kBlockSize);
  }

  BlockRange range;
  bool is_write = false;
  // The memory that the connection transfers. All but the last have the same size, in whole blocks.
  absl::InlinedVector<std::span<std::byte>, 4> segments;
  Buffer storage;                           // Backs `segments`, unless the connection does.
  std::uint64_t processed_block_count = 0;  // Generated for a write, or verified for a read.
  ReadVerdict verdict;                      // The worst of the verified blocks.
  TimePoint scheduled_time;
  TimePoint sent_time;
  TimePoint completed_time;
  int error_number = 0;
  ReadVerifier::Operation operation;
  bool is_complete = false;
};

// A non-blocking connection to one volume, used by one thread at a time.
class BlockConnection {
 public:
  virtual ~BlockConnection() = default;

  virtual std::uint64_t get_size_bytes() const = 0;

  virtual void allocate_segments(LoadRequest& request) {
    request.storage = Buffer::allocate(request.range.get_size_bytes());
    request.segments = {request.storage.get_mutable_bytes()};
  }
  virtual void free_segments(LoadRequest& /*request*/) {}

  // `request` keeps its address until is_complete is set or the connection is destroyed.
  virtual Status send_request(LoadRequest& request) = 0;

  // False only if the descriptor has no event that matters. Makes no system call.
  virtual bool may_have_events() const { return true; }
  virtual pollfd get_poll_descriptor() const = 0;
  // Transfers what it can and completes requests. Fails if the connection is lost.
  virtual Status process_events(const pollfd& descriptor) = 0;
  // Called while a reply is late, for a connection whose loss does not cause an event.
  virtual Status check_connection() const { return {}; }
};

}  // namespace twinblk
