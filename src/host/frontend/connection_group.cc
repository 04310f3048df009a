#include "host/frontend/connection_group.h"

#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

namespace twinblk {
namespace {

// Root and this process's user can read its memory anyway.
bool is_privileged_user(uid_t user_id) { return user_id == 0 || user_id == geteuid(); }

std::optional<uid_t> find_unprivileged_peer(int socket) {
  ucred credentials{};
  socklen_t size_bytes = sizeof(credentials);
  if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size_bytes) != 0 ||
      is_privileged_user(credentials.uid)) {
    return std::nullopt;
  }
  return credentials.uid;
}

}  // namespace

Status ConnectionGroup::admit_peer(int socket) {
  const std::optional<uid_t> user_id = find_unprivileged_peer(socket);
  const auto is_of_other_user = [&user_id](const Connection& connection) {
    return connection.unprivileged_user_id_ && connection.unprivileged_user_id_ != user_id;
  };
  if (!user_id) {
    return {};
  }
  if (std::ranges::any_of(open_connections_, is_of_other_user)) {
    detect_hangups();
  }
  const std::optional<uid_t> absent_id = get_absent_user_id_ ? get_absent_user_id_() : std::nullopt;
  if ((!absent_id || absent_id == user_id || is_privileged_user(*absent_id)) &&
      std::ranges::none_of(open_connections_, is_of_other_user)) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "user_id={} may not connect while another user has the volume open", *user_id);
}

void ConnectionGroup::adopt_peer(int socket) {
  const std::optional<uid_t> user_id = find_unprivileged_peer(socket);
  if (!user_id) {
    return;
  }
  // An earlier release can have admitted several.
  adopted_user_ids_.insert(*user_id);
  for (const Connection& connection : open_connections_) {
    if (connection.unprivileged_user_id_ &&
        !adopted_user_ids_.contains(*connection.unprivileged_user_id_)) {
      shutdown(connection.socket_, SHUT_RDWR);
    }
  }
}

void ConnectionGroup::add_connection(Connection& connection, int socket) {
  connection.socket_ = socket;
  connection.unprivileged_user_id_ = find_unprivileged_peer(socket);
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
