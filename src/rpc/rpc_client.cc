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
  auto entry = connections_.find(endpoint);
  if (entry == connections_.end()) {
    erase_inactive_endpoints();
    entry = connections_.try_emplace(endpoint).first;
  }
  std::unique_ptr<rpc::ClientConnection>& connection = entry->second[to_integer(options.channel)];
  if (connection == nullptr) {
    Network& network = options.channel == Channel::kStreaming ? streaming_network_ : network_;
    connection = std::make_unique<rpc::ClientConnection>(loop_, network, endpoint, capabilities_);
  }
  return connection->call_method(method_id, request, std::move(payload), options.timeout,
                                 object_id);
}

void RpcClient::erase_inactive_endpoints() {
  // Amortizes the scan, since a manager opens thousands of connections at once.
  if (connections_.size() < next_scan_size_) {
    return;
  }
  std::erase_if(connections_, [](const auto& entry) {
    return std::ranges::none_of(entry.second, [](const auto& connection) {
      return connection != nullptr && connection->is_active();
    });
  });
  next_scan_size_ = 2 * connections_.size();
}

}  // namespace twinblk
