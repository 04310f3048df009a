#include "manager/upgrade/node_versions.h"

#include <algorithm>
#include <chrono>
#include <vector>

#include "base/synchronization.h"

namespace twinblk {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(1);
constexpr std::uint64_t kMaxConcurrentCallCount = 256;

std::optional<Release> find_registered_release(const proto::NodeRecord& node) {
  if (node.incarnation() != 0 && node.release_incarnation() == node.incarnation()) {
    return decode_release(node.program_release());
  }
  // A manager of 0.1.0 has registered the process, and each manager registers itself.
  return node.role() == proto::NODE_ROLE_MANAGER ? std::optional(Release::kVersion1) : std::nullopt;
}

Future<> ask_node(ManagerContext& context, Semaphore& call_limit, Endpoint endpoint,
                  std::uint64_t incarnation, NodeVersion& version) {
  const Semaphore::Permit permit = co_await call_limit.acquire();
  const auto response = co_await context.call_shard<proto::GetIncarnationResponse>(
      std::move(endpoint), proto::GetIncarnationRequest(), kCallTimeout);
  // The registered process may still run elsewhere while its successor answers.
  if (response.is_ok() && response->incarnation() == incarnation) {
    version.program_release = decode_release(response->program_release());
    version.cluster_release = decode_release(response->cluster_release());
  }
}

}  // namespace

Future<NodeVersions> collect_node_versions(ManagerContext& context, bool asks_every_node) {
  NodeVersions versions;
  Semaphore call_limit(kMaxConcurrentCallCount);
  std::vector<Future<>> calls;
  for (const auto& [name, node] : context.cache.get_nodes()) {
    if (node.is_removed()) {
      continue;
    }
    NodeVersion& version = versions[name] = {node.role(), find_registered_release(node)};
    if (node.role() != proto::NODE_ROLE_MANAGER && (asks_every_node || !version.program_release)) {
      calls.push_back(ask_node(context, call_limit, {name, node.shards(0).address()},
                               node.incarnation(), version));
    }
  }
  for (Future<>& call : calls) {
    co_await call;
  }
  co_return std::move(versions);
}

Release get_cluster_release(const ManagerContext& context) {
  return decode_release(context.store.get_history().generation.format_version());
}

bool is_upgrade_finalized(const ManagerContext& context, const NodeVersions& versions) {
  const Release release = get_cluster_release(context);
  return release == kCurrentRelease && std::ranges::none_of(versions, [release](const auto& entry) {
           return entry.second.program_release > release;
         });
}

std::string format_release(std::optional<Release> release) {
  return release ? get_release_name(*release) : "";
}

}  // namespace twinblk
