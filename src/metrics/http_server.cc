#include "metrics/http_server.h"

#include <absl/strings/str_split.h>

#include <future>
#include <list>
#include <utility>

#include "io/net/socket_listener.h"

namespace twinblk {
namespace {

using Renderer = std::function<std::string()>;

constexpr std::size_t kMaxRequestBytes = 16 * kKiB;
// Above this, a new connection replaces the oldest one.
constexpr std::size_t kMaxConnectionCount = 64;
constexpr Duration kConnectionTimeout = std::chrono::seconds(30);

Future<Status> answer_request(std::unique_ptr<Stream> accepted_stream,
                              const Renderer& render_metrics) {
  // A parameter would live until the Future is destroyed.
  const std::unique_ptr<Stream> stream = std::move(accepted_stream);
  std::string request;
  while (request.find("\r\n\r\n") == std::string::npos && request.size() < kMaxRequestBytes) {
    const Result<Buffer> part = co_await stream->receive();
    CO_RETURN_IF_ERROR(part);
    request.append(reinterpret_cast<const char*>(part->get_bytes().data()), part->get_size());
  }
  const std::pair<std::string, std::string> words = absl::StrSplit(request, absl::ByAnyChar(" ?"));
  const auto& [method, path] = words;
  const bool is_found = (method == "GET" || method == "HEAD") && path == "/metrics";
  const std::string body = is_found ? render_metrics() : "Only GET /metrics is served.\n";
  const std::string response = fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
      "Content-Length: {}\r\nConnection: close\r\n\r\n{}",
      is_found ? "200 OK" : "404 Not Found", body.size(), method == "HEAD" ? "" : body);
  stream->send(Buffer::copy_from(std::as_bytes(std::span(response))));
  co_await stream->wait_until_sent(0);
  co_return Status();
}

Future<> accept_connections(UringEventLoop& loop, std::unique_ptr<Socket> socket,
                            const Renderer& render_metrics) {
  SocketListener listener(loop, std::move(socket), "metrics_address");
  std::list<Future<Status>> connections;
  while (true) {
    std::unique_ptr<Stream> stream = co_await listener.accept();
    connections.remove_if([](const Future<Status>& connection) { return connection.is_ready(); });
    if (connections.size() == kMaxConnectionCount) {
      connections.pop_front();
    }
    connections.push_back(limit_duration(loop, kConnectionTimeout,
                                         answer_request(std::move(stream), render_metrics)));
  }
}

void run_server(const std::stop_token& stop_token, FileDescriptor descriptor,
                const Renderer& render_metrics, std::promise<Status> started) {
  const auto loop = UringEventLoop::create({.max_poll_duration = Duration::zero()});
  auto socket = loop.is_ok() ? Socket::create((*loop)->get_reactor(), std::move(descriptor))
                             : loop.get_status();
  started.set_value(socket.get_status());
  if (socket.is_ok()) {
    const Future<> task = accept_connections(**loop, *std::move(socket), render_metrics);
    const std::stop_callback stop_loop(stop_token, [&] { (*loop)->stop(); });
    (*loop)->run();
  }
}

}  // namespace

Result<std::jthread> start_http_thread(FileDescriptor socket, Renderer render_metrics) {
  std::promise<Status> started;
  std::future<Status> status = started.get_future();
  std::jthread thread(run_server, std::move(socket), std::move(render_metrics), std::move(started));
  RETURN_IF_ERROR(status.get());
  return thread;
}

}  // namespace twinblk
