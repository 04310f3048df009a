#include "metadata/shard_registration.h"

#include <spdlog/spdlog.h>

#include <limits>
#include <tuple>
#include <utility>

#include "base/probe.h"
#include "metadata/version_follower.h"
#include "rpc/rpc_server.h"

namespace twinblk {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(2);

}  // namespace

ShardRegistration::ShardRegistration(EventLoop& loop, ManagerClient& manager,
                                     const ShardOptions& shard)
    : loop_(loop), manager_(manager), shard_(shard) {
  if (shard.shard_index == 0) {
    version_follower_ = follow_cluster_version(loop, manager);
  }
}

void ShardRegistration::register_methods(RpcServer& server) const {
  manager_.get_journal().register_methods(server);
  using Reply = Result<Message<proto::GetIncarnationResponse>>;
  server.register_method<proto::GetIncarnationRequest, proto::GetIncarnationResponse>(
      {"manager"}, [this](const PeerIdentity& /*peer*/, const auto& /*request*/) {
        Message<proto::GetIncarnationResponse> response;
        const ClusterVersion& version = loop_.get_cluster_version();
        response.body.set_incarnation(shard_.incarnation);
        response.body.set_program_release(to_integer(version.get_program_release()));
        response.body.set_cluster_release(to_integer(version.get_release()));
        return Future<Reply>::make_ready(std::move(response));
      });
}

Future<Result<std::uint64_t>> ShardRegistration::register_shard(proto::NodeRole role,
                                                                std::uint64_t format_id,
                                                                std::uint64_t high_water_mark) {
  role_ = role;
  format_id_ = format_id;
  // No record supersedes a process that is not registered.
  incarnation_count_ = std::numeric_limits<std::uint64_t>::max();
  const Result<proto::RegisterShardResponse> response =
      co_await manager_.register_shard(shard_, role, format_id, high_water_mark);
  if (!response.is_ok()) {
    record_rejection(response.get_status());
    co_return response.get_status();
  }
  incarnation_count_ = response->node().incarnation_count();
  machine_generation_ = response->node().machine_generation();
  if (std::cmp_less(shard_.shard_index, response->node().shards_size())) {
    required_mark_ =
        response->node().shards(static_cast<int>(shard_.shard_index)).high_water_mark();
  }
  co_return response->device_generation();
}

void ShardRegistration::observe_node(const proto::NodeRecord& node) {
  if (node.name() == shard_.node_name && node.incarnation() != shard_.incarnation &&
      node.incarnation_count() >= incarnation_count_) {
    COUNT_PROBE("node.superseded");
    record_rejection(make_error(
        ErrorCode::kFenced,
        "node {} was taken over by another process while this one was silent, so this one stops. "
        "Do not start it again unless it is to replace that process",
        shard_.node_name));
  }
}

Future<> ShardRegistration::register_after_restores() {
  while (true) {
    co_await manager_.get_journal().wait_for_lost_registration();
    std::ignore = co_await register_shard(role_, format_id_, required_mark_);
  }
}

Future<> ShardRegistration::poll_node_record(std::function<bool()> may_be_superseded) {
  const Future<> registration = register_after_restores();
  proto::GetNodeRequest request;
  request.set_name(shard_.node_name);
  while (true) {
    co_await loop_.sleep_for(kPollInterval);
    if (!may_be_superseded()) {
      continue;
    }
    const auto node = co_await manager_.call<proto::NodeRecord>(request, kPollInterval);
    if (node.is_ok()) {
      observe_node(*node);
    }
  }
}

void ShardRegistration::record_rejection(Status rejection) {
  if (rejection_.is_ok()) {
    spdlog::error("shard_index={}: {}", shard_.shard_index, rejection);
    rejection_ = std::move(rejection);
    rejected_.notify_all();
  }
}

Future<Status> ShardRegistration::wait_for_rejection() {
  while (rejection_.is_ok()) {
    co_await rejected_.wait();
  }
  co_await loop_.yield();
  co_return rejection_;
}

}  // namespace twinblk
