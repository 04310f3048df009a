#include "frontend/vhost_user/connection_holder.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <tuple>
#include <vector>

#include "frontend/vhost_user/message.h"

namespace twinblk::vhost_user {
namespace {

// Each message to the holder has one socket, which the host serves or has stopped serving.
constexpr MessageType kServedConnection{1};
constexpr MessageType kUnservedConnection{2};
// It has no effect on a Unix socket. As a part of the socket, it is current when the host is
// killed.
constexpr int kIdleOption = SO_KEEPALIVE;

int holder_channel = -1;

bool send_connection(MessageType type, int socket) {
  return holder_channel >= 0 && send_message(holder_channel, type, 0, {}, {&socket, 1}).is_ok();
}

bool is_marked_idle(int socket) {
  int value = 0;
  socklen_t size_bytes = sizeof(value);
  getsockopt(socket, SOL_SOCKET, kIdleOption, &value, &size_bytes);
  return value != 0;
}

class Holder {
 public:
  explicit Holder(int channel) : channel_(channel) {}

  void hold_connections() {
    while (channel_.is_valid() || !connections_.empty()) {
      close_ready_connections();
      if (channel_.is_valid() && !receive_connections()) {
        channel_ = {};
        std::erase_if(connections_, [](const Connection& connection) {
          return !is_marked_idle(connection.socket.get());
        });
      }
    }
  }

 private:
  struct Connection {
    FileDescriptor socket;
    bool is_served = false;
  };

  // Waits for a message of the host, a hangup, or input that the host will not read.
  void close_ready_connections() {
    std::vector<pollfd> requests;
    for (const Connection& connection : connections_) {
      const short events = connection.is_served && channel_.is_valid() ? 0 : POLLIN;
      requests.push_back({.fd = connection.socket.get(), .events = events});
    }
    requests.push_back({.fd = channel_.get(), .events = POLLIN});
    poll(requests.data(), requests.size(), -1);
    for (std::size_t index = 0; index < connections_.size(); ++index) {
      if (requests[index].revents != 0) {
        shutdown(requests[index].fd, SHUT_RDWR);
        connections_[index].socket = {};
      }
    }
    std::erase_if(connections_,
                  [](const Connection& connection) { return !connection.socket.is_valid(); });
  }

  // Returns false if the host has exited.
  bool receive_connections() {
    while (true) {
      const Result<bool> is_complete = reader_.receive_available(channel_.get());
      if (!is_complete.is_ok() || !*is_complete) {
        return is_complete.is_ok();
      }
      Message message = reader_.take_message();
      connections_.push_back(
          {std::move(message.descriptors.at(0)), message.header.type == kServedConnection});
    }
  }

  FileDescriptor channel_;
  MessageReader reader_;
  std::vector<Connection> connections_;
};

[[noreturn]] void run_holder(int channel) {
  // A signal that stops the host's process group must not keep the connections open.
  setsid();
  prctl(PR_SET_NAME, "twinblk-holder");
  std::ignore = chdir("/");
  dup2(channel, STDIN_FILENO);
  closefrom(STDOUT_FILENO);
  Holder(STDIN_FILENO).hold_connections();
  _exit(0);
}

}  // namespace

Status start_connection_holder() {
  std::array<int, 2> channel{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, channel.data()) != 0) {
    return make_system_error(ErrorCode::kUnavailable, "connect to", "the connection holder");
  }
  const FileDescriptor child_end(channel[0]);
  holder_channel = channel[1];
  const pid_t pid = fork();
  if (pid == 0) {
    run_holder(child_end.get());
  }
  return pid > 0 ? Status()
                 : make_system_error(ErrorCode::kUnavailable, "start", "the connection holder");
}

HeldConnection::HeldConnection(int socket)
    : socket_(socket), is_shared_(send_connection(kServedConnection, socket)) {}

HeldConnection::~HeldConnection() {
  if (is_shared_ && !(is_idle_ && send_connection(kUnservedConnection, socket_))) {
    shutdown(socket_, SHUT_RDWR);
  }
}

void HeldConnection::set_idle(bool is_idle) {
  if (const int value = is_idle ? 1 : 0; std::exchange(is_idle_, is_idle) != is_idle) {
    setsockopt(socket_, SOL_SOCKET, kIdleOption, &value, sizeof(value));
  }
}

}  // namespace twinblk::vhost_user
