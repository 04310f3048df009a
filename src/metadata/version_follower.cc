#include "metadata/version_follower.h"

#include <chrono>

namespace twinblk {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(10);
constexpr Duration kCallTimeout = std::chrono::seconds(1);
// Limits the requests that a peer with a false version causes.
constexpr Duration kRetryDelay = std::chrono::milliseconds(40);

}  // namespace

Future<> follow_cluster_version(EventLoop& loop, ManagerClient& manager) {
  ClusterVersion& version = loop.get_cluster_version();
  const proto::GetClusterVersionRequest request;
  while (!version.allows(version.get_program_release())) {
    co_await loop.sleep_for(kPollInterval);
    if (!version.take_refresh_request()) {
      continue;
    }
    const auto response =
        co_await manager.call<proto::GetClusterVersionResponse>(request, kCallTimeout);
    if (const Release release = decode_release(response.is_ok() ? response->cluster_release() : 0);
        release > version.get_release()) {
      version.accept_release(release);
    } else {
      // This manager's watch may lag, or it runs the previous release.
      manager.select_next_manager();
    }
    co_await loop.sleep_for(kRetryDelay);
  }
}

}  // namespace twinblk
