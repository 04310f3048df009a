#include <sys/socket.h>

#include "host/frontend/vhost_user/frontend_connection.h"
#include "host/frontend/vhost_user/test_fixture.h"

namespace twinblk::vhost_user {
namespace {

using enum MessageType;
using testing::HasSubstr;

class ConnectionFailureTest : public VhostUserTest {
 protected:
  // QEMU does not wait for these messages, so several can be in the socket.
  void queue_ring_call(std::uint64_t value, std::vector<int> descriptors) {
    ASSERT_TRUE(
        send_message(client.get_socket(), kSetRingCall, 0, encode_payload(value), descriptors)
            .is_ok());
  }

  // The first frontend is served, so the second may be its migration's destination.
  Client connect_destination() {
    return server.connect_client({.queue_count = 2, .protocol_features = kProtocolFeatures});
  }
};

TEST_F(ConnectionFailureTest, MessageWithoutADescriptorDoesNotGetTheNextOne) {
  queue_ring_call(1 | kRingHasNoDescriptor, {});
  queue_ring_call(0, {get_ring().get_call_descriptor().get()});
  EXPECT_FALSE(is_connection_closed());
  take_event(get_ring().get_call_descriptor());
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN), VIRTIO_BLK_S_OK);
  EXPECT_TRUE(take_event(get_ring().get_call_descriptor()));
}

TEST_F(ConnectionFailureTest, StateFileOfALaterLayoutIsRefused) {
  Settings settings = FrontendConnection::create(client.get_socket(), "export")->get_settings();
  EXPECT_TRUE(FrontendConnection::restore(settings).is_ok());
  ASSERT_EQ(ftruncate(settings[{kStateSetting}].descriptor->get(), sizeof(ConnectionState) + 8), 0);
  EXPECT_THAT(std::string(FrontendConnection::restore(settings).get_status().get_message()),
              HasSubstr("file_bytes=216, expected 208"));
}

TEST_F(ConnectionFailureTest, MessageThatLacksItsDescriptorDoesNotBorrowTheNextOne) {
  queue_ring_call(1, {});
  queue_ring_call(0, {get_ring().get_call_descriptor().get()});
  EXPECT_TRUE(is_connection_closed());
}

TEST_F(ConnectionFailureTest, PossibleDestinationGetsNeitherAnErrorNorAClose) {
  Client destination = connect_destination();
  EXPECT_EQ(destination.send_command(kSetRingCall, encode_payload<std::uint64_t>(0)).get_code(),
            ErrorCode::kTimeout);
  EXPECT_THAT(server.get_export().describe_guest_problem(), HasSubstr("file_descriptor_count=0"));
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN), VIRTIO_BLK_S_OK);

  destination.close_connection();
  server.run_iterations();
  EXPECT_EQ(server.get_export().describe_guest_problem(), "");
}

TEST_F(ConnectionFailureTest, WaitingFrontendThatLeavesAsItsTurnComesIsNotTheOwner) {
  Client waiting = server.connect_client({.queue_count = 2});
  ASSERT_TRUE(waiting.start_device().is_ok());
  stop_ring(0);
  server.run_iterations();
  // The server sees both events in one iteration.
  ASSERT_TRUE(client.send_request(kGetRingBase, encode_payload(RingState{1})).is_ok());
  waiting.close_connection();
  ASSERT_TRUE(client.receive_reply().is_ok());
  client.close_connection();
  server.run_iterations();
  ASSERT_FALSE(std::filesystem::exists(server.get_socket_path().native() + ".frontend"));
  EXPECT_EQ(server.get_export().describe_guest_problem(), "");
}

TEST_F(ConnectionFailureTest, NewDeviceOnTheSameConnectionAddsItsRegionsAgain) {
  stop_ring(0);
  stop_ring(1);
  send_command(kSetOwner, {});
  send_command(kAddMemoryRegion, encode_payload(SingleRegion{.region = client.get_memory_region()}),
               client.get_memory_descriptor());
  ASSERT_TRUE(client.start_device().is_ok());
  EXPECT_EQ(execute_request(VIRTIO_BLK_T_IN), VIRTIO_BLK_S_OK);
}

}  // namespace
}  // namespace twinblk::vhost_user
