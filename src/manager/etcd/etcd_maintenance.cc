#include "manager/etcd/etcd_maintenance.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <optional>
#include <tuple>

namespace twinblk {
namespace {

namespace api = etcdserverpb;

constexpr Duration kProbeTimeout = std::chrono::milliseconds(1200);
constexpr Duration kRewriteTimeout = std::chrono::seconds(10);
// A compaction by size retains the revisions of one interval, for watches and paged reads.
constexpr Duration kCheckInterval = std::chrono::seconds(5);

}  // namespace

EtcdMaintenance::EtcdMaintenance(EventLoop& loop, CompletionDispatcher& dispatcher,
                                 const std::vector<Endpoint>& members,
                                 const GrpcCredentials& credentials, std::uint64_t max_used_bytes)
    : loop_(loop),
      dispatcher_(dispatcher),
      members_(members),
      credentials_(credentials),
      max_used_bytes_(max_used_bytes),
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
    co_await loop_.sleep_for(kCheckInterval);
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
  const Revision previous_revision = std::exchange(previous_revision_, revision);
  if (!status->errors().empty()) {
    co_return co_await clear_space_alarms(index, revision);
  }
  if (std::cmp_greater(status->db_size_in_use(), max_used_bytes_) && previous_revision != 0) {
    co_await compact_history(index, previous_revision);
  }
  co_return Status();
}

// It fails if another manager has compacted through `revision`, which is as good.
Future<> EtcdMaintenance::compact_history(std::size_t index, Revision revision) {
  api::CompactionRequest request;
  request.set_revision(revision);
  request.set_physical(true);
  std::ignore = co_await call_member(index, &api::KV::Stub::AsyncCompact, request, kRewriteTimeout);
}

Future<Status> EtcdMaintenance::clear_space_alarms(std::size_t index, Revision revision) {
  api::AlarmRequest request;
  request.set_alarm(api::NOSPACE);
  const Result<api::AlarmResponse> response =
      co_await call_member(index, &api::Maintenance::Stub::AsyncAlarm, request, kProbeTimeout);
  if (!response.is_ok() || response->alarms().empty()) {
    co_return response.get_status();
  }
  spdlog::warn("etcd has exceeded its quota; compacting through revision={}", revision);
  co_await compact_history(index, revision);
  // The quota applies to the file's size. A member that is still too large raises its alarm again.
  const api::MaintenanceRequest defragmentation;
  for (std::size_t member_index = 0; member_index < members_.size(); ++member_index) {
    std::ignore = co_await call_member(member_index, &api::Maintenance::Stub::AsyncDefragment,
                                       defragmentation, kRewriteTimeout);
  }
  request.set_action(api::AlarmRequest::DEACTIVATE);
  for (const api::AlarmResponse::Alarm& alarm : response->alarms()) {
    request.set_member_id(alarm.member_id());
    const Result<api::AlarmResponse> deactivation =
        co_await call_member(index, &api::Maintenance::Stub::AsyncAlarm, request, kRewriteTimeout);
    CO_RETURN_IF_ERROR(deactivation);
  }
  co_return Status();
}

}  // namespace twinblk
