#include "app/bench/nbd_connection.h"

#include <libnbd.h>
#include <sys/socket.h>

namespace twinblk {
namespace {

// A write that fits the socket buffer does not delay the requests behind it in the generator.
constexpr int kSendBufferSizeBytes = 4 * kMiB;
constexpr int kConnectPollIntervalMs = 100;

Status make_nbd_error() {
  const char* message = nbd_get_error();
  return {ErrorCode::kUnavailable,
          message != nullptr ? message : "the server closed the connection"};
}

int complete_request(void* context, int* error_number) {
  auto& request = *static_cast<LoadRequest*>(context);
  request.completed_time = get_current_time();
  request.error_number = *error_number;
  request.is_complete = true;
  return 1;  // Retires the command.
}

class NbdConnection final : public BlockConnection {
 public:
  Status connect_to_uri(const std::string& nbd_uri, Duration timeout);

  std::uint64_t get_size_bytes() const override;
  Status send_request(LoadRequest& request) override;
  pollfd get_poll_descriptor() const override;
  Status process_events(const pollfd& descriptor) override;

 private:
  struct HandleDeleter {
    void operator()(nbd_handle* handle) const;
  };

  std::unique_ptr<nbd_handle, HandleDeleter> handle_;
  int socket_ = -1;
};

void NbdConnection::HandleDeleter::operator()(nbd_handle* handle) const {
  // The server logs an error for a connection that closes without this request.
  if (nbd_aio_is_ready(handle) == 1 && nbd_aio_in_flight(handle) == 0) {
    nbd_aio_disconnect(handle, 0);
  }
  nbd_close(handle);
}

Status NbdConnection::connect_to_uri(const std::string& nbd_uri, Duration timeout) {
  handle_.reset(nbd_create());
  nbd_handle* handle = handle_.get();
  // A simple reply takes fewer system calls, and always fills the whole buffer.
  if (handle == nullptr || nbd_set_request_structured_replies(handle, false) != 0 ||
      nbd_set_pread_initialize(handle, false) != 0 ||
      nbd_aio_connect_uri(handle, nbd_uri.c_str()) != 0) {
    return make_nbd_error();
  }
  const TimePoint deadline = get_current_time() + timeout;
  while (nbd_aio_is_connecting(handle) == 1) {
    if (nbd_poll(handle, kConnectPollIntervalMs) < 0) {
      return make_nbd_error();
    }
    if (get_current_time() > deadline) {
      return Status(ErrorCode::kTimeout, "the server did not complete the NBD handshake");
    }
  }
  if (nbd_aio_is_ready(handle) != 1) {
    return make_nbd_error();
  }
  if (nbd_is_read_only(handle) != 0) {
    return Status(ErrorCode::kFailedPrecondition, "the export is read-only");
  }
  socket_ = nbd_aio_get_fd(handle);
  setsockopt(socket_, SOL_SOCKET, SO_SNDBUF, &kSendBufferSizeBytes, sizeof(kSendBufferSizeBytes));
  return {};
}

std::uint64_t NbdConnection::get_size_bytes() const {
  return static_cast<std::uint64_t>(std::max<std::int64_t>(nbd_get_size(handle_.get()), 0));
}

Status NbdConnection::send_request(LoadRequest& request) {
  const nbd_completion_callback callback{.callback = complete_request, .user_data = &request};
  const std::span<std::byte> data = request.segments.front();
  const std::uint64_t offset = request.range.first * kBlockSize;
  request.sent_time = get_current_time();
  const std::int64_t cookie =
      request.is_write
          ? nbd_aio_pwrite(handle_.get(), data.data(), data.size(), offset, callback, 0)
          : nbd_aio_pread(handle_.get(), data.data(), data.size(), offset, callback, 0);
  return cookie < 0 ? make_nbd_error() : Status();
}

pollfd NbdConnection::get_poll_descriptor() const {
  const unsigned direction = nbd_aio_get_direction(handle_.get());
  return {
      .fd = socket_,
      .events = static_cast<short>(((direction & LIBNBD_AIO_DIRECTION_READ) != 0 ? POLLIN : 0) |
                                   ((direction & LIBNBD_AIO_DIRECTION_WRITE) != 0 ? POLLOUT : 0))};
}

Status NbdConnection::process_events(const pollfd& descriptor) {
  // One notification can change the direction, so the other event waits for the next poll.
  const bool is_readable =
      (descriptor.events & POLLIN) != 0 && (descriptor.revents & ~POLLOUT) != 0;
  const int result =
      is_readable ? nbd_aio_notify_read(handle_.get()) : nbd_aio_notify_write(handle_.get());
  if (result != 0) {
    return make_nbd_error();
  }
  if (nbd_aio_is_closed(handle_.get()) == 1 || nbd_aio_is_dead(handle_.get()) == 1) {
    return Status(ErrorCode::kUnavailable, "the server closed the connection");
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<BlockConnection>> connect_over_nbd(const std::string& nbd_uri,
                                                          Duration timeout) {
  auto connection = std::make_unique<NbdConnection>();
  RETURN_IF_ERROR(connection->connect_to_uri(nbd_uri, timeout));
  return connection;
}

}  // namespace twinblk
