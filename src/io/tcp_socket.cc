#include "io/tcp_socket.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <netdb.h>
#include <sys/eventfd.h>

#include <array>
#include <atomic>
#include <cstring>
#include <future>
#include <thread>
#include <vector>

namespace twinblk {
namespace {

using AddressList = std::vector<SocketAddress>;

// An abandoned lookup keeps its thread until the name server replies or times out.
constexpr int kMaxResolverThreadCount = 256;
std::atomic<int> resolver_thread_count = 0;

struct HostAndPort {
  std::string host;
  std::string port;
};

Result<HostAndPort> parse_address(const std::string& address) {
  const std::size_t separator = address.rfind(':');
  std::string host = address.substr(0, separator);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  std::uint32_t port = 0;
  if (separator == std::string::npos || host.empty() ||
      !absl::SimpleAtoi(address.substr(separator + 1), &port) || port > UINT16_MAX) {
    return make_error(ErrorCode::kInvalidArgument,
                      "address=\"{}\" is not HOST:PORT with a port of at most 65535", address);
  }
  return HostAndPort{host, std::to_string(port)};
}

Result<AddressList> look_up_addresses(const HostAndPort& target, int flags) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | flags, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  const int error = getaddrinfo(target.host.c_str(), target.port.c_str(), &hints, &entries);
  if (error != 0) {
    return make_error(ErrorCode::kUnavailable, "cannot resolve {}: {}", target.host,
                      gai_strerror(error));
  }
  AddressList addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& address = addresses.emplace_back();
    std::memcpy(&address.storage, entry->ai_addr, entry->ai_addrlen);
    address.size_bytes = entry->ai_addrlen;
  }
  freeaddrinfo(entries);
  return addresses;
}

// The thread shares nothing with the loop but the result and an eventfd, so it may outlive it.
Future<Result<AddressList>> look_up_on_thread(std::shared_ptr<Reactor> reactor,
                                              HostAndPort target) {
  FileDescriptor event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  FileDescriptor duplicate(event.is_valid() ? fcntl(event.get(), F_DUPFD_CLOEXEC, 0) : -1);
  if (!duplicate.is_valid()) {
    co_return make_system_error(ErrorCode::kUnavailable, "resolve", target.host);
  }
  Result<std::unique_ptr<Socket>> socket = Socket::create(std::move(reactor), std::move(event));
  CO_RETURN_IF_ERROR(socket);
  if (resolver_thread_count >= kMaxResolverThreadCount) {
    co_return make_error(ErrorCode::kUnavailable, "cannot resolve {}: {} lookups are in progress",
                         target.host, kMaxResolverThreadCount);
  }
  ++resolver_thread_count;
  std::promise<Result<AddressList>> promise;
  std::future<Result<AddressList>> result = promise.get_future();
  std::thread([target, event = std::move(duplicate), promise = std::move(promise)]() mutable {
    promise.set_value(look_up_addresses(target, 0));
    --resolver_thread_count;
    eventfd_write(event.get(), 1);
  }).detach();
  co_await (*socket)->wait_for_event();
  co_return result.get();
}

}  // namespace

Future<Result<std::unique_ptr<Socket>>> connect_tcp_socket(std::shared_ptr<Reactor> reactor,
                                                           std::string address) {
  const Result<HostAndPort> target = parse_address(address);
  CO_RETURN_IF_ERROR(target);
  Result<AddressList> candidates = look_up_addresses(*target, AI_NUMERICHOST);
  if (!candidates.is_ok()) {
    Future<Result<AddressList>> lookup = look_up_on_thread(reactor, *target);
    candidates = co_await lookup;
    CO_RETURN_IF_ERROR(candidates);
  }
  Status status;
  for (const SocketAddress& candidate : *candidates) {
    Future<Result<std::unique_ptr<Socket>>> attempt = Socket::connect(reactor, candidate, address);
    Result<std::unique_ptr<Socket>> socket = co_await attempt;
    if (socket.is_ok()) {
      co_return socket;
    }
    status = socket.get_status();
  }
  co_return status;
}

Result<FileDescriptor> listen_on_tcp_socket(const std::string& address) {
  const Result<HostAndPort> target = parse_address(address);
  RETURN_IF_ERROR(target);
  const Result<AddressList> candidates = look_up_addresses(*target, 0);
  RETURN_IF_ERROR(candidates);
  const SocketAddress& local_address = candidates->front();
  Result<FileDescriptor> descriptor = open_stream_socket(local_address.storage.ss_family);
  RETURN_IF_ERROR(descriptor);
  if (bind(descriptor->get(), local_address.get_pointer(), local_address.size_bytes) != 0 ||
      listen(descriptor->get(), SOMAXCONN) != 0) {
    return make_system_error(
        errno == EADDRINUSE ? ErrorCode::kAlreadyExists : ErrorCode::kUnavailable, "listen on",
        address);
  }
  return descriptor;
}

std::string format_tcp_address(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(address.get_pointer(), address.size_bytes, host.data(), host.size(), port.data(),
              port.size(), NI_NUMERICHOST | NI_NUMERICSERV);
  return fmt::format("{}:{}", host.data(), port.data());
}

}  // namespace twinblk
