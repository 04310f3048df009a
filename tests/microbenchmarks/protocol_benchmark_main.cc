// Without arguments, measures the CPU cost of a 4 KiB write in the RPC and NBD layers. Client and
// server share one thread and an in-memory stream, so the kernel and TLS are excluded.
// With a socket path, serves an in-memory volume over NBD, for external clients.

#include <fmt/format.h>
#include <google/protobuf/wrappers.pb.h>

#include <ctime>

#include "host/frontend/memory_volume.h"
#include "host/frontend/nbd/nbd_server.h"
#include "host/frontend/nbd/protocol.h"
#include "io/net/stream_reader.h"
#include "io/net/unix_socket.h"
#include "memory_network.h"
#include "proto/control.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace twinblk {
namespace {

constexpr int kRequestCount = 2'000'000;
constexpr int kQueueDepth = 16;

Future<> send_rpc_calls(RpcClient& client) {
  const Endpoint endpoint{.name = "host-12", .address = "192.168.100.12:7400"};
  const Buffer block = Buffer::allocate_zeroed(kBlockSize);
  google::protobuf::UInt64Value request;
  std::array<Future<Result<Message<proto::EmptyResponse>>>, kQueueDepth> calls;
  for (int index = 0; index < kRequestCount; index += kQueueDepth) {
    request.set_value(static_cast<std::uint64_t>(index));
    for (auto& call : calls) {
      call = client.call<proto::EmptyResponse>(endpoint, request,
                                               {.timeout = std::chrono::seconds(1)}, {block});
    }
    for (auto& call : calls) {
      const auto response = co_await call;
      CHECK(response.is_ok(), "{}", response.get_status());
    }
  }
}

void run_rpc_writes(UringEventLoop& loop) {
  MemoryNetwork network;
  RpcServer server(loop);
  server.register_method<google::protobuf::UInt64Value, proto::EmptyResponse>(
      {"host"}, [](const auto&, auto) {
        return Future<Result<Message<proto::EmptyResponse>>>::make_ready(
            Message<proto::EmptyResponse>());
      });
  server.start(*network.listen(""));
  RpcClient client(loop, network);
  loop.run_until_ready(send_rpc_calls(client));
}

Future<> send_nbd_writes(Stream& stream) {
  using namespace nbd;
  StreamReader reader(stream);
  stream.send(
      encode_message(Uint32(kHandshakeNoZeroes), OptionHeader{.option = kOptionExportName}));
  Status status = co_await reader.skip_bytes(sizeof(Greeting) + sizeof(ExportDescription));
  const Buffer request = encode_message(RequestHeader{.type = kCommandWrite, .length = kBlockSize},
                                        std::string(kBlockSize, 'a'));
  const Buffer batch = concatenate_buffers(BufferList(kQueueDepth, request));
  for (int index = 0; index < kRequestCount; index += kQueueDepth) {
    stream.send(batch);
    status = co_await reader.skip_bytes(kQueueDepth * sizeof(SimpleReply));
  }
}

void run_nbd_writes(UringEventLoop& loop) {
  MemoryNetwork network;
  MemoryVolume volume(kGiB);
  const std::unique_ptr<Export> server = create_nbd_server(loop, *network.listen(""), "", volume);
  const std::unique_ptr<Stream> stream = *network.connect({}).take_value();
  loop.run_until_ready(send_nbd_writes(*stream));
  CHECK(volume.get_request_count() == kRequestCount);
}

void report_cost(std::string_view name, UringEventLoop& loop, void (*run_writes)(UringEventLoop&)) {
  const std::clock_t start = std::clock();
  run_writes(loop);
  const double seconds = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  fmt::print("{}: {:.0f} ns per write\n", name, seconds * 1e9 / kRequestCount);
}

}  // namespace
}  // namespace twinblk

int main(int argument_count, char** arguments) {
  using namespace twinblk;
  const std::unique_ptr<UringEventLoop> loop = *UringEventLoop::create();
  if (argument_count > 1) {
    MemoryVolume volume(kGiB);
    const std::unique_ptr<Export> server =
        create_nbd_server(*loop, *listen_on_unix_socket(*loop, arguments[1]), "disk", volume);
    loop->run();
    return 0;
  }
  report_cost("RPC client and server", *loop, run_rpc_writes);
  report_cost("NBD server and MemoryVolume", *loop, run_nbd_writes);
}
