#include "rpc/grpc/grpc_listener.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <bit>
#include <chrono>
#include <functional>

#include "io/net/tcp_socket.h"
#include "io/tls/tls_credentials.h"

namespace twinblk {
namespace {

constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(20);
constexpr auto kTrustDuration = std::chrono::milliseconds(500);
constexpr int kHandshakeTimeoutMs = 10'000;

// A new descriptor is the lowest free one, so this leaves an eighth to the nodes and etcd.
bool is_descriptor_reserved(int descriptor) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return static_cast<rlim_t>(descriptor) >= limit.rlim_cur - limit.rlim_cur / 8;
}

// Empty unless it is a TCP socket. `read_address` is getsockname or getpeername.
std::string get_port(int descriptor, decltype(getsockname) read_address) {
  SocketAddress address;
  if (read_address(descriptor, address.get_pointer(), &address.size_bytes) != 0 ||
      (address.get_pointer()->sa_family != AF_INET &&
       address.get_pointer()->sa_family != AF_INET6)) {
    return {};
  }
  const std::string text = format_tcp_address(address);
  return text.substr(text.rfind(':') + 1);
}

}  // namespace

GrpcListener::~GrpcListener() {
  if (thread_.request_stop()) {
    // This ends the thread's poll().
    shutdown(socket_.get(), SHUT_RDWR);
  }
}

Result<std::unique_ptr<grpc::Server>> GrpcListener::start_server(const GrpcCredentials& credentials,
                                                                 const std::string& address,
                                                                 grpc::ServerBuilder& builder) {
  Result<FileDescriptor> socket = listen_on_tcp_socket(address);
  RETURN_IF_ERROR(socket);
  socket_ = *std::move(socket);
  tls_files_ = credentials.files;
  using Builder = grpc::ServerBuilder::experimental_type;
  acceptor_ = builder.experimental().AddExternalConnectionAcceptor(
      Builder::ExternalConnectionType::FROM_FD, credentials.server);
  builder.AddChannelArgument(GRPC_ARG_SERVER_HANDSHAKE_TIMEOUT_MS, kHandshakeTimeoutMs);
  std::unique_ptr<grpc::Server> server = builder.BuildAndStart();
  if (server == nullptr) {
    return make_error(ErrorCode::kInternal, "cannot start the gRPC server on {}", address);
  }
  thread_ = std::jthread(std::bind_front(&GrpcListener::accept_connections, this), address);
  return server;
}

Status GrpcListener::verify_peer(const std::string& chain_pem, const std::string& peer_address) {
  const std::lock_guard lock(mutex_);
  if (is_chain_trusted(chain_pem)) {
    return {};
  }
  close_connections(std::string_view(peer_address).substr(peer_address.rfind(':') + 1));
  return {ErrorCode::kUnavailable,
          "the certificate of this connection has expired, or its authority is no longer trusted"};
}

bool GrpcListener::is_chain_trusted(const std::string& chain_pem) {
  if (const TimePoint now = std::chrono::steady_clock::now(); now > trust_time_ + kTrustDuration) {
    trusted_chains_.clear();
    trust_time_ = now;
  }
  if (!trusted_chains_.contains(chain_pem) && is_peer_trusted(tls_files_, chain_pem)) {
    trusted_chains_.insert(chain_pem);
  }
  return trusted_chains_.contains(chain_pem);
}

// Another client with the same port repeats its calls, as after any lost connection.
void GrpcListener::close_connections(std::string_view peer_port) {
  const std::string own_port = get_port(socket_.get(), getsockname);
  for (const int descriptor : descriptors_) {
    // The duplicate denotes one file from the comparison to the shutdown.
    const FileDescriptor copy(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
    if (get_port(copy.get(), getsockname) == own_port &&
        get_port(copy.get(), getpeername) == peer_port) {
      shutdown(copy.get(), SHUT_RDWR);
    }
  }
}

void GrpcListener::accept_connections(const std::stop_token& stop_token,
                                      const std::string& address) {
  std::uint64_t error_count = 0;
  while (true) {
    pollfd request{.fd = socket_.get(), .events = POLLIN};
    poll(&request, 1, -1);
    if (stop_token.stop_requested()) {
      return;
    }
    const int descriptor = accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
    const int error_number = descriptor < 0 ? errno : EMFILE;
    if (descriptor >= 0 && !is_descriptor_reserved(descriptor)) {
      {
        const std::lock_guard lock(mutex_);
        descriptors_.insert(descriptor);
      }
      grpc::experimental::ExternalConnectionAcceptor::NewConnectionParameters connection{
          .listener_fd = socket_.get(), .fd = descriptor};
      acceptor_->HandleNewConnection(&connection);
      continue;
    }
    if (descriptor >= 0) {
      close(descriptor);
    } else {
      std::this_thread::sleep_for(kAcceptRetryDelay);
    }
    if (error_number != EAGAIN && std::has_single_bit(++error_count)) {
      spdlog::warn("error_count={}: {}", error_count,
                   make_system_error(ErrorCode::kUnavailable, "accept a connection on", address,
                                     error_number));
    }
  }
}

}  // namespace twinblk
