#include "rpc/server_probe.h"

#include <algorithm>
#include <vector>

#include "proto/control.pb.h"
#include "proto/stripe_placement.pb.h"

namespace twinblk {
namespace {

constexpr int kMaxProbedServerCount = 16384;
constexpr std::uint32_t kMaxProbeTimeoutMs = 10'000;

Future<Result<Message<proto::ProbeServersResponse>>> probe_servers(
    RpcClient& rpc_client, Message<proto::ProbeServersRequest> request) {
  if (request.body.servers_size() > kMaxProbedServerCount) {
    co_return make_error(ErrorCode::kInvalidArgument, "server_count={} exceeds {}",
                         request.body.servers_size(), kMaxProbedServerCount);
  }
  const CallOptions options{.timeout = std::chrono::milliseconds(
                                std::min(request.body.timeout_ms(), kMaxProbeTimeoutMs))};
  std::vector<Future<Result<Message<proto::EmptyResponse>>>> pings;
  for (const auto& server : request.body.servers()) {
    pings.push_back(rpc_client.call<proto::EmptyResponse>({server.node_name(), server.address()},
                                                          proto::PingRequest(), options));
  }
  Message<proto::ProbeServersResponse> response;
  for (auto& ping : pings) {
    co_await wait_for_any(ping);
    response.body.add_is_reachable(ping.get_value().is_ok());
  }
  co_return response;
}

}  // namespace

void register_server_probe(RpcServer& server, RpcClient& rpc_client) {
  server.register_method<proto::ProbeServersRequest, proto::ProbeServersResponse>(
      {"manager"},
      [&rpc_client](const PeerIdentity& /*peer*/, Message<proto::ProbeServersRequest> request) {
        return probe_servers(rpc_client, std::move(request));
      });
}

}  // namespace twinblk
