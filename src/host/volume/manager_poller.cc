#include "host/volume/manager_poller.h"

#include <absl/hash/hash.h>

#include "base/probe.h"

namespace twinblk {
namespace {

constexpr Duration kMaxComparisonInterval = std::chrono::seconds(30);

// Returns nothing if the shard lacks a record that it needs.
std::optional<std::uint64_t> compute_digest(const proto::SyncHostRequest& request) {
  std::uint64_t digest = 0;
  bool is_complete = true;
  const auto add_revisions = [&](const auto& revisions) {
    for (const auto& entry : revisions) {
      digest += absl::HashOf(entry.first, entry.second);
      is_complete = is_complete && entry.second != 0;
    }
  };
  add_revisions(request.known_volume_revisions());
  add_revisions(request.known_node_revisions());
  return is_complete ? std::optional(digest) : std::nullopt;
}

}  // namespace

Future<Status> ManagerPoller::sync_records(bool needs_comparison, Duration timeout) {
  proto::SyncHostRequest request = callbacks_.create_request();
  if (!loop_.get_cluster_version().allows(Release::kVersion2)) {
    const auto response = co_await manager_.call<proto::SyncHostResponse>(request, timeout);
    CO_RETURN_IF_ERROR(response);
    callbacks_.apply_response(*response);
    co_return Status();
  }
  if (!needs_comparison && loop_.get_time() < next_comparison_time_ && synced_digest_ &&
      synced_digest_ == compute_digest(request)) {
    request.clear_known_volume_revisions();
    request.clear_known_node_revisions();
    const auto response = co_await send_poll(std::move(request), synced_revision_, timeout);
    CO_RETURN_IF_ERROR(response);
    if (!response->has_changes()) {
      COUNT_PROBE("host.sync_without_comparison");
      co_return Status();
    }
    request = callbacks_.create_request();
  }
  const std::optional<std::uint64_t> digest = compute_digest(request);
  const auto response = co_await send_poll(std::move(request), /*synced_revision=*/0, timeout);
  CO_RETURN_IF_ERROR(response);
  callbacks_.apply_response(response->sync());
  // If the response has brought a record, the digest differs, and the next request is complete too.
  synced_digest_ = digest;
  synced_revision_ = response->revision();
  next_comparison_time_ = loop_.get_time() + kMaxComparisonInterval;
  co_return Status();
}

Future<Result<proto::PollHostResponse>> ManagerPoller::send_poll(proto::SyncHostRequest sync,
                                                                 Revision synced_revision,
                                                                 Duration timeout) {
  proto::PollHostRequest request;
  *request.mutable_sync() = std::move(sync);
  request.set_synced_revision(synced_revision);
  if (summary_request_time_) {
    *request.mutable_summary_request_time() = *summary_request_time_;
    if (std::optional<proto::ShardSummary> summary = callbacks_.create_summary()) {
      *request.mutable_summary() = *std::move(summary);
    }
  }
  Result<proto::PollHostResponse> response =
      co_await manager_.call<proto::PollHostResponse>(request, timeout);
  summary_request_time_.reset();
  if (response.is_ok() && response->has_summary_request_time()) {
    summary_request_time_ = response->summary_request_time();
  }
  co_return std::move(response);
}

}  // namespace twinblk
