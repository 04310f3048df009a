#include "manager/etcd/etcd_maintenance.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <limits>
#include <optional>
#include <tuple>

namespace twinblk {
namespace {

namespace api = etcdserverpb;

constexpr Duration kProbeTimeout = std::chrono::milliseconds(1200);
constexpr Duration kMinRewriteTimeout = std::chrono::seconds(10);
// A quarter of the rate of a compaction, which sleeps for 10 ms after each 1,000 keys.
constexpr std::int64_t kMinRewriteBytesPerSecond = 4 * kMiB;

// Of a compaction or a defragmentation.
Duration compute_rewrite_timeout(std::int64_t used_bytes) {
  return kMinRewriteTimeout + std::chrono::seconds(used_bytes / kMinRewriteBytesPerSecond);
}

}  // namespace

EtcdMaintenance::EtcdMaintenance(EventLoop& loop, CompletionDispatcher& dispatcher,
                                 const std::vector<Endpoint>& members,
                                 const GrpcCredentials& credentials,
                                 const CompactionOptions& options)
    : loop_(loop),
      dispatcher_(dispatcher),
      members_(members),
      credentials_(credentials),
      options_(options),
      channels_(members.size()),
      task_(reclaim_continuously()) {}

template <typename Stub, typename Request, typename Response>
Future<Result<Response>> EtcdMaintenance::call_member(std::size_t index,
                                                      UnaryMethod<Stub, Request, Response> method,
                                                      Request request, Duration timeout) {
  if (channels_[index] == nullptr) {
    channels_[index] = create_grpc_channel(credentials_, members_[index]);
  }
  Result<Response> response = co_await call_unary_method(
      dispatcher_, members_[index], channels_[index], method, request, timeout);
  if (!response.is_ok()) {
    channels_[index].reset();
  }
  co_return std::move(response);
}

// A learner refuses linearizable reads.
Future<std::vector<Status>> EtcdMaintenance::list_errors() {
  std::vector<Future<Result<api::RangeResponse>>> probes;
  probes.reserve(members_.size());
  for (std::size_t index = 0; index < members_.size(); ++index) {
    probes.push_back(
        call_member(index, &api::KV::Stub::AsyncRange, make_quorum_probe(), kProbeTimeout));
  }
  std::vector<Status> errors;
  std::optional<std::size_t> voter_index;
  for (std::size_t index = 0; index < members_.size(); ++index) {
    Future<Result<api::RangeResponse>>& probe = probes[index];
    const Result<api::RangeResponse> response = co_await probe;
    if (response.is_ok()) {
      voter_index = index;
    } else {
      errors.push_back(make_error(ErrorCode::kUnavailable, "an etcd member does not vote: {}",
                                  response.get_status()));
    }
  }
  if (voter_index) {
    co_await add_cluster_errors(*voter_index, errors);
  }
  co_return std::move(errors);
}

Future<> EtcdMaintenance::add_cluster_errors(std::size_t index, std::vector<Status>& errors) {
  auto status_call = call_member(index, &api::Maintenance::Stub::AsyncStatus,
                                 api::MaintenanceRequest(), kProbeTimeout);
  auto list_call = call_member(index, &api::Cluster::Stub::AsyncMemberList,
                               api::MemberListRequest(), kProbeTimeout);
  const Result<api::StatusResponse> status = co_await status_call;
  const Result<api::MemberListResponse> list = co_await list_call;
  if (status.is_ok() && !status->errors().empty()) {
    errors.push_back(make_error(ErrorCode::kUnavailable,
                                "failover and commands wait, because etcd reports: {}",
                                fmt::join(status->errors(), "; ")));
  }
  if (list.is_ok() && std::cmp_greater(list->members_size(), members_.size())) {
    std::vector<std::string> descriptions;
    for (const api::Member& member : list->members()) {
      descriptions.push_back(
          fmt::format("{}={}", member.name(), fmt::join(member.peer_urls(), ",")));
    }
    errors.push_back(make_error(
        ErrorCode::kUnavailable,
        "etcd has {} members ({}), but this manager's configuration lists {}. Restart a member "
        "whose name is repeated, and remove a retired one with `etcdctl member remove`",
        descriptions.size(), fmt::join(descriptions, ", "), members_.size()));
  }
}

Future<> EtcdMaintenance::reclaim_continuously() {
  std::size_t index = loop_.generate_random() % members_.size();
  while (true) {
    co_await loop_.sleep_for(options_.check_interval);
    const Status status = co_await reclaim_space(index);
    if (!status.is_ok()) {
      index = (index + 1) % members_.size();
    }
  }
}

Future<Status> EtcdMaintenance::reclaim_space(std::size_t index) {
  auto call = call_member(index, &api::Maintenance::Stub::AsyncStatus, api::MaintenanceRequest(),
                          kProbeTimeout);
  const Result<api::StatusResponse> status = co_await call;
  CO_RETURN_IF_ERROR(status);
  const Revision revision = status->header().revision();
  const std::int64_t used_bytes = status->db_size_in_use();
  const Duration timeout = compute_rewrite_timeout(used_bytes);
  if (!status->errors().empty()) {
    co_return co_await clear_space_alarms(index, revision, timeout);
  }
  baseline_bytes_ = std::min(baseline_bytes_, used_bytes);
  const Revision expired_revision = find_expired_revision(revision);
  if (expired_revision == 0 ||
      std::cmp_less_equal(used_bytes - baseline_bytes_, options_.max_growth_bytes)) {
    co_return Status();
  }
  // A compaction may continue after its call has failed, so the next waits for the retention.
  observed_revisions_.clear();
  co_return co_await compact_history(index, expired_revision, timeout);
}

Revision EtcdMaintenance::find_expired_revision(Revision current_revision) {
  // etcd was rolled back, and will reuse the observed revisions.
  if (!observed_revisions_.empty() && current_revision < observed_revisions_.back().second) {
    observed_revisions_.clear();
  }
  const TimePoint expiry_time = loop_.get_time() - options_.retention;
  observed_revisions_.emplace_back(loop_.get_time(), current_revision);
  while (observed_revisions_.size() > 1 && observed_revisions_[1].first <= expiry_time) {
    observed_revisions_.pop_front();
  }
  const auto [time, revision] = observed_revisions_.front();
  return time <= expiry_time ? revision : 0;
}

// The call ends with the compaction, and with all earlier ones, so a manager queues only one.
Future<Status> EtcdMaintenance::compact_history(std::size_t index, Revision revision,
                                                Duration timeout) {
  api::CompactionRequest request;
  request.set_revision(revision);
  request.set_physical(true);
  const Result<api::HeaderResponse> response =
      co_await call_member(index, &api::KV::Stub::AsyncCompact, request, timeout);
  // Another manager's compaction through `revision` is as good.
  if (!response.is_ok() && !is_compacted(response.get_status())) {
    co_return response.get_status();
  }
  baseline_bytes_ = std::numeric_limits<std::int64_t>::max();
  co_return Status();
}

Future<Status> EtcdMaintenance::clear_space_alarms(std::size_t index, Revision revision,
                                                   Duration timeout) {
  api::AlarmRequest request;
  request.set_alarm(api::NOSPACE);
  const Result<api::AlarmResponse> response =
      co_await call_member(index, &api::Maintenance::Stub::AsyncAlarm, request, kProbeTimeout);
  if (!response.is_ok() || response->alarms().empty()) {
    co_return response.get_status();
  }
  spdlog::warn("etcd has exceeded its quota; compacting through revision={}", revision);
  std::ignore = co_await compact_history(index, revision, timeout);
  // The quota applies to the file's size. A member that is still too large raises its alarm again.
  const api::MaintenanceRequest defragmentation;
  for (std::size_t member_index = 0; member_index < members_.size(); ++member_index) {
    std::ignore = co_await call_member(member_index, &api::Maintenance::Stub::AsyncDefragment,
                                       defragmentation, timeout);
  }
  request.set_action(api::AlarmRequest::DEACTIVATE);
  for (const api::AlarmResponse::Alarm& alarm : response->alarms()) {
    request.set_member_id(alarm.member_id());
    const Result<api::AlarmResponse> deactivation = co_await call_member(
        index, &api::Maintenance::Stub::AsyncAlarm, request, kMinRewriteTimeout);
    CO_RETURN_IF_ERROR(deactivation);
  }
  co_return Status();
}

}  // namespace twinblk
