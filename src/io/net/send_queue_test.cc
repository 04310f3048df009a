#include "io/net/send_queue.h"

#include "io/tls/tls_test_fixture.h"

namespace twinblk {
namespace {

using SendQueueTest = TlsTest;

TEST_F(SendQueueTest, DataThatWaitsForTheReaderIsNotPending) {
  const std::unique_ptr<Stream> client = *wait_for(network->connect(endpoint));
  const std::unique_ptr<Stream> server = wait_for(tls_listener->accept());
  const Buffer data = Buffer::allocate_zeroed(64 * kMiB);  // More than the socket buffers hold.
  client->send(data);
  const auto is_blocked = [&] {
    const std::optional<SendQueueState> state = read_tcp_send_queue(*client);
    return state && state->acknowledged_bytes >= 32 * kKiB && state->pending_bytes == 0;
  };
  for (int attempt = 0; attempt < 5000 && !is_blocked(); ++attempt) {
    wait_for(loop->sleep_for(std::chrono::milliseconds(1)));
  }
  ASSERT_TRUE(is_blocked());
  EXPECT_GT(client->get_unsent_bytes(), 0);

  ASSERT_TRUE(wait_for(receive_at_least(*server, data.get_size())).is_ok());
  const SendQueueState state = read_tcp_send_queue(*client).value_or(SendQueueState());
  EXPECT_GE(state.acknowledged_bytes + state.pending_bytes, data.get_size());
  EXPECT_GT(state.segment_bytes, 0);
}

}  // namespace
}  // namespace twinblk
