#include "host/mirror/detection/peer.h"

#include "base/probe.h"

namespace twinblk {

Future<bool> exchange_heartbeat(PeerContext& context, RpcClient& client, Peer& peer,
                                CallOptions options, std::size_t payload_bytes) {
  EventLoop& loop = context.loop;
  if (peer.is_local) {
    proto::HeartbeatResponse heartbeat = context.local_service.create_heartbeat();
    // The service counts only the records of other hosts, and the caller waits for its own.
    heartbeat.set_has_pending_appends(true);
    peer.state.record_heartbeat(heartbeat, loop.get_time());
    co_return true;
  }
  COUNT_PROBE("mirror.heartbeat_sent");
  BufferList payload;
  if (payload_bytes > 0) {
    payload.push_back(Buffer::allocate_zeroed(payload_bytes));
  }
  if (loop.get_cluster_version().allows(Release::kVersion2)) {
    const proto::HeartbeatRequest request;
    const auto response = co_await client.call<proto::HeartbeatResponse>(
        peer.endpoint, request, options, std::move(payload));
    if (!response.is_ok()) {
      co_return false;
    }
    peer.state.record_heartbeat(response->body, loop.get_time());
  } else {
    const proto::PingRequest request;
    const auto response = co_await client.call<proto::EmptyResponse>(peer.endpoint, request,
                                                                     options, std::move(payload));
    if (!response.is_ok()) {
      co_return false;
    }
  }
  peer.state.record_response(loop.get_time());
  co_return true;
}

}  // namespace twinblk
