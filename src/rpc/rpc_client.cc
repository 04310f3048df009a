#include "rpc/rpc_client.h"

#include <algorithm>

#include "rpc/client_connection.h"

namespace twinblk {

RpcClient::RpcClient(EventLoop& loop, Network& network, Network* streaming_network)
    : loop_(loop),
      network_(network),
      streaming_network_(streaming_network != nullptr ? *streaming_network : network) {}

RpcClient::~RpcClient() = default;

Future<Result<rpc::Frame>> RpcClient::start_call(const Endpoint& endpoint, std::uint32_t method_id,
                                                 const google::protobuf::MessageLite& request,
                                                 CallOptions options, BufferList payload,
                                                 std::uint64_t object_id) {
  return get_connection(endpoint, options.channel)
      ->call_method(method_id, request, std::move(payload), options.timeout, object_id,
                    options.waits_while_peer_answers);
}

std::shared_ptr<rpc::ClientConnection> RpcClient::get_connection(const Endpoint& endpoint,
                                                                 Channel channel) {
  auto entry = connections_.find(endpoint);
  if (entry == connections_.end()) {
    erase_inactive_endpoints();
    entry = connections_.try_emplace(endpoint).first;
  }
  std::shared_ptr<rpc::ClientConnection>& connection = entry->second[to_integer(channel)];
  if (connection == nullptr) {
    Network& network = channel == Channel::kStreaming ? streaming_network_ : network_;
    connection = std::make_shared<rpc::ClientConnection>(loop_, network, endpoint, capabilities_);
  }
  return connection;
}

void RpcClient::erase_inactive_endpoints() {
  // Amortizes the scan, since a manager opens thousands of connections at once.
  if (connections_.size() < next_scan_size_) {
    return;
  }
  std::erase_if(connections_, [](const auto& entry) {
    return std::ranges::none_of(entry.second, [](const auto& connection) {
      return connection != nullptr && (connection->is_active() || connection.use_count() > 1);
    });
  });
  next_scan_size_ = 2 * connections_.size();
}

}  // namespace twinblk
