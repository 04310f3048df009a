#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <utility>

#include "base/future.h"
#include "base/status.h"
#include "io/loop/event_loop.h"
#include "io/net/network.h"
#include "rpc/access_control.h"
#include "rpc/frame.h"
#include "rpc/message.h"

namespace twinblk {

namespace rpc {
class ClientConnection;
}

// Each channel is a separate connection to an endpoint, so that traffic on one never delays
// another. kStreaming is for long pipelines of bulk data, where only the throughput matters.
enum class Channel : std::uint8_t { kControl, kSmallWrites, kBulk, kStreaming };

struct CallOptions {
  Duration timeout;
  Channel channel = Channel::kControl;
  bool presents_capability = true;  // If the request names a volume.
  // For a request that may wait in a queue: `timeout` ends the call only if there is no connection.
  // Otherwise the connection is probed, and the call fails only if the peer is silent.
  bool waits_while_peer_answers = false;
};

// Calls methods of RpcServers from one thread. Connections open on demand and close when idle.
class RpcClient {
 public:
  static constexpr std::size_t kChannelCount = 4;

  // `streaming_network`, unless it is null, replaces `network` for Channel::kStreaming.
  RpcClient(EventLoop& loop, Network& network, Network* streaming_network = nullptr);
  RpcClient(const RpcClient&) = delete;
  RpcClient& operator=(const RpcClient&) = delete;
  // Outstanding calls fail with kUnavailable.
  ~RpcClient();

  // Sends the request at most once. The arguments are consumed before the function returns.
  //
  // Returns the handler's result, kUnavailable if the connection fails, or kTimeout. After the last
  // two the handler may have run, or may run later. A call that times out or is cancelled while it
  // waits for a connection or for send capacity is never sent. Calls on one endpoint and channel
  // reach the server in call order for as long as the connection lasts.
  template <typename Response, typename Request>
  Future<Result<Message<Response>>> call(const Endpoint& endpoint, const Request& request,
                                         CallOptions options, BufferList payload) {
    const std::uint64_t object_id =
        options.presents_capability ? get_required_access(request).object_id : 0;
    return parse_response<Response>(start_call(endpoint, rpc::get_method_id<Request>(), request,
                                               options, std::move(payload), object_id));
  }

  // An overload instead of a default argument, which would be a temporary in the caller's co_await.
  template <typename Response, typename Request>
  Future<Result<Message<Response>>> call(const Endpoint& endpoint, const Request& request,
                                         CallOptions options) {
    return call<Response>(endpoint, request, options, BufferList());
  }

  // For a caller that makes many calls with ClientConnection::start_call(). It must release the
  // result before this object is destroyed.
  std::shared_ptr<rpc::ClientConnection> get_connection(const Endpoint& endpoint, Channel channel);

  CapabilityStore& get_capabilities() { return capabilities_; }
  Network& get_network() { return network_; }

 private:
  using ChannelConnections = std::array<std::shared_ptr<rpc::ClientConnection>, kChannelCount>;

  template <typename Response>
  static Future<Result<Message<Response>>> parse_response(Future<Result<rpc::Frame>> response) {
    co_await wait_for_any(response);
    Result<rpc::Frame>& frame = response.get_value();
    CO_RETURN_IF_ERROR(frame);
    Message<Response> message;
    CO_RETURN_IF_ERROR(frame->take_message(message.body, message.payload));
    co_return std::move(message);
  }

  Future<Result<rpc::Frame>> start_call(const Endpoint& endpoint, std::uint32_t method_id,
                                        const google::protobuf::MessageLite& request,
                                        CallOptions options, BufferList payload,
                                        std::uint64_t object_id);
  void erase_inactive_endpoints();

  EventLoop& loop_;
  Network& network_;
  Network& streaming_network_;
  CapabilityStore capabilities_;
  std::map<Endpoint, ChannelConnections> connections_;
  std::size_t next_scan_size_ = 0;
};

}  // namespace twinblk
