#pragma once

#include <poll.h>

#include <cstdint>
#include <memory>
#include <string>

#include "base/buffer.h"
#include "base/status.h"
#include "base/types.h"
#include "bench/read_verifier.h"
#include "io/machine.h"

struct nbd_handle;

namespace twinblk {

struct NbdRequest {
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

// A non-blocking libnbd connection, used by one thread at a time.
class NbdConnection {
 public:
  static Result<NbdConnection> connect_to_uri(const std::string& nbd_uri, Duration timeout);

  std::uint64_t get_size_bytes() const;

  // `request` keeps its address until is_complete is set or the connection is destroyed.
  Status send_request(NbdRequest& request);

  pollfd get_poll_descriptor() const;
  // Transfers what the socket allows and completes requests. Fails if the connection is lost.
  Status process_events(const pollfd& descriptor);

 private:
  struct HandleDeleter {
    void operator()(nbd_handle* handle) const;
  };

  std::unique_ptr<nbd_handle, HandleDeleter> handle_;
  int socket_ = -1;
};

}  // namespace twinblk
