#include "host/mirror/copy_client.h"

#include <algorithm>

#include "base/synchronization.h"
#include "base/task_set.h"

namespace twinblk {
namespace {

constexpr CallOptions kControlCall{.timeout = std::chrono::seconds(1)};
// A timely inspection cancels this timer, and so causes no wake-up.
constexpr Duration kHeartbeatDelay = std::chrono::milliseconds(50);
// A volume streams after this many large records in a row. One short record does not end that.
constexpr std::uint32_t kStreamingScore = 16;

}  // namespace

struct CopyClient::Query {
  Message<proto::InspectCopyRequest> request;
  CopyReports reports;
  std::size_t pending_count = 0;
  bool detects_silence = false;
  std::size_t silent_count = 0;  // Of the pending ones.
  Condition changed;
};

std::uint64_t CopyClient::get_registered_generation(const std::string& host) const {
  const proto::ShardRecord* shard = transport_.directory.find_shard(host, shard_key_);
  return shard != nullptr ? shard->device_generation() : 0;
}

Result<Endpoint> CopyClient::find_endpoint(const std::string& host) const {
  std::optional<Endpoint> endpoint = transport_.directory.find_endpoint(host, shard_key_);
  if (!endpoint) {
    return make_error(ErrorCode::kUnavailable, "host={} has no known address", host);
  }
  return *std::move(endpoint);
}

Result<std::shared_ptr<rpc::ClientConnection>> CopyClient::get_connection(const std::string& host,
                                                                          Channel channel) const {
  const Result<Endpoint> endpoint = find_endpoint(host);
  RETURN_IF_ERROR(endpoint);
  return transport_.rpc_client.get_connection(*endpoint, channel);
}

Channel CopyClient::choose_channel(std::uint64_t block_count) const {
  if (block_count < kMaxRecordDataBlocks / 2) {
    large_record_score_ /= 2;
    return block_count <= kMaxSmallBlockCount ? Channel::kSmallWrites : Channel::kBulk;
  }
  large_record_score_ = std::min(large_record_score_ + 1, 2 * kStreamingScore);
  return large_record_score_ >= kStreamingScore ? Channel::kStreaming : Channel::kBulk;
}

Future<CopyReports> CopyClient::inspect_copies(std::set<std::string> hosts, Predicate is_sufficient,
                                               Duration grace_period) const {
  return query_hosts(lease_epoch_, std::move(hosts), std::move(is_sufficient), grace_period);
}

Future<CopyReports> CopyClient::inspect_live_copies(std::set<std::string> hosts,
                                                    Predicate is_sufficient,
                                                    Duration grace_period) const {
  return query_hosts(lease_epoch_, std::move(hosts), std::move(is_sufficient), grace_period,
                     /*waits_for_live_hosts=*/true);
}

Future<CopyReports> CopyClient::probe_hosts(std::set<std::string> hosts, Predicate is_sufficient,
                                            Duration grace_period) const {
  return query_hosts(Epoch{0}, std::move(hosts), std::move(is_sufficient), grace_period);
}

Future<CopyReports> CopyClient::query_hosts(Epoch fence_epoch, std::set<std::string> hosts,
                                            Predicate is_sufficient, Duration grace_period,
                                            bool waits_for_live_hosts) const {
  Query query;
  query.request.body.set_volume_id(to_integer(volume_id_));
  query.request.body.set_lease_epoch(to_integer(fence_epoch));
  query.request.body.set_shard_key(shard_key_);
  query.pending_count = hosts.size();
  query.detects_silence = waits_for_live_hosts;
  TaskSet calls;
  for (const std::string& host : hosts) {
    calls.add_task(query_host(host, query));
  }
  while (query.pending_count > 0 && !is_sufficient(query.reports)) {
    co_await query.changed.wait();
  }
  Future<> grace_timer = get_loop().sleep_for(grace_period);
  while (query.pending_count > 0 && !grace_timer.is_ready()) {
    Future<> changed = query.changed.wait();
    co_await wait_for_any(changed, grace_timer);
  }
  while (waits_for_live_hosts && query.pending_count > query.silent_count) {
    co_await query.changed.wait();
  }
  co_return std::move(query.reports);
}

Future<> CopyClient::query_host(std::string host, Query& query) const {
  auto inspection = call<proto::CopyReport>(host, query.request, kControlCall);
  if (query.detects_silence && !inspection.is_ready()) {
    Future<> silence =
        get_peer_monitor().wait_until_silent(get_peer(host), shard_key_, kHeartbeatDelay);
    co_await wait_for_any(inspection, silence);
    if (!inspection.is_ready()) {
      ++query.silent_count;
      query.changed.notify_all();
      co_await wait_for_any(inspection);
      --query.silent_count;
    }
  }
  auto response = co_await inspection;
  if (response.is_ok()) {
    get_peer(host).state.record_response(get_loop().get_time());
    query.reports[host] = {std::move(response->body), get_loop().get_time()};
  }
  --query.pending_count;
  query.changed.notify_all();
}

Future<Status> CopyClient::trim_copy(const std::string& host, Sequence sequence,
                                     std::uint64_t incarnation, RootVersion anchor) const {
  Message<proto::TrimLogRequest> request;
  request.body.set_volume_id(to_integer(volume_id_));
  request.body.set_lease_epoch(to_integer(lease_epoch_));
  request.body.set_sequence(to_integer(sequence));
  request.body.set_incarnation(incarnation);
  encode_root_anchor(anchor, request.body);
  const auto response = co_await call<proto::EmptyResponse>(host, request, kControlCall);
  co_return response.get_status();
}

}  // namespace twinblk
