// I11 across connections and protocols.

#include "host/frontend/connection_group_fixture.h"

namespace twinblk::vhost_user {
namespace {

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
  server.volume.set_full(true);
  send_write(socket, kBlockSize, 'N');
  ASSERT_EQ(shutdown(socket.get(), SHUT_WR), 0);
  const FileDescriptor other = connect_nbd_client();
  send_bytes(other, nbd::encode_string(nbd::RequestHeader{
                        .type = nbd::kCommandRead, .offset = kBlockSize, .length = 1}));
  // The new connection's timer of 2 s expires first.
  wait_for(loop->sleep_for(std::chrono::milliseconds(2100)));
  server.run_iterations();
  EXPECT_TRUE(TestServer::is_readable(other.get()));
  EXPECT_FALSE(TestServer::is_readable(socket.get()));
}

TEST_F(ConnectionGroupTest, UnreadWriteOfHalfClosedConnectionDoesNotFollowALaterRead) {
  const FileDescriptor half_closed = connect_nbd_client();
  const FileDescriptor open = connect_nbd_client();
  const auto read_block = [&] {
    send_bytes(open, nbd::encode_string(
                         nbd::RequestHeader{.type = nbd::kCommandRead, .length = kBlockSize}));
    server.run_iterations();
    return receive_available_bytes(open);
  };
  send_write(half_closed, 128 * kKiB, 'O');
  ASSERT_EQ(shutdown(half_closed.get(), SHUT_WR), 0);
  const std::string first_reply = read_block();
  ASSERT_EQ(first_reply.size(), sizeof(nbd::SimpleReply) + kBlockSize);
  EXPECT_TRUE(read_block() == first_reply);
}

TEST_F(ConnectionGroupTest, WaitingWriteOfHalfClosedConnectionEndsBeforeALaterRead) {
  const FileDescriptor half_closed = connect_nbd_client();
  const FileDescriptor open = connect_nbd_client();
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

TEST_F(ConnectionGroupTest, WaitingWritesOfHalfClosedConnectionsDoNotKeepTheBudgetFromADiscard) {
  server.volume.set_full(true);
  const std::array sockets{connect_nbd_client(), connect_nbd_client()};
  const FileDescriptor open = connect_nbd_client();
  std::string writes;
  for (int count = 0; count < 2048; ++count) {
    writes += nbd::encode_string(nbd::RequestHeader{.type = nbd::kCommandWrite, .length = 1}) + 'O';
  }
  for (const FileDescriptor& socket : sockets) {
    send_bytes(socket, writes);
    server.run_iterations();
  }
  for (const FileDescriptor& socket : sockets) {
    ASSERT_EQ(shutdown(socket.get(), SHUT_WR), 0);
  }
  send_bytes(open, nbd::encode_string(nbd::RequestHeader{
                       .type = nbd::kCommandTrim, .offset = kMiB, .length = kMiB}));
  server.run_iterations();
  ASSERT_FALSE(TestServer::is_readable(open.get()));
  // The server counts intervals of 500 ms, so this bound does not depend on the machine's speed.
  for (int count = 0; count < 20 && !TestServer::is_readable(open.get()); ++count) {
    wait_for(loop->sleep_for(std::chrono::milliseconds(500)));
  }
  EXPECT_TRUE(TestServer::is_readable(open.get()));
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

TEST_F(ConnectionGroupTest, UnsupportedRequestsDoNotWaitForTheSize) {
  const FileDescriptor socket = connect_nbd_client();
  send_bytes(socket, nbd::encode_string(nbd::RequestHeader{.type = 99, .length = 1}));
  EXPECT_EQ(execute_request(99), VIRTIO_BLK_S_UNSUPP);
  EXPECT_TRUE(server.run_until([&] { return TestServer::is_readable(socket.get()); }));
  EXPECT_EQ(server.volume.get_refresh_count(), 0U);
}

}  // namespace
}  // namespace twinblk::vhost_user
