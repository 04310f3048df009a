#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include "host/frontend/nbd/test_client.h"
#include "host/frontend/vhost_user/test_fixture.h"
#include "io/net/unix_socket.h"

namespace twinblk::vhost_user {

// An export with both protocols, on real sockets. The server runs only while a test waits.
class ConnectionGroupTest : public VhostUserTest {
 protected:
  static void send_bytes(const FileDescriptor& socket, const std::string& bytes) {
    ASSERT_EQ(send(socket.get(), bytes.data(), bytes.size(), MSG_DONTWAIT), std::ssize(bytes));
  }

  static void send_write(const FileDescriptor& socket, std::uint32_t size_bytes, char value) {
    const nbd::RequestHeader header{.type = nbd::kCommandWrite, .length = size_bytes};
    send_bytes(socket, nbd::encode_string(header, std::string(size_bytes, value)));
  }

  FileDescriptor connect_nbd_client() {
    using namespace nbd;
    FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM, 0));
    sockaddr_un address{.sun_family = AF_UNIX};
    nbd_path_.native().copy(address.sun_path, sizeof(address.sun_path) - 1);
    EXPECT_EQ(connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)), 0);
    send_bytes(socket,
               encode_string(Uint32(kHandshakeFixedNewstyle),
                             OptionHeader{.option = kOptionGo, .length = 6}, Uint32(0), Uint16(0)));
    server.run_iterations();
    EXPECT_FALSE(receive_available_bytes(socket).empty());
    return socket;
  }

  static std::string receive_available_bytes(const FileDescriptor& socket) {
    std::string bytes;
    std::array<char, kBlockSize> buffer{};
    while (true) {
      const ssize_t size_bytes = recv(socket.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
      if (size_bytes <= 0) {
        return bytes;
      }
      bytes.append(buffer.data(), static_cast<std::size_t>(size_bytes));
    }
  }

  void submit_guest_write(char value) {
    client.get_memory().front() = static_cast<std::byte>(value);
    submit_request(0, VIRTIO_BLK_T_OUT);
  }

  char read_first_byte() {
    server.run_iterations(5000);
    return static_cast<char>(read_volume({0, 1}).get_bytes().front());
  }

 private:
  const std::filesystem::path nbd_path_ = directory.get_path() / "disk.nbd";
  std::unique_ptr<Export> nbd_server_ = create_nbd_server(
      *loop, *listen_on_unix_socket(*loop, nbd_path_), "disk", server.volume, server.group);
};

}  // namespace twinblk::vhost_user
