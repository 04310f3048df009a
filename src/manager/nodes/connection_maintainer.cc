#include "manager/nodes/connection_maintainer.h"

#include <chrono>
#include <tuple>
#include <vector>

namespace twinblk {
namespace {

using namespace std::chrono_literals;

// Fewer handshakes delay no call noticeably.
constexpr std::size_t kMinShardCount = 100;
constexpr Duration kFleetSizeCheckInterval = 10s;
constexpr Duration kPingInterval = 5ms;
constexpr Duration kPingTimeout = 100ms;  // The connection attempt outlives it.
// With a round's own duration, this stays below the RPC client's idle timeout.
constexpr Duration kRoundInterval = 2min;

std::vector<Endpoint> list_host_endpoints(const MetadataCache& cache) {
  std::vector<Endpoint> endpoints;
  for (const auto& [name, node] : cache.get_nodes()) {
    for (const auto& shard : node.shards()) {
      if (node.role() == proto::NODE_ROLE_HOST && !node.is_removed() && !shard.address().empty()) {
        endpoints.push_back({name, shard.address()});
      }
    }
  }
  return endpoints;
}

}  // namespace

Future<> keep_host_connections(ManagerContext& context) {
  while (true) {
    co_await context.loop.sleep_for(kFleetSizeCheckInterval);
    const std::vector<Endpoint> endpoints = list_host_endpoints(context.cache);
    if (endpoints.size() < kMinShardCount) {
      continue;
    }
    for (const Endpoint& endpoint : endpoints) {
      std::ignore = co_await context.ping_shard(endpoint, kPingTimeout);
      co_await context.loop.sleep_for(kPingInterval);
    }
    co_await context.loop.sleep_for(kRoundInterval);
  }
}

}  // namespace twinblk
