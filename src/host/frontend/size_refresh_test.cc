// Requests beyond the known size, while the volume cannot refresh it.

#include "host/frontend/connection_group_fixture.h"

namespace twinblk::vhost_user {
namespace {

constexpr std::uint64_t kOldSizeBytes = TestServer::kVolumeBytes;
constexpr std::uint64_t kEndSector = kOldSizeBytes / kSectorBytes;

class SizeRefreshTest : public ConnectionGroupTest {
 protected:
  SizeRefreshTest() { server.volume.set_refresh_stalled(true); }

  static void send_write_past_end(const FileDescriptor& socket, char value) {
    const nbd::RequestHeader header{
        .type = nbd::kCommandWrite, .offset = kOldSizeBytes, .length = 1};
    send_bytes(socket, nbd::encode_string(header) + value);
  }

  // Returns the first byte past the old size.
  char finish_refresh() {
    server.run_iterations();
    server.volume.grow_volume(2 * kOldSizeBytes);
    server.volume.set_refresh_stalled(false);
    server.run_iterations();
    return static_cast<char>(read_volume({kOldSizeBytes, 1}).get_bytes().front());
  }
};

TEST_F(SizeRefreshTest, WaitingRequestsDoNotBlockTheirQueue) {
  client.get_memory().front() = std::byte{'N'};
  submit_request(8, VIRTIO_BLK_T_OUT, kEndSector);
  submit_request(16, VIRTIO_BLK_T_OUT, 2 * kEndSector);
  ASSERT_EQ(execute_request(VIRTIO_BLK_T_OUT), VIRTIO_BLK_S_OK);

  EXPECT_EQ(finish_refresh(), 'N');

  EXPECT_THAT(collect_completions(2), testing::UnorderedElementsAre(8, 16));
  EXPECT_EQ(get_ring().get_status(8), VIRTIO_BLK_S_OK);
  EXPECT_EQ(get_ring().get_status(16), VIRTIO_BLK_S_IOERR);
}

TEST_F(SizeRefreshTest, WaitingRequestIsRepeatedAfterAReconnect) {
  client.get_memory().front() = std::byte{'N'};
  submit_request(8, VIRTIO_BLK_T_OUT, kEndSector);
  ASSERT_EQ(execute_request(VIRTIO_BLK_T_OUT), VIRTIO_BLK_S_OK);
  client.close_connection();
  reconnect_client();

  EXPECT_EQ(finish_refresh(), 'N');
  EXPECT_EQ(collect_completions(1), Heads{8});
}

TEST_F(SizeRefreshTest, WaitingWritesOfClosedConnectionsDoNotFollowALaterWrite) {
  const FileDescriptor half_closed = connect_nbd_client();
  FileDescriptor closed = connect_nbd_client();
  const FileDescriptor open = connect_nbd_client();
  send_write_past_end(half_closed, 'O');
  send_write_past_end(closed, 'O');
  submit_request(0, VIRTIO_BLK_T_OUT, kEndSector);
  server.run_iterations();
  ASSERT_EQ(shutdown(half_closed.get(), SHUT_WR), 0);
  closed = {};
  client.close_connection();
  server.volume.grow_volume(2 * kOldSizeBytes);
  send_write_past_end(open, 'N');

  EXPECT_EQ(finish_refresh(), 'N');
}

TEST_F(SizeRefreshTest, WaitingWriteIsAnsweredAfterADisconnectRequest) {
  const FileDescriptor socket = connect_nbd_client();
  send_write_past_end(socket, 'N');
  send_bytes(socket, nbd::encode_string(nbd::RequestHeader{.type = nbd::kCommandDisconnect}));

  EXPECT_EQ(finish_refresh(), 'N');
  EXPECT_EQ(receive_available_bytes(socket), nbd::encode_string(nbd::SimpleReply{}));
}

}  // namespace
}  // namespace twinblk::vhost_user
