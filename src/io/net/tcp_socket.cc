#include "io/net/tcp_socket.h"

#include <absl/strings/numbers.h>
#include <netdb.h>
#include <sys/timerfd.h>

#include <array>

#include "base/backoff.h"
#include "base/synchronization.h"
#include "base/task_set.h"
#include "io/net/name_lookup.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

// After this long, a lookup is replaced by the previous one's result, and an attempt is joined by
// one to the next address.
constexpr Duration kFallbackDelay = 100ms;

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

bool is_loopback(const SocketAddress& address) {
  const std::string text = format_tcp_address(address);
  return text.starts_with("127.") || text.substr(0, text.rfind(':')) == "::1";
}

// `duration` is below one second.
Future<Status> sleep_on_reactor(std::shared_ptr<Reactor> reactor, Duration duration) {
  FileDescriptor timer(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK));
  const itimerspec expiry{.it_value = {.tv_nsec = duration.count()}};
  if (!timer.is_valid() || timerfd_settime(timer.get(), 0, &expiry, nullptr) != 0) {
    co_return make_system_error(ErrorCode::kUnavailable, "create", "a timer");
  }
  const Result<std::unique_ptr<Socket>> socket =
      Socket::create(std::move(reactor), std::move(timer));
  CO_RETURN_IF_ERROR(socket);
  co_await (*socket)->wait_for_event();
  co_return Status();
}

Future<Result<AddressList>> look_up_on_thread(std::shared_ptr<Reactor> reactor,
                                              HostAndPort target) {
  const NameLookup lookup = start_name_lookup(target);
  const bool has_fallback = !lookup.previous_addresses.empty();
  const TimePoint deadline = has_fallback ? read_boot_clock() + kFallbackDelay : TimePoint::max();
  for (Backoff backoff(250us, 20ms); !lookup.is_complete() && read_boot_clock() < deadline;) {
    const Status status = co_await sleep_on_reactor(reactor, backoff.take_delay());
    CO_RETURN_IF_ERROR(status);
  }
  if (has_fallback && (!lookup.is_complete() || !lookup.result.get().is_ok())) {
    co_return lookup.previous_addresses;
  }
  co_return lookup.result.get();
}

// Concurrent attempts to connect to the addresses of one name.
struct ConnectionAttempts {
  Future<> run_attempt(Future<Result<std::unique_ptr<Socket>>> attempt) {
    ++pending_count;
    Result<std::unique_ptr<Socket>> socket = co_await attempt;
    --pending_count;
    if (!result.is_ok()) {
      result = std::move(socket);
    }
    ended.notify_all();
  }

  bool is_undecided() const { return pending_count > 0 && !result.is_ok(); }

  // The first connection, or else the latest error.
  Result<std::unique_ptr<Socket>> result = Status(ErrorCode::kUnavailable, "no address");
  std::size_t pending_count = 0;
  Condition ended;
  TaskSet tasks;
};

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
  ConnectionAttempts attempts;
  for (const SocketAddress& candidate : *candidates) {
    if (attempts.is_undecided()) {
      Future<> ended = attempts.ended.wait();
      Future<Status> timer = sleep_on_reactor(reactor, kFallbackDelay);
      co_await wait_for_any(ended, timer);
    }
    if (!attempts.result.is_ok()) {
      attempts.tasks.add_task(attempts.run_attempt(Socket::connect(reactor, candidate, address)));
    }
  }
  while (attempts.is_undecided()) {
    co_await attempts.ended.wait();
  }
  co_return std::move(attempts.result);
}

Result<FileDescriptor> listen_on_tcp_socket(const std::string& address) {
  const Result<HostAndPort> target = parse_address(address);
  RETURN_IF_ERROR(target);
  const Result<AddressList> candidates = look_up_addresses(*target, 0);
  RETURN_IF_ERROR(candidates);
  // Debian maps a machine's own name to 127.0.1.1.
  const auto external = std::ranges::find_if_not(*candidates, is_loopback);
  if (external == candidates->end() && target->host != "localhost" &&
      !look_up_addresses(*target, AI_NUMERICHOST).is_ok()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "address={} resolves to the loopback address {}, which other machines cannot "
                      "reach; correct /etc/hosts, or listen on an IP address",
                      address, format_tcp_address(candidates->front()));
  }
  const SocketAddress& local_address =
      external != candidates->end() ? *external : candidates->front();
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
