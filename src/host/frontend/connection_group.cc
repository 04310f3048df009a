#include "host/frontend/connection_group.h"

#include <sys/epoll.h>

namespace twinblk {

void ConnectionGroup::add_connection(Connection& connection, int socket) {
  if (socket >= 0 && !epoll_.is_valid()) {
    epoll_ = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
  }
  epoll_event event{.events = EPOLLRDHUP | EPOLLET};
  has_unwatched_connection_ |=
      socket < 0 || epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket, &event) != 0;
  open_connections_.push_back(connection);
}

void ConnectionGroup::add_closed_connection(Connection& connection) {
  connection.unlink();
  closed_connections_.push_back(connection);
}

void ConnectionGroup::detect_hangups() {
  epoll_event event{};
  if (!has_unwatched_connection_ && epoll_wait(epoll_.get(), &event, 1, 0) == 0) [[likely]] {
    return;
  }
  // A peer can close its receiving side later.
  for (Connection& connection : closed_connections_) {
    connection.poll_hangup();
  }
  for (auto next = open_connections_.begin(); next != open_connections_.end();) {
    if (Connection& connection = *next++; connection.poll_hangup()) {
      add_closed_connection(connection);
    }
  }
}

bool ConnectionGroup::may_access_range(ByteRange range, const Connection* requester) {
  has_started_request_ = true;
  const auto is_other = [&](const Connection& connection) { return &connection != requester; };
  if (std::ranges::none_of(open_connections_, is_other) &&
      std::ranges::none_of(closed_connections_, is_other)) [[likely]] {
    return true;
  }
  detect_hangups();
  bool has_modifications = false;
  for (Connection& connection : closed_connections_) {
    has_modifications |= is_other(connection) && connection.abandon_modifications(range);
  }
  return !has_modifications;
}

}  // namespace twinblk
