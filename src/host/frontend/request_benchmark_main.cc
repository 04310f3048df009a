// Measures the software cost of a 4 KiB write in a frontend, with ten volumes on one thread that
// complete each write in the next iteration. Run it under an instruction counter with two values of
// WRITE_COUNT and divide the difference. The clients share the thread.
// Usage: request_benchmark vhost-user|nbd DIRECTORY WRITE_COUNT, with a directory for the sockets.

#include <fmt/format.h>
#include <sys/socket.h>

#include <cstdlib>
#include <vector>

#include "host/frontend/nbd/nbd_server.h"
#include "host/frontend/nbd/protocol.h"
#include "host/frontend/vhost_user/client.h"
#include "host/frontend/vhost_user/vhost_user_server.h"
#include "io/net/socket.h"
#include "io/net/unix_socket.h"

namespace twinblk {
namespace {

constexpr std::size_t kVolumeCount = 10;

class NullVolume final : public BlockVolume {
 public:
  std::uint64_t get_size_bytes() const override { return kGiB; }
  Future<Status> write(std::uint64_t /*offset*/, Buffer /*data*/) override {
    return written.get_future();
  }
  Future<Result<BufferList>> read(ByteRange /*range*/) override { return {}; }
  Future<Status> write_zeroes(ByteRange /*range*/) override { return {}; }
  Future<Result<std::vector<ByteRange>>> find_allocated_ranges(ByteRange /*range*/) override {
    return {};
  }

  Promise<Status> written;
};

void check_status(const Status& status) { CHECK(status.is_ok(), "{}", status); }

// `send_write` and `receive_reply` take the index of a volume.
template <typename Send, typename Receive>
Future<> run_writes(EventLoop& loop, NullVolume& volume, std::size_t write_count, Send send_write,
                    Receive receive_reply) {
  for (std::size_t index = 0; index < write_count; ++index) {
    send_write(index % kVolumeCount);
    while (!volume.written.has_future()) {
      co_await loop.yield();
    }
    volume.written.set_value();
    do {
      co_await loop.yield();
    } while (!receive_reply(index % kVolumeCount));
  }
}

void run_vhost_user(UringEventLoop& loop, const std::filesystem::path& directory,
                    std::size_t write_count) {
  using namespace vhost_user;
  NullVolume volume;
  std::vector<std::unique_ptr<Export>> servers;
  std::vector<Client> clients;
  for (std::size_t index = 0; index < kVolumeCount; ++index) {
    const std::filesystem::path path = directory / fmt::format("{}.vhu", index);
    servers.push_back(*create_vhost_user_server(loop, path, "disk", volume));
    Client& client = clients.emplace_back(*Client::create({.wait_for_input = [&](int) {
      loop.run_until_ready(loop.yield());
      return true;
    }}));
    check_status(client.connect_to_server(path));
    check_status(client.start_device());
    const FileRange buffer{.size_bytes = kBlockSize};
    client.get_ring(0).prepare_request(0, VIRTIO_BLK_T_OUT, 0, {&buffer, 1});
  }
  loop.run_until_ready(run_writes(
      loop, volume, write_count,
      [&](std::size_t index) { clients[index].get_ring(0).submit_request(0); },
      [&](std::size_t index) {
        DriverRing& ring = clients[index].get_ring(0);
        // The second call asks for the next interrupt.
        return ring.take_completion() && !ring.take_completion();
      }));
}

void run_nbd(UringEventLoop& loop, const std::filesystem::path& directory,
             std::size_t write_count) {
  using namespace nbd;
  NullVolume volume;
  std::vector<std::unique_ptr<Export>> servers;
  std::vector<FileDescriptor> sockets;
  const auto send_bytes = [&](std::size_t index, const Buffer& bytes) {
    CHECK(send(sockets[index].get(), bytes.get_bytes().data(), bytes.get_size(), 0) ==
          static_cast<ssize_t>(bytes.get_size()));
  };
  const auto receive_bytes = [&](std::size_t index) {
    std::array<std::byte, 256> bytes;
    return recv(sockets[index].get(), bytes.data(), bytes.size(), MSG_DONTWAIT) > 0;
  };
  for (std::size_t index = 0; index < kVolumeCount; ++index) {
    const std::filesystem::path path = directory / fmt::format("{}.nbd", index);
    servers.push_back(create_nbd_server(loop, *listen_on_unix_socket(loop, path), "", volume));
    const SocketAddress address = *make_unix_address(path);
    sockets.push_back(*open_stream_socket(AF_UNIX));
    CHECK(connect(sockets.back().get(), address.get_pointer(), address.size_bytes) == 0);
    send_bytes(index, encode_message(Uint32(kHandshakeNoZeroes),
                                     OptionHeader{.option = kOptionExportName}));
    loop.run_until_ready(loop.sleep_for(std::chrono::milliseconds(100)));
    CHECK(receive_bytes(index));
  }
  const Buffer request = encode_message(RequestHeader{.type = kCommandWrite, .length = kBlockSize},
                                        std::string(kBlockSize, 'a'));
  loop.run_until_ready(run_writes(
      loop, volume, write_count, [&](std::size_t index) { send_bytes(index, request); },
      receive_bytes));
}

}  // namespace
}  // namespace twinblk

int main(int argument_count, char** arguments) {
  using namespace twinblk;
  const std::string_view protocol = argument_count == 4 ? arguments[1] : "";
  if (protocol != "vhost-user" && protocol != "nbd") {
    fmt::print(stderr, "usage: request_benchmark vhost-user|nbd DIRECTORY WRITE_COUNT\n");
    return 2;
  }
  const std::unique_ptr<UringEventLoop> loop = *UringEventLoop::create();
  const std::size_t write_count = std::strtoull(arguments[3], nullptr, 10);
  (protocol == "nbd" ? run_nbd : run_vhost_user)(*loop, arguments[2], write_count);
  return 0;
}
