#include "app/daemon/threads/threaded_network.h"

#include "io/net/stream_reader.h"
#include "io/tls/tls_test_fixture.h"

namespace twinblk {
namespace {

class ThreadedNetworkTest : public TlsTest {
 protected:
  std::unique_ptr<Network> threaded_network =
      *wait_for(create_threaded_network(*loop, client_options));
};

TEST_F(ThreadedNetworkTest, StreamReportsBackpressureAndDeliversBothDirections) {
  Future<std::unique_ptr<Stream>> accepted = tls_listener->accept();
  const std::unique_ptr<Stream> client = *wait_for(threaded_network->connect(endpoint));
  std::unique_ptr<Stream> server = wait_for(std::move(accepted));
  EXPECT_EQ(client->get_peer().name, "storage0");

  const Buffer data = make_random_buffer(32 * kMiB, 1);
  client->send(data);
  Future<> sent = client->wait_until_sent(0);
  StreamReader reader(*server);
  EXPECT_TRUE(have_equal_bytes(*wait_for(reader.read_copy(kMiB)), data.get_slice(0, kMiB)));
  EXPECT_FALSE(sent.is_ready());
  EXPECT_TRUE(
      have_equal_bytes(*wait_for(reader.read_copy(31 * kMiB)), data.get_slice(kMiB, 31 * kMiB)));
  wait_for(std::move(sent));

  server->send(data.get_slice(0, 1));
  EXPECT_TRUE(have_equal_bytes(*wait_for(client->receive()), data.get_slice(0, 1)));
}

TEST_F(ThreadedNetworkTest, ClosedPeerEndsSendingAndReceiving) {
  Future<std::unique_ptr<Stream>> accepted = tls_listener->accept();
  const std::unique_ptr<Stream> client = *wait_for(threaded_network->connect(endpoint));
  wait_for(std::move(accepted)).reset();
  client->send(make_random_buffer(32 * kMiB, 1));
  wait_for(client->wait_until_sent(0));
  EXPECT_EQ(wait_for(client->receive()).get_status().get_code(), ErrorCode::kUnavailable);
}

TEST_F(ThreadedNetworkTest, PeerWithAnotherNameIsRefused) {
  const Future<std::unique_ptr<Stream>> accepted = tls_listener->accept();
  const auto stream = wait_for(threaded_network->connect({"storage1", endpoint.address}));
  EXPECT_EQ(stream.get_status().get_code(), ErrorCode::kPermissionDenied);
}

}  // namespace
}  // namespace twinblk
