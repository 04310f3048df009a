#include "io/net/socket_listener.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "io/net/socket_stream.h"
#include "io/net/tcp_socket.h"
#include "io/tls/tls_connector.h"

namespace twinblk {
namespace {

// Above this, a new connection replaces the oldest handshake, so silent clients cannot block it.
constexpr std::size_t kMaxHandshakeCount = 512;
// While this many handshakes wait for a worker, new connections stay in the kernel's queue. A burst
// would otherwise replace handshakes that make progress.
constexpr std::size_t kMaxPendingStepCount = 32;
constexpr Duration kWorkerPollInterval = std::chrono::milliseconds(1);
// Above this many streams that accept() has not returned, new ones are closed.
constexpr std::size_t kMaxEstablishedCount = 1024;
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(20);
constexpr Duration kMinLogInterval = std::chrono::seconds(1);

bool has_peer_closed(const Socket& socket) {
  pollfd request{.fd = socket.get_descriptor(), .events = POLLRDHUP};
  return ::poll(&request, 1, 0) == 1;
}

}  // namespace

SocketListener::SocketListener(UringEventLoop& loop, std::unique_ptr<Socket> socket,
                               std::string description, std::shared_ptr<TlsCredentials> credentials,
                               Duration handshake_timeout, SocketHandler socket_handler)
    : loop_(loop),
      socket_(std::move(socket)),
      description_(std::move(description)),
      credentials_(std::move(credentials)),
      workers_(credentials_ ? TlsWorkerPool::get_instance() : nullptr),
      handshake_timeout_(handshake_timeout),
      socket_handler_(std::move(socket_handler)),
      accept_task_(accept_connections()) {}

Future<std::unique_ptr<Stream>> SocketListener::accept() {
  CHECK(!accept_promise_.has_future(), "a listener has two outstanding accept() calls");
  Future<std::unique_ptr<Stream>> future = accept_promise_.get_future();
  if (!established_streams_.empty()) {
    accept_promise_.set_value(std::move(established_streams_.front()));
    established_streams_.pop_front();
  }
  return future;
}

Future<> SocketListener::accept_connections() {
  while (true) {
    while (pending_step_count_ >= kMaxPendingStepCount) {
      co_await loop_.sleep_for(kWorkerPollInterval);
    }
    SocketAddress peer_address;
    FileDescriptor descriptor(accept4(socket_->get_descriptor(), peer_address.get_pointer(),
                                      &peer_address.size_bytes, SOCK_NONBLOCK | SOCK_CLOEXEC));
    const int error_number = errno;
    handshakes_.remove_if([](const Future<>& handshake) { return handshake.is_ready(); });
    if (descriptor.is_valid()) {
      start_stream(std::move(descriptor), peer_address);
      co_await loop_.yield();
    } else if (error_number == EAGAIN) {
      co_await socket_->wait_for_event();
    } else {
      log_rejection(
          make_system_error(ErrorCode::kUnavailable, "accept", "a connection", error_number));
      co_await loop_.sleep_for(kAcceptRetryDelay);
    }
  }
}

void SocketListener::start_stream(FileDescriptor descriptor, const SocketAddress& peer_address) {
  Result<std::unique_ptr<Socket>> socket =
      Socket::create(loop_.get_reactor(), std::move(descriptor));
  if (!socket.is_ok()) {
    log_rejection(socket.get_status());
  } else if (socket_handler_) {
    socket_handler_(*std::move(socket));
  } else if (!credentials_) {
    deliver_stream(
        std::make_unique<SocketStream>(*std::move(socket), "a client of " + description_));
  } else if (has_peer_closed(**socket)) {
    // Its first message is still readable, and answering that is most of a handshake's cost.
    log_rejection(make_error(ErrorCode::kUnavailable, "{} closed it before it was accepted",
                             format_tcp_address(peer_address)));
  } else {
    if (handshakes_.size() == kMaxHandshakeCount) {
      handshakes_.pop_front();
      log_rejection(make_error(ErrorCode::kUnavailable, "{} TLS handshakes are in progress",
                               kMaxHandshakeCount));
    }
    handshakes_.push_back(run_handshake(*std::move(socket), format_tcp_address(peer_address)));
  }
}

Future<> SocketListener::run_handshake(std::unique_ptr<Socket> socket,
                                       std::string peer_description) {
  TlsConnection connection{std::move(socket), credentials_->get_context(), TlsSide::kServer,
                           peer_description, &pending_step_count_};
  Future<Result<std::unique_ptr<Stream>>> handshake = limit_duration(
      loop_, handshake_timeout_, establish_tls_stream(workers_, std::move(connection)));
  Result<std::unique_ptr<Stream>> stream = co_await handshake;
  const Status status = stream.get_status();
  if (status.is_ok()) {
    deliver_stream(*std::move(stream));
  } else if (status.get_code() == ErrorCode::kTimeout) {
    log_rejection(
        make_error(ErrorCode::kTimeout, "TLS handshake of {}: {}", peer_description, status));
  } else {
    log_rejection(status);
  }
}

void SocketListener::deliver_stream(std::unique_ptr<Stream> stream) {
  if (accept_promise_.has_future()) {
    accept_promise_.set_value(std::move(stream));
  } else if (established_streams_.size() < kMaxEstablishedCount) {
    established_streams_.push_back(std::move(stream));
  } else {
    log_rejection(make_error(ErrorCode::kUnavailable, "{} connections are waiting to be served",
                             kMaxEstablishedCount));
  }
}

void SocketListener::log_rejection(const Status& status) {
  const TimePoint now = loop_.get_time();
  if (now >= next_log_time_) {
    next_log_time_ = now + kMinLogInterval;
    spdlog::warn("{} dropped a connection: {}", description_, status);
  }
}

}  // namespace twinblk
