#include <gmock/gmock.h>
#include <google/protobuf/wrappers.pb.h>

#include <deque>
#include <optional>

#include "base/checksum.h"
#include "proto/control.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "support/simulator/simulated_network.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

using Text = google::protobuf::StringValue;
using TextResult = Result<Message<Text>>;

Text make_text(const std::string& value) {
  Text text;
  text.set_value(value);
  return text;
}

// The handler echoes its request. It fails the text "fail" and holds the text "hold".
class RpcTest : public testing::Test {
 protected:
  RpcTest() { start_server(); }

  void start_server() {
    server_.emplace(server_loop_);
    server_->register_method<Text, Text>({"host"},
                                         [this](const PeerIdentity& peer, Message<Text> request) {
                                           return handle_text(peer, std::move(request));
                                         });
    server_->start(*server_network_.listen(endpoint_.address));
  }

  Future<TextResult> handle_text(const PeerIdentity& peer, Message<Text> request) {
    started_texts_.push_back(request.body.value());
    if (request.body.value() == "fail") {
      co_return make_error(ErrorCode::kFenced, "epoch=7 is stale");
    }
    if (request.body.value() == "hold") {
      co_await held_requests_.emplace_back().get_future();
    }
    completed_peers_.push_back(peer.name);
    co_return std::move(request);
  }

  void release_held_requests() {
    for (Promise<void>& request : held_requests_) {
      request.set_value();
    }
  }

  Future<TextResult> start_call(const std::string& text, Duration timeout = 1s,
                                std::size_t payload_bytes = 0,
                                Channel channel = Channel::kControl) {
    BufferList payload;
    append_zeroes(payload, payload_bytes);
    return client_->call<Text>(endpoint_, make_text(text), {timeout, channel}, std::move(payload));
  }

  template <typename T>
  ErrorCode wait_for_code(Future<T> call) {
    return simulator_.run_until_ready(call).get_status().get_code();
  }

  // Sends a request frame after `modify` has changed it, and returns the response.
  Result<rpc::Frame> exchange_modified_frame(
      const std::function<void(rpc::FrameHeader&, std::span<std::byte>)>& modify) {
    Buffer bytes = rpc::encode_frame(rpc::FrameKind::kRequest, 1, rpc::get_method_id<Text>(),
                                     make_text("a"), {})
                       ->header_and_body;
    auto& header = *reinterpret_cast<rpc::FrameHeader*>(bytes.get_mutable_bytes().data());
    modify(header, bytes.get_mutable_bytes().subspan(sizeof(header)));
    const std::unique_ptr<Stream> stream =
        *simulator_.run_until_ready(client_network_.connect(endpoint_));
    stream->send(bytes);
    rpc::FrameReader reader(*stream, rpc::FrameKind::kResponse);
    while (!*reader.parse_frame()) {
      Result<Buffer> input = simulator_.run_until_ready(reader.receive_input(), 1s);
      RETURN_IF_ERROR(input);
      reader.add_input(*std::move(input));
    }
    return reader.take_frame();
  }

  std::uint64_t get_connection_count() const { return fabric_.get_counters().connection_count; }

  const Endpoint endpoint_{.name = "server", .address = "server:1"};
  Simulator simulator_;
  SimulatedEventLoop client_loop_{simulator_};
  SimulatedEventLoop server_loop_{simulator_};
  SimulatedFabric fabric_{simulator_, {.rechunk_probability = 0.5}};
  SimulatedNetwork client_network_{fabric_, client_loop_, {.name = "client", .role = "host"}};
  SimulatedNetwork server_network_{fabric_, server_loop_, {.name = "server", .role = "storage"}};
  std::vector<std::string> started_texts_;
  std::vector<std::string> completed_peers_;
  std::deque<Promise<void>> held_requests_;
  std::optional<RpcServer> server_;
  std::optional<RpcClient> client_{std::in_place, client_loop_, client_network_};
};

TEST_F(RpcTest, PayloadArrivesAsOneAlignedBuffer) {
  BufferList payload = {Buffer::allocate_zeroed(100), Buffer(),
                        Buffer::allocate_zeroed(2 * kBlockSize - 100)};
  payload[2].get_mutable_bytes()[0] = std::byte{9};
  const TextResult response = simulator_.run_until_ready(
      client_->call<Text>(endpoint_, make_text("echo"), {.timeout = 1s}, payload));
  EXPECT_EQ(response->body.value(), "echo");
  ASSERT_EQ(response->payload.size(), 1);
  EXPECT_TRUE(response->payload[0].is_block_aligned());
  EXPECT_TRUE(std::ranges::equal(response->payload[0].get_bytes(),
                                 concatenate_buffers(payload).get_bytes()));
}

TEST_F(RpcTest, ErrorKeepsItsCodeAndMessage) {
  const Status status = simulator_.run_until_ready(start_call("fail")).get_status();
  EXPECT_EQ(status.get_code(), ErrorCode::kFenced);
  EXPECT_EQ(status.get_message(), "epoch=7 is stale");
}

TEST_F(RpcTest, OtherRoleMayOnlyPing) {
  SimulatedNetwork network(fabric_, client_loop_, {.name = "operator", .role = "admin"});
  RpcClient client(client_loop_, network);
  EXPECT_EQ(wait_for_code(client.call<Text>(endpoint_, Text(), {.timeout = 1s})),
            ErrorCode::kPermissionDenied);
  EXPECT_EQ(wait_for_code(client.call<proto::EmptyResponse>(endpoint_, proto::PingRequest(),
                                                            {.timeout = 1s})),
            ErrorCode::kOk);
}

TEST_F(RpcTest, UnknownMethodFailsOnlyThatCall) {
  EXPECT_EQ(wait_for_code(client_->call<Text>(endpoint_, proto::EmptyResponse(), {.timeout = 1s})),
            ErrorCode::kUnsupported);
  EXPECT_EQ(wait_for_code(start_call("a")), ErrorCode::kOk);
  EXPECT_EQ(get_connection_count(), 1);
}

TEST_F(RpcTest, PayloadLimitIsExact) {
  EXPECT_EQ(wait_for_code(start_call("a", 1s, kMaxRpcPayloadBytes + 1)),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(wait_for_code(start_call("a", 1s, kMaxRpcPayloadBytes)), ErrorCode::kOk);
}

TEST_F(RpcTest, HandlersStartInCallOrderAndRunConcurrently) {
  Future<TextResult> held = start_call("hold");
  Future<TextResult> large = start_call("large", 1s, 8 * kMiB);
  EXPECT_EQ(wait_for_code(start_call("small")), ErrorCode::kOk);
  EXPECT_THAT(started_texts_, ElementsAre("hold", "large", "small"));
  EXPECT_FALSE(held.is_ready());
  release_held_requests();
  EXPECT_EQ(wait_for_code(std::move(held)), ErrorCode::kOk);
}

TEST_F(RpcTest, HandlerOutlivesItsConnection) {
  Future<TextResult> call = start_call("hold");
  simulator_.run_for(10ms);
  client_.reset();
  EXPECT_EQ(wait_for_code(std::move(call)), ErrorCode::kUnavailable);
  simulator_.run_for(10ms);
  release_held_requests();
  simulator_.run_for(10ms);
  EXPECT_THAT(completed_peers_, ElementsAre("client"));
}

TEST_F(RpcTest, ServerDestructionCancelsHandlersAndFailsCalls) {
  Future<TextResult> call = start_call("hold");
  simulator_.run_for(10ms);
  server_.reset();
  EXPECT_FALSE(held_requests_.front().has_future());
  EXPECT_EQ(wait_for_code(std::move(call)), ErrorCode::kUnavailable);
}

TEST_F(RpcTest, RefusedConnectionsAreRateLimitedAndRestartedServerIsReached) {
  server_.reset();
  for (int call_index = 0; call_index < 50; ++call_index) {
    EXPECT_EQ(wait_for_code(start_call("a", 25ms)), ErrorCode::kUnavailable);
  }
  EXPECT_GE(simulator_.get_elapsed_time(), 49 * 20ms);
  start_server();
  EXPECT_EQ(wait_for_code(start_call("a", 25ms)), ErrorCode::kOk);
}

TEST_F(RpcTest, CallAbandonedWhileConnectingIsNeverSent) {
  fabric_.set_isolated("server", true);
  Future<TextResult> surviving = start_call("surviving", 1min);
  (void)start_call("cancelled");
  EXPECT_EQ(wait_for_code(start_call("timed out", 5s)), ErrorCode::kTimeout);
  fabric_.heal_partitions();
  EXPECT_EQ(wait_for_code(std::move(surviving)), ErrorCode::kOk);
  EXPECT_THAT(started_texts_, ElementsAre("surviving"));
}

TEST_F(RpcTest, CallsToPausedServerStopAtTheSendLimit) {
  ASSERT_EQ(wait_for_code(start_call("a")), ErrorCode::kOk);
  server_loop_.pause();
  for (int call_index = 0; call_index < 100; ++call_index) {
    EXPECT_EQ(wait_for_code(start_call("b", 1ms, kMiB)), ErrorCode::kTimeout);
  }
  server_loop_.resume();
  EXPECT_EQ(wait_for_code(start_call("c")), ErrorCode::kOk);
  EXPECT_LE(started_texts_.size(), 10);
}

TEST_F(RpcTest, RequestCountLimitDelaysOnlyThatChannel) {
  std::vector<Future<TextResult>> calls(5000);
  for (Future<TextResult>& call : calls) {
    call = start_call("hold", 1min, 0, Channel::kSmallWrites);
  }
  simulator_.run_for(1s);
  EXPECT_EQ(started_texts_.size(), 4096);
  EXPECT_EQ(wait_for_code(start_call("a")), ErrorCode::kOk);
  release_held_requests();
  simulator_.run_for(1s);
  EXPECT_EQ(started_texts_.size(), 5001);
}

TEST_F(RpcTest, RequestByteLimitAppliesBackpressure) {
  std::vector<Future<TextResult>> calls(20);
  for (Future<TextResult>& call : calls) {
    call = start_call("hold", 1min, 8 * kMiB);
  }
  simulator_.run_for(1s);
  EXPECT_EQ(started_texts_.size(), 16);
}

TEST_F(RpcTest, SilentConnectionIsReplacedBeforeRetransmission) {
  ASSERT_EQ(wait_for_code(start_call("a")), ErrorCode::kOk);
  fabric_.get_options().max_retransmission_delay = 10h;
  fabric_.set_isolated("server", true);
  EXPECT_EQ(wait_for_code(start_call("b", 100ms)), ErrorCode::kTimeout);
  fabric_.heal_partitions();
  simulator_.run_for(3100ms);
  EXPECT_EQ(wait_for_code(start_call("c", 10ms)), ErrorCode::kOk);
  EXPECT_EQ(get_connection_count(), 2);
}

TEST_F(RpcTest, SlowHandlerDoesNotEndTheConnection) {
  Future<TextResult> long_call = start_call("hold", 1h);
  EXPECT_EQ(wait_for_code(start_call("hold", 100ms)), ErrorCode::kTimeout);
  simulator_.run_for(20min);
  release_held_requests();
  EXPECT_EQ(wait_for_code(std::move(long_call)), ErrorCode::kOk);
}

TEST_F(RpcTest, ConnectionIsSharedUntilIdle) {
  for (const Duration idle_duration : {0s, 590s, 590s}) {
    simulator_.run_for(idle_duration);
    EXPECT_EQ(wait_for_code(start_call("a")), ErrorCode::kOk);
  }
  EXPECT_EQ(get_connection_count(), 1);
  simulator_.run_for(601s);
  EXPECT_EQ(wait_for_code(start_call("a")), ErrorCode::kOk);
  EXPECT_EQ(get_connection_count(), 2);
}

TEST_F(RpcTest, MalformedFrameClosesOnlyItsConnection) {
  Future<TextResult> held = start_call("hold", 1min);
  const std::vector<std::function<void(rpc::FrameHeader&)>> modifications = {
      [](auto& header) { header.magic = 1; },
      [](auto& header) { header.version = 2; },
      [](auto& header) { header.version = 5; },
      [](auto& header) { header.kind = rpc::FrameKind::kResponse; },
      [](auto& header) { header.error_code = ErrorCode::kIoError; },
      [](auto& header) { header.body_bytes = kMaxRpcBodyBytes + 1; },
      [](auto& header) { header.payload_bytes = kMaxRpcPayloadBytes + 1; },
      [](auto& header) { header.body_checksum += 1; }};
  for (const auto& modify : modifications) {
    const Result<rpc::Frame> response = exchange_modified_frame([&](auto& header, auto) {
      modify(header);
      header.header_checksum = rpc::compute_header_checksum(header);
    });
    EXPECT_EQ(response.get_status().get_code(), ErrorCode::kUnavailable);
  }
  EXPECT_FALSE(exchange_modified_frame([](auto& header, auto) { header.call_id = 2; }).is_ok());
  EXPECT_THAT(started_texts_, ElementsAre("hold"));
  release_held_requests();
  EXPECT_EQ(wait_for_code(std::move(held)), ErrorCode::kOk);
}

TEST_F(RpcTest, FrameOfVersion2IsRefusedWithTheUpgradeStep) {
  const std::unique_ptr<Stream> stream =
      *simulator_.run_until_ready(client_network_.connect(endpoint_));
  Buffer bytes = rpc::encode_status_frame(1, 1, {}).header_and_body;
  reinterpret_cast<rpc::FrameHeader*>(bytes.get_mutable_bytes().data())->version = 2;
  rpc::FrameReader reader(*stream, rpc::FrameKind::kResponse);
  reader.add_input(bytes);
  EXPECT_THAT(
      std::string(reader.parse_frame().get_status().get_message()),
      HasSubstr("version=2, expected 3 to 4: the peer runs another release; `twinblk upgrade"));
}

TEST_F(RpcTest, PeerThatClosesWithoutAResponseIsReportedWithTheUpgradeStep) {
  server_.reset();
  const std::unique_ptr<Listener> listener = *server_network_.listen(endpoint_.address);
  Future<TextResult> call = start_call("a");
  std::unique_ptr<Stream> stream = simulator_.run_until_ready(listener->accept());
  ASSERT_TRUE(simulator_.run_until_ready(stream->receive()).is_ok());
  stream.reset();
  EXPECT_THAT(std::string(simulator_.run_until_ready(call).get_status().get_message()),
              HasSubstr("runs another release; `twinblk upgrade status`"));
}

TEST_F(RpcTest, UnfinalizedProcessExchangesFramesWithThePreviousRelease) {
  ClusterVersion& client = client_loop_.get_cluster_version();
  ClusterVersion& server = server_loop_.get_cluster_version();
  client.set_release(kPreviousRelease);
  server.set_release(kPreviousRelease);
  for (const bool is_client_earlier : {true, false}) {
    client.set_program_release(is_client_earlier ? kPreviousRelease : kCurrentRelease);
    server.set_program_release(is_client_earlier ? kCurrentRelease : kPreviousRelease);
    EXPECT_EQ(wait_for_code(start_call("a")), ErrorCode::kOk);
  }
  client.set_release(kCurrentRelease);
  EXPECT_EQ(wait_for_code(start_call("b")), ErrorCode::kUnavailable);
  EXPECT_THAT(started_texts_, ElementsAre("a", "a"));
}

TEST_F(RpcTest, FinalizedServerRefusesOnlyAnEarlierProgram) {
  ClusterVersion& client = client_loop_.get_cluster_version();
  client.set_release(kPreviousRelease);
  EXPECT_EQ(wait_for_code(start_call("a")), ErrorCode::kOk);
  EXPECT_TRUE(client.take_refresh_request());
  client.set_program_release(kPreviousRelease);
  const Status refusal = simulator_.run_until_ready(start_call("b")).get_status();
  EXPECT_EQ(refusal.get_code(), ErrorCode::kUnavailable);
  EXPECT_THAT(std::string(refusal.get_message()), HasSubstr("runs twinblk 0.1.0, but the upgrade"));
  EXPECT_THAT(started_texts_, ElementsAre("a"));
}

TEST_F(RpcTest, FrameOfALaterClusterVersionWaitsForTheReceiversLabels) {
  for (EventLoop* loop : {&server_loop_, &client_loop_}) {
    started_texts_.clear();
    ClusterVersion& version = loop->get_cluster_version();
    version.set_release(kPreviousRelease);
    version.set_label_writer([](Release) {});
    EXPECT_EQ(wait_for_code(start_call("unconfirmed", 10s)), ErrorCode::kUnavailable);
    Future<TextResult> call = start_call("confirmed");
    simulator_.run_for(500ms);
    EXPECT_FALSE(call.is_ready());
    EXPECT_EQ(started_texts_.empty(), loop == &server_loop_);
    EXPECT_TRUE(version.take_refresh_request());
    version.set_release(kCurrentRelease);
    EXPECT_EQ(wait_for_code(std::move(call)), ErrorCode::kOk);
  }
}

TEST_F(RpcTest, UnparsableBodyGetsAnErrorResponse) {
  const Result<rpc::Frame> response = exchange_modified_frame([](auto& header, auto body) {
    std::ranges::fill(body, std::byte{0xff});
    header.body_checksum = compute_crc32c(body);
    header.header_checksum = rpc::compute_header_checksum(header);
  });
  EXPECT_EQ(response->get_error().get_code(), ErrorCode::kInvalidArgument);
  EXPECT_THAT(std::string(response->get_error().get_message()), HasSubstr("StringValue"));
}

}  // namespace
}  // namespace twinblk
