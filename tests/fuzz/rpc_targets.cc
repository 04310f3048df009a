#include <google/protobuf/struct.pb.h>
#include <google/protobuf/stubs/logging.h>

#include <array>

#include "base/checksum.h"
#include "fuzz_targets.h"
#include "proto/control.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "scripted_network.h"
#include "support/simulator/simulator.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;
using Body = google::protobuf::ListValue;
using BodyResult = Result<Message<Body>>;

constexpr std::uint64_t kCallCount = 3;

// Mutation almost never produces a valid checksum, so three inputs in four get theirs recomputed.
std::string repair_checksums(std::string_view input) {
  std::string result(input);
  if (result.empty() || result.front() % 4 == 0) {
    return result;
  }
  std::span<std::byte> bytes = std::as_writable_bytes(std::span(result)).subspan(1);
  while (bytes.size() >= sizeof(rpc::FrameHeader)) {
    auto& header = *reinterpret_cast<rpc::FrameHeader*>(bytes.data());
    bytes = bytes.subspan(sizeof(header));
    header.body_checksum =
        compute_crc32c(bytes.first(std::min<std::size_t>(header.body_bytes, bytes.size())));
    header.header_checksum = rpc::compute_header_checksum(header);
    bytes = bytes.subspan(
        std::min(std::size_t{header.body_bytes} + header.payload_bytes, bytes.size()));
  }
  return result;
}

bool run_rpc_server(std::string_view input) {
  const google::protobuf::LogSilencer silencer;
  const std::string repaired_input = repair_checksums(input);
  Simulator simulator;
  SimulatedEventLoop loop(simulator);
  ScriptedNetwork network(repaired_input);
  bool has_handler_run = false;
  RpcServer server(loop);
  server.register_method<Body, Body>({"host"}, [&](const PeerIdentity&, Message<Body> request) {
    has_handler_run = true;
    return Future<BodyResult>::make_ready(std::move(request));
  });
  server.start(*network.listen(""));
  network.deliver_stream();
  simulator.run_for(1ms);
  CHECK(network.is_stream_closed(), "the connection is open after the end of its input");
  return has_handler_run;
}

bool run_rpc_client(std::string_view input) {
  const google::protobuf::LogSilencer silencer;
  const std::string repaired_input = repair_checksums(input);
  Simulator simulator;
  SimulatedEventLoop loop(simulator);
  ScriptedNetwork network(repaired_input);
  RpcClient client(loop, network);
  std::array<Future<BodyResult>, kCallCount> calls;
  for (Future<BodyResult>& call : calls) {
    call = client.call<Body>(Endpoint(), Body(), {.timeout = 1s});
  }
  network.deliver_stream();
  simulator.run_for(1ms);
  bool has_response = false;
  for (Future<BodyResult>& call : calls) {
    CHECK(call.is_ready(), "a call is outstanding after the end of the input");
    has_response |= call.get_value().is_ok();
  }
  return has_response;
}

// Returns a chunk size selector and the frames of calls 1 and 2.
std::string encode_seed(rpc::FrameKind kind) {
  Body body;
  body.add_values()->set_string_value("text");
  body.add_values()->mutable_list_value()->add_values()->set_number_value(1);
  const rpc::EncodedFrame frame =
      *rpc::encode_frame(kind, 1, rpc::get_method_id<Body>(), body, {Buffer::allocate_zeroed(16)});
  const rpc::EncodedFrame ping = *rpc::encode_frame(
      kind, 2, rpc::get_method_id<proto::PingRequest>(), proto::PingRequest(), {});
  return "\x05" + copy_to_string(frame.header_and_body) + copy_to_string(frame.payload.front()) +
         copy_to_string(ping.header_and_body);
}

}  // namespace

FuzzTarget create_rpc_server_target() {
  return {.name = "rpc_server",
          .run_input = run_rpc_server,
          .seed_inputs = {encode_seed(rpc::FrameKind::kRequest)}};
}

FuzzTarget create_rpc_client_target() {
  const rpc::EncodedFrame error =
      rpc::encode_status_frame(kCallCount, 0, make_error(ErrorCode::kFenced, "fenced"));
  return {.name = "rpc_client",
          .run_input = run_rpc_client,
          .seed_inputs = {encode_seed(rpc::FrameKind::kResponse) +
                          copy_to_string(error.header_and_body)}};
}

}  // namespace twinblk
