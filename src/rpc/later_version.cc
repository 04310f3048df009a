#include "rpc/later_version.h"

#include <chrono>

#include "base/probe.h"
#include "rpc/frame.h"

namespace twinblk::rpc {
namespace {

// Another thread may raise the version, and this happens once in a process.
constexpr Duration kPollInterval = std::chrono::milliseconds(2);
constexpr Duration kTimeout = std::chrono::seconds(2);

}  // namespace

Future<Status> admit_later_version(EventLoop& loop, Release release, bool can_wait) {
  ClusterVersion& version = loop.get_cluster_version();
  if (release > version.get_program_release()) {
    co_return make_error(
        ErrorCode::kUnsupported, "the peer has the cluster version {}, but this program is {}; {}",
        get_release_name(release), get_release_name(version.get_program_release()), kUpgradeAdvice);
  }
  version.request_refresh();
  if (!can_wait || !version.has_labels()) {
    co_return Status();
  }
  COUNT_PROBE("rpc.frame_waited_for_labels");
  const TimePoint deadline = loop.get_time() + kTimeout;
  while (!version.allows(release)) {
    if (loop.get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnsupported,
                           "the peer has the cluster version {}, which no manager has confirmed to "
                           "this node within timeout_s={}; {}",
                           get_release_name(release), kTimeout / std::chrono::seconds(1),
                           kUpgradeAdvice);
    }
    version.request_refresh();
    co_await loop.sleep_for(kPollInterval);
  }
  co_return Status();
}

}  // namespace twinblk::rpc
