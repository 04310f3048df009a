// I11 across connections and protocols, on real sockets. The server runs only while a test waits.

#include <sys/socket.h>
#include <sys/un.h>

#include "frontend/nbd/test_client.h"
#include "frontend/vhost_user/test_fixture.h"
#include "io/unix_socket.h"
#include "targets/target_check.h"

namespace twinblk::vhost_user {
namespace {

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
    return socket;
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

TEST_F(ConnectionGroupTest, UnreadWriteOfClosedNbdConnectionDoesNotOverwriteGuestWrite) {
  FileDescriptor closed = connect_nbd_client();
  server.volume.set_stalled(true);
  // The read takes the connection's whole budget.
  send_bytes(closed, nbd::encode_string(nbd::RequestHeader{.type = nbd::kCommandRead,
                                                           .length = kMaxRequestBytes}));
  send_write(closed, kBlockSize, 'O');
  server.run_iterations();
  closed = {};
  submit_guest_write('N');
  server.run_iterations();
  server.volume.set_stalled(false);
  ASSERT_EQ(collect_completions(1), Heads{0});
  EXPECT_EQ(read_first_byte(), 'N');
}

TEST_F(ConnectionGroupTest, WriteOfConnectionClosedDuringPauseDoesNotOverwriteOpenOnes) {
  FileDescriptor closed = connect_nbd_client();
  const FileDescriptor open = connect_nbd_client();
  send_write(closed, 128 * kKiB, 'O');
  closed = {};
  send_write(open, kBlockSize, 'N');
  EXPECT_EQ(read_first_byte(), 'N');
}

TEST_F(ConnectionGroupTest, ClientThatClosesOnlyItsSendingSideLosesNoWrite) {
  const FileDescriptor socket = connect_nbd_client();
  ASSERT_EQ(execute_request(VIRTIO_BLK_T_IN), VIRTIO_BLK_S_OK);
  send_write(socket, kBlockSize, 'N');
  ASSERT_EQ(shutdown(socket.get(), SHUT_WR), 0);
  EXPECT_EQ(read_first_byte(), 'N');
}

TEST_F(ConnectionGroupTest, NewConnectionDoesNotFailTheWriteOfAClientThatAwaitsItsReply) {
  const FileDescriptor socket = connect_nbd_client();
  std::array<char, kBlockSize> handshake{};
  ASSERT_GT(recv(socket.get(), handshake.data(), handshake.size(), MSG_DONTWAIT), 0);
  server.volume.set_full(true);
  send_write(socket, kBlockSize, 'N');
  ASSERT_EQ(shutdown(socket.get(), SHUT_WR), 0);
  const FileDescriptor other = connect_nbd_client();
  // The new connection's timer of 2 s expires first.
  wait_for(loop->sleep_for(std::chrono::milliseconds(2100)));
  server.run_iterations();
  expect_at_most("failed_write_count", TestServer::is_readable(socket.get()) ? 1 : 0, 0,
                 ExpectedFailure{.regression_limit = 1});
}

TEST_F(ConnectionGroupTest, WaitingWriteOfHalfClosedConnectionEndsBeforeALaterRead) {
  const FileDescriptor half_closed = connect_nbd_client();
  const FileDescriptor open = connect_nbd_client();
  std::array<char, kBlockSize> handshake{};
  ASSERT_GT(recv(half_closed.get(), handshake.data(), handshake.size(), MSG_DONTWAIT), 0);
  server.volume.set_full(true);
  send_write(half_closed, kBlockSize, 'O');
  ASSERT_EQ(shutdown(half_closed.get(), SHUT_WR), 0);
  server.run_iterations();
  ASSERT_FALSE(TestServer::is_readable(half_closed.get()));
  send_bytes(open, nbd::encode_string(
                       nbd::RequestHeader{.type = nbd::kCommandRead, .length = kBlockSize}));
  server.run_iterations();
  EXPECT_TRUE(TestServer::is_readable(half_closed.get())) << "the write is still waiting";
}

// A relay forwards its client's exit as a shutdown of the sending side.
TEST_F(ConnectionGroupTest, UnreadWriteOfHalfClosedConnectionDoesNotOverwriteLaterOne) {
  for (const bool is_blocked : {false, true}) {
    const FileDescriptor half_closed = connect_nbd_client();
    const FileDescriptor open = connect_nbd_client();
    server.volume.set_stalled(is_blocked);
    if (is_blocked) {
      send_bytes(half_closed,
                 nbd::encode_string(nbd::RequestHeader{.type = nbd::kCommandRead,
                                                       .length = kMaxRequestBytes - 64 * kKiB}));
    }
    send_write(half_closed, 128 * kKiB, 'O');
    ASSERT_EQ(shutdown(half_closed.get(), SHUT_WR), 0);
    send_write(open, kBlockSize, 'N');
    server.run_iterations();
    server.volume.set_stalled(false);
    std::string replies(kMiB, '\0');
    ASSERT_TRUE(server.run_until([&] {
      const ssize_t result = recv(half_closed.get(), replies.data(), replies.size(), MSG_DONTWAIT);
      return result == 0 || (result < 0 && errno != EAGAIN);
    }));
    EXPECT_EQ(read_first_byte(), 'N') << "is_blocked=" << is_blocked;
  }
}

TEST_F(ConnectionGroupTest, NbdRequestWaitsForSubmittedWriteOfClosedGuest) {
  const FileDescriptor socket = connect_nbd_client();
  server.volume.set_stalled(true);
  submit_guest_write('O');
  server.run_iterations();
  client.close_connection();
  server.run_iterations();
  send_write(socket, kBlockSize, 'N');
  server.run_iterations();
  EXPECT_EQ(server.volume.get_request_count(), 1U);
  server.volume.set_stalled(false);
  EXPECT_EQ(read_first_byte(), 'N');
}

}  // namespace
}  // namespace twinblk::vhost_user
