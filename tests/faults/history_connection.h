#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/buffer.h"
#include "faults/history_file.h"

namespace twinblk {

struct HistoryRequest {
  HistoryEvent event;
  std::int64_t first_send_time_ns = 0;
  Buffer data;
  std::int64_t cookie = -1;  // The connection's name for the request.
};

// The recorder's client of one export. A request keeps its address until it has a result or the
// client is destroyed, and is sent again after each connect.
class HistoryConnection {
 public:
  virtual ~HistoryConnection() = default;

  // Calls `should_continue` while it waits for the server.
  virtual bool connect_to_server(const std::function<bool()>& should_continue) = 0;
  virtual bool is_connected() const = 0;
  virtual void send_request(HistoryRequest& request) = 0;
  // Waits up to 1 ms for replies.
  virtual void process_events() = 0;
  // Whether the request succeeded, or nothing if it has no reply.
  virtual std::optional<bool> take_result(HistoryRequest& request) = 0;
  virtual void close_connection() = 0;
};

std::unique_ptr<HistoryConnection> create_nbd_history_connection(std::string uri);
// Keeps its rings and inflight region across connects, as QEMU does, so the server must repeat the
// unanswered requests. At most `queue_depth` requests of up to 1 MiB may be in flight.
std::unique_ptr<HistoryConnection> create_vhost_user_history_connection(std::string socket_path,
                                                                        std::uint32_t queue_depth);

}  // namespace twinblk
