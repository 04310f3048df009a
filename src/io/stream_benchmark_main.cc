// Measures the CPU time of a request and its response over a stream, with both ends on one thread.
// The count is fixed, so two runs under callgrind give the instructions of one exchange.
// Usage: stream_benchmark tls|unix REQUEST_BYTES COUNT

#include <ctime>

#include "io/net/stream_reader.h"
#include "io/net/unix_socket.h"
#include "io/tls/tls_test_fixture.h"

namespace twinblk {
namespace {

using Header = std::array<std::byte, 32>;

Future<> serve_requests(Stream& stream, std::size_t request_bytes) {
  const Buffer response = Buffer::allocate_zeroed(sizeof(Header));
  StreamReader reader(stream);
  Header header;
  while (true) {
    const Status status = co_await reader.read_struct(header);
    const Result<Buffer> payload = co_await reader.read_shared(request_bytes);
    CHECK(status.is_ok() && payload.is_ok());
    stream.send(response);
  }
}

Future<> send_requests(Stream& stream, std::size_t request_bytes, int count) {
  const Buffer request_header = Buffer::allocate_zeroed(sizeof(Header));
  const Buffer payload = make_random_buffer(request_bytes, 1);
  StreamReader reader(stream);
  Header header;
  for (int index = 0; index < count; ++index) {
    stream.send(request_header);
    stream.send(payload);
    const Status status = co_await reader.read_struct(header);
    CHECK(status.is_ok(), "{}", status);
  }
}

void measure_exchanges(bool has_tls, std::size_t request_bytes, int count) {
  const TemporaryDirectory directory;
  const std::unique_ptr<UringEventLoop> loop = *UringEventLoop::create();
  const std::unique_ptr<Network> network =
      *create_tls_network(*loop, issue_test_certificate(directory.get_path(), "host0", "host"));
  const Endpoint endpoint{"host0", find_unused_address()};
  const std::filesystem::path path = directory.get_path() / "socket";
  const std::unique_ptr<Listener> listener =
      has_tls ? *network->listen(endpoint.address) : *listen_on_unix_socket(*loop, path);
  const std::unique_ptr<Stream> client = *loop->run_until_ready(
      has_tls ? network->connect(endpoint) : connect_to_unix_socket(*loop, path));
  const std::unique_ptr<Stream> server = loop->run_until_ready(listener->accept());
  const Future<> serving = serve_requests(*server, request_bytes);
  const std::clock_t start = std::clock();
  loop->run_until_ready(send_requests(*client, request_bytes, count));
  fmt::print("{:.2f} us of CPU time per exchange\n",
             static_cast<double>(std::clock() - start) * 1e6 / CLOCKS_PER_SEC / count);
}

}  // namespace
}  // namespace twinblk

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    fmt::print(stderr, "usage: stream_benchmark tls|unix REQUEST_BYTES COUNT\n");
    return 2;
  }
  twinblk::measure_exchanges(std::string_view(arguments[1]) == "tls",
                             std::strtoul(arguments[2], nullptr, 10), std::atoi(arguments[3]));
}
