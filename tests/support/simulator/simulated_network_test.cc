#include "support/simulator/simulated_network.h"

#include <gtest/gtest.h>

namespace twinblk {
namespace {

using namespace std::chrono_literals;

class SimulatedNetworkTest : public testing::Test {
 protected:
  void SetUp() override {
    listener = *server_network.listen("server:1");
    client = *simulator.run_until_ready(connect());
    server = simulator.run_until_ready(listener->accept());
  }

  Future<Result<std::unique_ptr<Stream>>> connect() {
    return client_network.connect({"server", "server:1"});
  }

  void send_text(std::string_view text) {
    client->send(Buffer::copy_from(std::as_bytes(std::span(text))));
  }

  // Returns what arrives until the stream ends or is idle for one second.
  std::string receive_text() {
    std::string text;
    while (true) {
      Result<Buffer> data =
          simulator.run_until_ready(limit_duration(server_loop, 1s, server->receive()));
      if (!data.is_ok()) {
        return text;
      }
      text.append(reinterpret_cast<const char*>(data->get_bytes().data()), data->get_size());
    }
  }

  Simulator simulator;
  SimulatedEventLoop client_loop{simulator};
  SimulatedEventLoop server_loop{simulator};
  SimulatedFabric fabric{simulator, {.window_bytes = 100, .rechunk_probability = 0.5}};
  SimulatedNetwork client_network{fabric, client_loop, {"client", "host"}};
  SimulatedNetwork server_network{fabric, server_loop, {"server", "storage"}};
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Stream> client;
  std::unique_ptr<Stream> server;
};

TEST_F(SimulatedNetworkTest, DeliversBytesInOrderUnderBackpressure) {
  std::string expected_text;
  for (int index = 0; index < 1000; ++index) {
    expected_text += std::to_string(index);
    send_text(std::to_string(index));
  }
  Future<> sent = client->wait_until_sent(0);
  simulator.run_for(1s);
  EXPECT_EQ(client->get_unsent_bytes(), expected_text.size() - 100);
  EXPECT_FALSE(sent.is_ready());
  EXPECT_EQ(receive_text(), expected_text);
  EXPECT_TRUE(sent.is_ready());
  EXPECT_EQ(server->get_peer().role, "host");
}

TEST_F(SimulatedNetworkTest, PartitionDeliversDataAfterSenderClosed) {
  fabric.set_link_blocked("client", "server", true);
  send_text("late");
  EXPECT_EQ(receive_text(), "");
  client.reset();
  fabric.heal_partitions();
  EXPECT_EQ(receive_text(), "late");
  EXPECT_TRUE(server->is_peer_closed());
}

TEST_F(SimulatedNetworkTest, ResetLosesDataInFlightAndFailsBothSides) {
  send_text("lost");
  simulator.run_for(1us);
  fabric.reset_connections("server");
  EXPECT_EQ(receive_text(), "");
  EXPECT_TRUE(server->is_peer_closed());
  EXPECT_FALSE(simulator.run_until_ready(client->receive()).is_ok());
}

TEST_F(SimulatedNetworkTest, ClosingReceiverReleasesBlockedSender) {
  send_text(std::string(1000, 'x'));
  Future<> sent = client->wait_until_sent(0);
  simulator.run_for(1s);
  server.reset();
  simulator.run_until_ready(sent);
}

TEST_F(SimulatedNetworkTest, UnpoweredNodeIsSilentAndThenRefuses) {
  fabric.set_powered("server", false);
  server.reset();
  listener.reset();
  Future<Result<Buffer>> reply = client->receive();
  Future<Result<std::unique_ptr<Stream>>> attempt = connect();
  send_text("request");
  simulator.run_for(10s);
  EXPECT_FALSE(reply.is_ready());
  EXPECT_FALSE(attempt.is_ready());
  fabric.set_powered("server", true);
  EXPECT_FALSE(simulator.run_until_ready(reply).is_ok());
  EXPECT_EQ(simulator.run_until_ready(attempt).get_status().get_code(), ErrorCode::kUnavailable);
}

TEST_F(SimulatedNetworkTest, ConnectRejectsUnexpectedName) {
  EXPECT_EQ(simulator.run_until_ready(client_network.connect({"other", "server:1"}))
                .get_status()
                .get_code(),
            ErrorCode::kPermissionDenied);
}

}  // namespace
}  // namespace twinblk
