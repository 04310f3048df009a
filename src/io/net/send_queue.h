#pragma once

#include <cstdint>
#include <optional>

#include "io/net/network.h"

namespace twinblk {

// The transport's view of one connection. It depends on neither process's CPU time.
struct SendQueueState {
  std::uint64_t acknowledged_bytes = 0;  // Since the connection began.
  // In the network, or waiting for it. Bytes that wait for the peer to read are excluded.
  std::uint64_t pending_bytes = 0;
  // The peer may delay the acknowledgement of this many bytes until its application answers.
  std::uint64_t segment_bytes = 0;
  Duration min_round_trip{};
  std::uint64_t received_bytes = 0;
  // From a segment sent until data that the peer sent after it. On a connection with pauses, it
  // includes the peer's time for a request.
  Duration receive_round_trip{};
};

// Makes up to two system calls. Returns nothing unless `stream` has a TCP socket.
std::optional<SendQueueState> read_tcp_send_queue(const Stream& stream);

}  // namespace twinblk
