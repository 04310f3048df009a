#include "io/net/socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <span>
#include <string_view>

namespace twinblk {
namespace {

constexpr std::uint32_t kInputEvents = EPOLLIN | EPOLLRDHUP;

struct SocketOption {
  int level;
  int name;
  int value;
};

constexpr SocketOption kTcpOptions[] = {
    {IPPROTO_TCP, TCP_NODELAY, 1},
    {SOL_SOCKET, SO_REUSEADDR, 1},
    {SOL_SOCKET, SO_KEEPALIVE, 1},
};
constexpr SocketOption kDefaultKeepaliveOptions[] = {{IPPROTO_TCP, TCP_KEEPIDLE, 15},
                                                     {IPPROTO_TCP, TCP_KEEPINTVL, 5},
                                                     {IPPROTO_TCP, TCP_KEEPCNT, 3},
                                                     {IPPROTO_TCP, TCP_USER_TIMEOUT, 0}};
constexpr SocketOption kFastKeepaliveOptions[] = {{IPPROTO_TCP, TCP_KEEPIDLE, 1},
                                                  {IPPROTO_TCP, TCP_KEEPINTVL, 1},
                                                  {IPPROTO_TCP, TCP_USER_TIMEOUT, 3000}};

bool set_socket_options(int descriptor, std::span<const SocketOption> options) {
  return std::ranges::all_of(options, [&](const SocketOption& option) {
    return setsockopt(descriptor, option.level, option.name, &option.value, sizeof(int)) == 0;
  });
}

// BBR paces with a timer for each burst, and periodically limits a connection to four packets for
// 200 ms (see journal/decisions/transport-tuning.md). Every kernel has Reno and allows it without
// privileges.
bool replace_paced_congestion_control(int descriptor) {
  constexpr std::string_view kReplacement = "reno";
  std::array<char, 16> name{};
  socklen_t name_bytes = name.size() - 1;
  return getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), &name_bytes) == 0 &&
         (!std::string_view(name.data()).starts_with("bbr") ||
          setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kReplacement.data(),
                     kReplacement.size()) == 0);
}

}  // namespace

bool set_fast_keepalive(int descriptor, bool is_fast) {
  return is_fast ? set_socket_options(descriptor, kFastKeepaliveOptions)
                 : set_socket_options(descriptor, kDefaultKeepaliveOptions);
}

Result<FileDescriptor> open_stream_socket(int family) {
  FileDescriptor descriptor(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_valid()) {
    return make_system_error(ErrorCode::kUnavailable, "create", "a socket");
  }
  if (family != AF_UNIX) {
    if (!set_socket_options(descriptor.get(), kTcpOptions) ||
        !set_fast_keepalive(descriptor.get(), false)) {
      return make_system_error(ErrorCode::kUnavailable, "configure", "a TCP socket");
    }
    if (!replace_paced_congestion_control(descriptor.get())) {
      return make_system_error(ErrorCode::kUnavailable, "set", "the TCP congestion control");
    }
  }
  return descriptor;
}

Result<std::unique_ptr<Socket>> Socket::create(std::shared_ptr<Reactor> reactor,
                                               FileDescriptor descriptor) {
  std::unique_ptr<Socket> socket(new Socket(std::move(reactor), std::move(descriptor)));
  RETURN_IF_ERROR(socket->reactor_->control_events(EPOLL_CTL_ADD, socket->get_descriptor(),
                                                   kInputEvents, socket.get()));
  return socket;
}

Future<Result<std::unique_ptr<Socket>>> Socket::connect(std::shared_ptr<Reactor> reactor,
                                                        SocketAddress address,
                                                        std::string description) {
  Result<FileDescriptor> descriptor = open_stream_socket(address.storage.ss_family);
  CO_RETURN_IF_ERROR(descriptor);
  int error_number =
      ::connect(descriptor->get(), address.get_pointer(), address.size_bytes) == 0 ? 0 : errno;
  Result<std::unique_ptr<Socket>> socket = create(std::move(reactor), *std::move(descriptor));
  CO_RETURN_IF_ERROR(socket);
  if (error_number == EINPROGRESS) {
    (*socket)->request_output_event();
    co_await (*socket)->wait_for_event();
    socklen_t size_bytes = sizeof(error_number);
    getsockopt((*socket)->get_descriptor(), SOL_SOCKET, SO_ERROR, &error_number, &size_bytes);
  }
  if (error_number != 0) {
    co_return make_system_error(ErrorCode::kUnavailable, "connect to", description, error_number);
  }
  co_return socket;
}

Socket::~Socket() {
  // close() does not unregister a descriptor that has a duplicate, such as a child's before exec.
  static_cast<void>(reactor_->control_events(EPOLL_CTL_DEL, descriptor_.get(), 0, nullptr));
}

bool Socket::has_poll_event(short events) const {
  pollfd request{.fd = descriptor_.get(), .events = events};
  int result = 0;
  // A pending io_uring completion can interrupt even a poll() that does not wait.
  do {
    result = poll(&request, 1, 0);
  } while (result < 0 && errno == EINTR);
  return result > 0;
}

void Socket::request_output_event() { modify_events(kInputEvents | EPOLLOUT); }

void Socket::modify_events(std::uint32_t epoll_events) {
  const Status status =
      reactor_->control_events(EPOLL_CTL_MOD, descriptor_.get(), epoll_events, this);
  CHECK(status.is_ok(), "{}", status);
}

void Socket::handle_events(std::uint32_t epoll_events) {
  if ((epoll_events & EPOLLOUT) != 0) {
    modify_events(kInputEvents);
  }
  event_promise_.set_value();
  if (event_callback_) {
    event_callback_(epoll_events);
  }
}

}  // namespace twinblk
