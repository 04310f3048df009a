#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "io/file_descriptor.h"
#include "io/loop/reactor.h"

namespace twinblk {

struct SocketAddress {
  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
  sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }

  sockaddr_storage storage{};
  socklen_t size_bytes = sizeof(sockaddr_storage);
};

// A non-blocking descriptor that is registered with a Reactor for edge-triggered input events.
class Socket final : private Reactor::EventHandler {
 public:
  static Result<std::unique_ptr<Socket>> create(std::shared_ptr<Reactor> reactor,
                                                FileDescriptor descriptor);
  // `description` names the peer in errors.
  static Future<Result<std::unique_ptr<Socket>>> connect(std::shared_ptr<Reactor> reactor,
                                                         SocketAddress address,
                                                         std::string description);

  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;
  ~Socket();

  int get_descriptor() const { return descriptor_.get(); }
  Reactor& get_reactor() const { return *reactor_; }
  std::shared_ptr<Reactor> share_reactor() const { return reactor_; }

  // True if one of `events`, a hangup or an error holds now.
  bool has_poll_event(short events) const;
  // Completes at the next event.
  Future<> wait_for_event() { return event_promise_.get_future(); }
  // `callback` receives the epoll events.
  void set_event_callback(std::function<void(std::uint32_t)> callback) {
    event_callback_ = std::move(callback);
  }
  // Requests one EPOLLOUT event. A permanent request would wake the loop whenever the peer of a
  // Unix socket reads.
  void request_output_event();

 private:
  Socket(std::shared_ptr<Reactor> reactor, FileDescriptor descriptor)
      : reactor_(std::move(reactor)), descriptor_(std::move(descriptor)) {}

  void handle_events(std::uint32_t epoll_events) override;
  void modify_events(std::uint32_t epoll_events);

  std::shared_ptr<Reactor> reactor_;
  FileDescriptor descriptor_;
  Promise<void> event_promise_;
  std::function<void(std::uint32_t)> event_callback_;
};

using SocketHandler = std::function<void(std::unique_ptr<Socket>)>;

// Makes an idle TCP socket probe its peer every second and fail after 3 s without an
// acknowledgement, or restores the default.
bool set_fast_keepalive(int descriptor, bool is_fast);

// Returns a non-blocking stream socket. Connections accepted from it inherit its TCP options.
Result<FileDescriptor> open_stream_socket(int family);

}  // namespace twinblk
