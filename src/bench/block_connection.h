#pragma once

#include <poll.h>

#include <cstdint>

#include "base/buffer.h"
#include "base/status.h"
#include "base/types.h"
#include "bench/read_verifier.h"
#include "io/machine.h"

namespace twinblk {

struct LoadRequest {
  BlockRange range;
  bool is_write = false;
  Buffer data;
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

  // `request` keeps its address until is_complete is set or the connection is destroyed.
  virtual Status send_request(LoadRequest& request) = 0;

  virtual pollfd get_poll_descriptor() const = 0;
  // Transfers what it can and completes requests. Fails if the connection is lost.
  virtual Status process_events(const pollfd& descriptor) = 0;
  // Called while a reply is late, for a connection whose loss does not cause an event.
  virtual Status check_connection() const { return {}; }
};

}  // namespace twinblk
