#pragma once

#include <poll.h>

#include <optional>
#include <string>

#include "host/frontend/vhost_user/frontend_connection.h"
#include "host/frontend/vhost_user/holder/frontend_record.h"

namespace twinblk::vhost_user {

// A connection that the holder serves while no host does. It answers the frontend's messages but
// no request of the guest, and hands the connection to the next host that listens on its export.
class UnservedConnection {
 public:
  // Returns nothing if the holder of another host process has the connection. It closes one whose
  // settings are outdated.
  static std::optional<UnservedConnection> take_over(ConnectionId id, Settings settings);

  // Never blocks. Returns false once the connection has closed or a host has it. Otherwise call it
  // again at get_poll_request(), and periodically with `should_find_host`.
  bool make_progress(bool should_find_host);
  pollfd get_poll_request() const;

 private:
  UnservedConnection(ConnectionId id, FrontendConnection connection);

  std::string get_export_path() const;
  std::string get_record_path() const;
  bool is_recorded_frontend() const;
  Status answer_messages();
  Result<std::optional<Reply>> stop_ring(const Message& message);
  void start_handover();
  // Returns false once the host has closed `host_socket_`.
  bool continue_handover();

  ConnectionId id_;
  FrontendConnection connection_;
  FrontendRecord frontend_;  // As the last host knew it, before any later reset of the device.
  bool has_partial_message_ = false;
  // During a handover, in which neither process reads the frontend's socket.
  FileDescriptor host_socket_;
  Settings unsent_;
  bool is_handover_sent_ = false;
};

}  // namespace twinblk::vhost_user
