#include "app/mapping/export_client.h"

#include <cerrno>
#include <chrono>
#include <thread>

namespace twinblk {
namespace {

constexpr int kConnectPollIntervalMs = 100;
// A guest's request connects again after it, unless the export has ended.
constexpr Duration kHandshakeTimeout = std::chrono::seconds(10);

}  // namespace

Result<NbdHandle> connect_to_export(const std::string& nbd_uri, TimePoint deadline) {
  NbdHandle handle(nbd_create(), nbd_close);
  bool has_failed = handle == nullptr ||
                    nbd_set_uri_allow_transports(handle.get(), LIBNBD_ALLOW_TRANSPORT_UNIX) != 0 ||
                    nbd_aio_connect_uri(handle.get(), nbd_uri.c_str()) != 0;
  while (!has_failed && nbd_aio_is_connecting(handle.get()) != 0) {
    if (get_current_time() > deadline) {
      return make_error(ErrorCode::kTimeout, "the host has not answered on {}; check that it runs",
                        nbd_uri);
    }
    has_failed = nbd_poll(handle.get(), kConnectPollIntervalMs) < 0;
  }
  if (has_failed || nbd_aio_is_ready(handle.get()) == 0) {
    const char* cause = nbd_get_error();
    return make_error(ErrorCode::kUnavailable,
                      "cannot connect to {} ({}); the volume must be attached to a running host on "
                      "this machine",
                      nbd_uri, cause != nullptr ? cause : "the handshake failed");
  }
  return handle;
}

Status ExportClient::refresh_size() {
  // NBD reports the size only in the handshake.
  Result<NbdHandle> connection =
      connect_to_export(nbd_uri_, get_current_time() + kHandshakeTimeout);
  RETURN_IF_ERROR(connection);
  size_bytes_ = nbd_get_size(connection->get());
  // The host marks the end only of an export that has a client.
  if (const std::scoped_lock lock(connections_mutex_); idle_connections_.empty()) {
    idle_connections_.push_back(*std::move(connection));
  }
  return {};
}

int ExportClient::execute_request(std::int64_t end_offset,
                                  const std::function<int(nbd_handle*)>& request) {
  while (true) {
    Result<NbdHandle> connection = acquire_connection(end_offset);
    if (!connection.is_ok()) {
      if (has_ended_) {
        return EIO;
      }
      wait_before_reconnecting();
      continue;
    }
    const bool is_successful = request(connection->get()) == 0;
    if (is_successful ||
        (nbd_get_errno() != ESHUTDOWN && nbd_aio_is_ready(connection->get()) != 0)) {
      // No later export has the socket's path, so an end was misjudged.
      has_ended_ = has_ended_ && !is_successful;
      const std::scoped_lock lock(connections_mutex_);
      idle_connections_.push_back(*std::move(connection));
      return is_successful ? 0 : EIO;
    }
    if (has_ended_) {
      return EIO;
    }
  }
}

Result<NbdHandle> ExportClient::acquire_connection(std::int64_t end_offset) {
  {
    const std::scoped_lock lock(connections_mutex_);
    while (!idle_connections_.empty()) {
      NbdHandle connection = std::move(idle_connections_.back());
      idle_connections_.pop_back();
      if (nbd_get_size(connection.get()) >= end_offset) {
        return connection;
      }
    }
  }
  return connect_to_export(nbd_uri_, get_current_time() + kHandshakeTimeout);
}

void ExportClient::wait_before_reconnecting() {
  if (const std::unique_lock lock(query_mutex_, std::try_to_lock); lock && has_export_ended_()) {
    has_ended_ = true;
  }
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
}

}  // namespace twinblk
