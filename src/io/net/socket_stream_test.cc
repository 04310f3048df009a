#include "io/net/socket_stream.h"

#include "io/net/stream_reader.h"
#include "io/net/unix_socket.h"
#include "io/tls/tls_test_fixture.h"

namespace twinblk {
namespace {

// Larger than the kernel's socket buffers.
constexpr std::size_t kBacklogBytes = 64 * kMiB;

Future<> close_when_sent(std::unique_ptr<Stream> stream) {
  co_await stream->wait_until_sent(0);
  stream.reset();
}

// The parameter is true for TLS and false for a Unix socket.
class SocketStreamTest : public TlsTest, public ::testing::WithParamInterface<bool> {
 protected:
  SocketStreamTest() {
    const std::filesystem::path path = directory.get_path() / "socket";
    const std::unique_ptr<Listener> unix_listener = *listen_on_unix_socket(*loop, path);
    client =
        *wait_for(GetParam() ? network->connect(endpoint) : connect_to_unix_socket(*loop, path));
    server = wait_for((GetParam() ? tls_listener : unix_listener)->accept());
  }

  void send_backlog() {
    BufferList zeroes;
    append_zeroes(zeroes, kBacklogBytes);
    for (const Buffer& buffer : zeroes) {
      client->send(buffer);
    }
  }

  std::unique_ptr<Stream> client;
  std::unique_ptr<Stream> server;
};

INSTANTIATE_TEST_SUITE_P(Transports, SocketStreamTest, ::testing::Bool(),
                         [](const auto& test) { return test.param ? "Tls" : "Unix"; });

TEST_P(SocketStreamTest, MixedSizesArriveIntactInBothDirections) {
  const Buffer data = make_random_buffer(12 * kMiB, 1);
  std::minstd_rand engine(2);
  for (std::size_t offset = 0; offset < data.get_size();) {
    const std::size_t size_bytes =
        std::min<std::size_t>(engine() % (1U << (engine() % 20)), data.get_size() - offset);
    client->send(data.get_slice(offset, size_bytes));
    server->send(data.get_slice(offset, size_bytes));
    offset += size_bytes;
  }
  EXPECT_TRUE(have_equal_bytes(*wait_for(receive_at_least(*server, data.get_size())), data));
  EXPECT_TRUE(have_equal_bytes(*wait_for(receive_at_least(*client, data.get_size())), data));
}

TEST_P(SocketStreamTest, ReaderReturnsMixedSizesIntactBeforeTheEndOfTheStream) {
  const Buffer data = make_random_buffer(24 * kMiB, 1);
  client->send(data);
  const Future<> sent = close_when_sent(std::move(client));
  StreamReader reader(*server);
  std::minstd_rand engine(2);
  for (std::size_t offset = 0; offset < data.get_size();) {
    const std::size_t size_bytes =
        std::min<std::size_t>(engine() % (1U << (engine() % 20)), data.get_size() - offset);
    ASSERT_TRUE(have_equal_bytes(*wait_for(reader.read_copy(size_bytes)),
                                 data.get_slice(offset, size_bytes)));
    offset += size_bytes;
  }
  EXPECT_EQ(reader.get_received_bytes(), data.get_size());
  EXPECT_EQ(wait_for(reader.read_copy(kMiB)).get_status().get_code(), ErrorCode::kUnavailable);
}

TEST_P(SocketStreamTest, LargeDestinationIsFilledDirectlyUnlessItsCallWasCancelled) {
  const Buffer destination = Buffer::allocate_zeroed(kMiB);
  static_cast<void>(server->receive_into(destination));
  client->send(make_random_buffer(100, 1));
  EXPECT_EQ(wait_for(server->receive())->get_size(), 100);
  EXPECT_TRUE(have_equal_bytes(destination, Buffer::allocate_zeroed(kMiB)));
  client->send(make_random_buffer(100, 1));
  EXPECT_EQ(wait_for(server->receive_into(destination))->get_bytes().data(),
            destination.get_bytes().data());
}

TEST_P(SocketStreamTest, SmallSendsLeaveTogetherBeforeYieldCompletes) {
  Future<> yielded = loop->yield();
  for (int index = 0; index < 100; ++index) {
    client->send(make_random_buffer(10, 1));
  }
  EXPECT_EQ(client->get_unsent_bytes(), 1000);
  wait_for(std::move(yielded));
  EXPECT_EQ(client->get_unsent_bytes(), 0);
  EXPECT_EQ(wait_for(server->receive())->get_size(), 1000);
}

TEST_P(SocketStreamTest, BacklogIsSentInSlicesAndAppliesBackpressure) {
  send_backlog();
  Future<> half_sent = client->wait_until_sent(kBacklogBytes / 4);
  Future<> all_sent = client->wait_until_sent(0);
  static_cast<void>(client->wait_until_sent(1));
  wait_for(loop->yield());
  EXPECT_GT(client->get_unsent_bytes(), kBacklogBytes - 2 * kMiB);
  EXPECT_FALSE(half_sent.is_ready());
  Future<Result<Buffer>> received = receive_at_least(*server, kBacklogBytes);
  wait_for(std::move(half_sent));
  EXPECT_LE(client->get_unsent_bytes(), kBacklogBytes / 4);
  wait_for(std::move(all_sent));
  EXPECT_EQ(wait_for(std::move(received))->get_size(), kBacklogBytes);
}

TEST_P(SocketStreamTest, LargeTransferIsBackgroundWorkUnlessTheTrafficIsMixed) {
  const Buffer data = make_random_buffer(kMiB, 1);
  for (const bool has_mixed_traffic : {true, false}) {
    client->set_mixed_traffic(has_mixed_traffic);
    server->set_mixed_traffic(has_mixed_traffic);
    StreamReader reader(*server);
    Future<Result<Buffer>> received = reader.read_copy(data.get_size());
    client->send(data);
    bool has_background_task = false;
    while (!received.is_ready()) {
      loop->get_reactor()->run_small_tasks();
      has_background_task |= loop->get_reactor()->has_background_task();
      wait_for(loop->yield());
    }
    EXPECT_EQ(has_background_task, !has_mixed_traffic);
    EXPECT_TRUE(have_equal_bytes(*received.get_value(), data));
  }
}

TEST_P(SocketStreamTest, PeerCloseIsVisibleBeforeItsDataIsRead) {
  EXPECT_FALSE(server->is_peer_closed());
  client->send(make_random_buffer(100, 1));
  client.reset();
  // The loop does not run, so only the kernel can know.
  while (!server->is_peer_closed()) {
  }
  EXPECT_EQ(wait_for(server->receive())->get_size(), 100);
  EXPECT_EQ(wait_for(server->receive()).get_status().get_code(), ErrorCode::kUnavailable);
  EXPECT_EQ(wait_for(server->receive()).get_status().get_code(), ErrorCode::kUnavailable);
}

TEST_P(SocketStreamTest, BrokenStreamDropsDataAndReleasesWaiters) {
  send_backlog();
  Future<> sent = client->wait_until_sent(0);
  wait_for(loop->sleep_for(std::chrono::milliseconds(10)));
  server.reset();
  wait_for(std::move(sent));
  send_backlog();
  EXPECT_EQ(client->get_unsent_bytes(), 0);
  EXPECT_EQ(wait_for(client->receive()).get_status().get_code(), ErrorCode::kUnavailable);
}

TEST_P(SocketStreamTest, CancelledReceiveLosesNoData) {
  static_cast<void>(server->receive());
  client->send(make_random_buffer(100, 1));
  wait_for(loop->yield());
  wait_for(loop->yield());
  EXPECT_EQ(wait_for(server->receive())->get_size(), 100);
}

TEST_P(SocketStreamTest, StreamAndLoopCanBeDestroyedWithOutstandingOperations) {
  send_backlog();
  const Future<> sent = client->wait_until_sent(0);
  const Future<Result<Buffer>> client_input = client->receive();
  const Future<Result<Buffer>> server_input = server->receive();
  wait_for(loop->yield());
  client.reset();
  wait_for(loop->yield());
  server->send(make_random_buffer(100, 1));
  loop.reset();
}

}  // namespace
}  // namespace twinblk
