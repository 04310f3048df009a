#include "host/monitoring/link_probe.h"

#include "proto/control.pb.h"
#include "proto/node_events.pb.h"
#include "rpc/rpc_client.h"

namespace twinblk {
namespace {

constexpr Duration kPingTimeout = std::chrono::milliseconds(450);
constexpr std::size_t kLargePingBytes = 32 * kKiB;  // Several jumbo frames.

Future<Result<Message<proto::ProbeLinkResponse>>> probe_link(EventLoop& loop, Network& network,
                                                             Endpoint peer) {
  // A frame that the link drops blocks its connection, so the probe shares none with requests.
  RpcClient client(loop, network);
  const CallOptions options{.timeout = kPingTimeout};
  const proto::PingRequest request;
  Message<proto::ProbeLinkResponse> response;
  auto ping = co_await client.call<proto::EmptyResponse>(peer, request, options);
  if (ping.is_ok()) {
    response.body.set_is_small_ping_answered(true);
    BufferList payload;
    payload.push_back(Buffer::allocate_zeroed(kLargePingBytes));
    ping = co_await client.call<proto::EmptyResponse>(peer, request, options, std::move(payload));
  }
  if (!ping.is_ok()) {
    response.body.set_error(std::string(ping.get_status().get_message()));
  }
  co_return response;
}

}  // namespace

void register_link_probe(RpcServer& server, EventLoop& loop, Network& network) {
  server.register_method<proto::ProbeLinkRequest, proto::ProbeLinkResponse>(
      {"manager"}, [&loop, &network](const PeerIdentity& /*peer*/, const auto& request) {
        return probe_link(loop, network, {request.body.node_name(), request.body.address()});
      });
}

}  // namespace twinblk
