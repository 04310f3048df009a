#pragma once

// The host's side of the process that connection_holder.h describes.

#include "base/future.h"
#include "host/frontend/vhost_user/frontend_connection.h"
#include "io/loop/event_loop.h"

namespace twinblk::vhost_user {

// The holder is this program with this name as argv[0], and its channel as standard input.
inline constexpr const char* kHolderProgramName = "twinblk-holder";

// Starts the holder, and replaces it whenever it exits. It needs a thread of its own.
[[noreturn]] void supervise_connection_holder();

// An error from a holder's exit or failed start until the next start. It is thread-safe.
Status get_holder_status();

// A connection that this process shares with its holder, if there is one.
class HeldConnection {
 public:
  HeldConnection(EventLoop& loop, FrontendConnection connection);
  HeldConnection(const HeldConnection&) = delete;
  HeldConnection& operator=(const HeldConnection&) = delete;
  // Leaves the connection to the holder. It closes if it is not pinned and no holder has its
  // current settings.
  ~HeldConnection();

  FrontendConnection& get_connection() { return connection_; }
  // Await it before the first access to the socket, and before each finish_message(). After it, no
  // holder takes the connection over with outdated settings.
  Future<> share_settings();
  void close_connection();

 private:
  EventLoop& loop_;
  const ConnectionId id_;
  FrontendConnection connection_;
  bool is_holder_late_ = false;
};

}  // namespace twinblk::vhost_user
