#pragma once

// A blocking NBD client on the simulated network, which can also send invalid messages.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <memory>
#include <string>
#include <vector>

#include "host/frontend/memory_volume.h"
#include "host/frontend/nbd/nbd_server.h"
#include "host/frontend/nbd/protocol.h"
#include "io/net/stream_reader.h"
#include "support/simulator/simulated_network.h"

namespace twinblk::nbd {

template <typename... Parts>
std::string encode_string(const Parts&... parts) {
  const Buffer message = encode_message(parts...);
  return {reinterpret_cast<const char*>(message.get_bytes().data()), message.get_size()};
}

inline std::string prefix_length(const std::string& text) {
  return encode_string(Uint32(static_cast<std::uint32_t>(text.size())), text);
}

class TestClient {
 public:
  struct OptionReply {
    std::uint32_t type;
    std::string data;
  };
  struct Chunk {
    ChunkHeader header;
    std::string payload;
  };

  TestClient(Simulator& simulator, std::unique_ptr<Stream> stream, std::uint32_t client_flags)
      : simulator_(simulator), stream_(std::move(stream)), reader_(*stream_) {
    EXPECT_EQ(receive_struct<Greeting>().flags, kHandshakeFixedNewstyle | kHandshakeNoZeroes);
    send_message(Uint32(client_flags));
  }

  template <typename... Parts>
  void send_message(const Parts&... parts) {
    stream_->send(encode_message(parts...));
  }

  // The simulated network delivers the same memory to the server.
  void send_buffer(Buffer buffer) { stream_->send(std::move(buffer)); }

  template <typename Wire>
  Wire receive_struct() {
    Wire value;
    const Status status = simulator_.run_until_ready(reader_.read_struct(value));
    CHECK(status.is_ok(), "{}", status);
    return value;
  }

  std::string receive_string(std::size_t size_bytes) {
    return encode_string(simulator_.run_until_ready(reader_.read_copy(size_bytes))->get_bytes());
  }

  // Returns false if data arrives instead.
  bool wait_for_disconnect() { return !simulator_.run_until_ready(reader_.skip_bytes(1)).is_ok(); }

  void send_option(std::uint32_t option, const std::string& data) {
    send_message(OptionHeader{.option = option, .length = static_cast<std::uint32_t>(data.size())},
                 data);
  }

  // Returns the replies up to the acknowledgement or error.
  std::vector<OptionReply> exchange_option(std::uint32_t option, const std::string& data = {}) {
    send_option(option, data);
    std::vector<OptionReply> replies;
    do {
      const auto header = receive_struct<OptionReplyHeader>();
      EXPECT_EQ(header.magic, kOptionReplyMagic);
      EXPECT_EQ(header.option, option);
      replies.push_back({header.type, receive_string(header.length)});
    } while (replies.back().type != kOptionReplyAck && replies.back().type < kOptionErrorBit);
    return replies;
  }

  void select_allocation_context() {
    exchange_option(kOptionStructuredReply);
    exchange_option(kOptionSetMetaContext,
                    encode_string(Uint32(0), Uint32(1), prefix_length("base:allocation")));
  }

  void start_transmission() {
    EXPECT_EQ(exchange_option(kOptionGo, encode_string(Uint32(0), Uint16(0))).back().type,
              kOptionReplyAck);
  }

  void send_write(std::uint64_t offset, const std::string& data) {
    send_message(RequestHeader{.type = kCommandWrite,
                               .offset = offset,
                               .length = static_cast<std::uint32_t>(data.size())},
                 data);
  }

  std::uint32_t receive_error_number() {
    const auto reply = receive_struct<SimpleReply>();
    EXPECT_EQ(reply.magic, kSimpleReplyMagic);
    return reply.error;
  }

  std::uint32_t exchange_request(const RequestHeader& header) {
    send_message(header);
    return receive_error_number();
  }

  Chunk exchange_structured_request(const RequestHeader& request) {
    send_message(request);
    const auto header = receive_struct<ChunkHeader>();
    EXPECT_EQ(header.magic, kStructuredReplyMagic);
    EXPECT_EQ(header.flags, kChunkFlagDone);
    EXPECT_EQ(header.cookie, request.cookie);
    return {header, receive_string(header.length)};
  }

  std::uint32_t write_data(std::uint64_t offset, const std::string& data) {
    send_write(offset, data);
    return receive_error_number();
  }

  std::string read_data(std::uint64_t offset, std::uint32_t length) {
    CHECK(exchange_request({.type = kCommandRead, .offset = offset, .length = length}) == 0);
    return receive_string(length);
  }

 private:
  Simulator& simulator_;
  std::unique_ptr<Stream> stream_;
  StreamReader reader_;
};

class SimulatedNbdTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kVolumeBytes = 16 * kGiB;

  std::unique_ptr<Stream> open_stream() {
    const Endpoint endpoint{.name = "host", .address = "nbd"};
    return *simulator_.run_until_ready(network_.connect(endpoint));
  }

  std::unique_ptr<TestClient> start_handshake(std::uint32_t flags = kHandshakeFixedNewstyle) {
    return std::make_unique<TestClient>(simulator_, open_stream(), flags);
  }

  std::unique_ptr<TestClient> connect_client() {
    std::unique_ptr<TestClient> client = start_handshake();
    client->start_transmission();
    return client;
  }

  Simulator simulator_;
  SimulatedEventLoop loop_{simulator_};
  SimulatedFabric fabric_{simulator_, {.rechunk_probability = 0.5}};
  SimulatedNetwork network_{fabric_, loop_, {.name = "host", .role = "host"}};
  MemoryVolume volume_{kVolumeBytes};
  std::unique_ptr<Export> server_ =
      create_nbd_server(loop_, *network_.listen("nbd"), "disk", volume_);
};

}  // namespace twinblk::nbd
