#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "metadata/manager_client.h"
#include "proto/host_poll.pb.h"

namespace twinblk {

// Sends a shard's SyncHostRequest. It omits the known revisions, and so spares the manager a
// comparison of each, while neither side has a change.
class ManagerPoller {
 public:
  struct Callbacks {
    std::function<proto::SyncHostRequest()> create_request;
    std::function<void(const proto::SyncHostResponse&)> apply_response;
    std::function<std::optional<proto::ShardSummary>()> create_summary;
  };

  ManagerPoller(EventLoop& loop, ManagerClient& manager, Callbacks callbacks)
      : loop_(loop), manager_(manager), callbacks_(std::move(callbacks)) {}

  // `needs_comparison` must be true if the shard knows a volume in which it has no role.
  Future<Status> sync_records(bool needs_comparison, Duration timeout);

 private:
  Future<Result<proto::PollHostResponse>> send_poll(proto::SyncHostRequest sync,
                                                    Revision synced_revision, Duration timeout);

  EventLoop& loop_;
  ManagerClient& manager_;
  Callbacks callbacks_;
  // Of the latest comparison. The digest is that of the known revisions in its request.
  Revision synced_revision_ = 0;
  std::optional<std::uint64_t> synced_digest_;
  TimePoint next_comparison_time_;
  std::optional<proto::ManagerTime> summary_request_time_;
};

}  // namespace twinblk
