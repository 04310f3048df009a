#include "manager/status/manager_visibility.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <vector>

#include "base/probe.h"
#include "proto/survey.pb.h"

namespace twinblk {
namespace {

constexpr Duration kPingTimeout = std::chrono::seconds(1);
// For shards whose silence makes nothing critical, so that the check adds no time to a survey.
constexpr Duration kBriefPingTimeout = std::chrono::milliseconds(500);
constexpr Duration kProbeTimeout = std::chrono::milliseconds(1500);
constexpr std::size_t kMaxProbedShardCount = 256;
constexpr std::size_t kSampleSizePerRole = 32;
constexpr std::size_t kCommandSampleSize = 7;

using PingResults = std::map<ShardId, Status>;

// Evenly spaced, because neighbouring names often share a rack.
std::set<ShardId> select_sample(const std::set<ShardId>& shards, std::size_t max_count) {
  const std::size_t stride = divide_rounding_up(shards.size(), max_count);
  std::set<ShardId> sample;
  std::size_t index = 0;
  for (const ShardId& shard : shards) {
    if (index++ % stride == 0) {
      sample.insert(shard);
    }
  }
  return sample;
}

std::set<ShardId> list_first_shards(const MetadataCache& cache, proto::NodeRole role) {
  std::set<ShardId> shards;
  for (const auto& [name, node] : cache.get_nodes()) {
    if (node.role() == role && !node.is_removed()) {
      shards.insert({name, 0});
    }
  }
  return shards;
}

Endpoint find_endpoint(const MetadataCache& cache, const ShardId& shard) {
  const proto::NodeRecord* node = cache.find_node(shard.node_name);
  const bool is_registered =
      node != nullptr && std::cmp_less(shard.shard_index, node->shards_size());
  return {shard.node_name,
          is_registered ? node->shards(static_cast<int>(shard.shard_index)).address() : ""};
}

Future<PingResults> ping_shards(ManagerContext& context, std::set<ShardId> shards,
                                Duration timeout = kPingTimeout) {
  std::map<ShardId, Future<Result<proto::EmptyResponse>>> pings;
  for (const ShardId& shard : shards) {
    pings[shard] = context.ping_shard(find_endpoint(context.cache, shard), timeout);
  }
  PingResults results;
  for (auto& entry : pings) {
    Future<Result<proto::EmptyResponse>>& ping = entry.second;
    const Result<proto::EmptyResponse> response = co_await ping;
    results[entry.first] = response.get_status();
  }
  co_return std::move(results);
}

Future<Result<Message<proto::ProbeShardsResponse>>> probe_shards(
    ManagerContext* context, const PeerIdentity& /*peer*/,
    Message<proto::ProbeShardsRequest> request) {
  if (std::cmp_greater(request.body.shards_size(), kMaxProbedShardCount)) {
    co_return make_error(ErrorCode::kInvalidArgument, "shard_count={} exceeds limit={}",
                         request.body.shards_size(), kMaxProbedShardCount);
  }
  std::set<ShardId> shards;
  for (const proto::ProbeShardsRequest::Shard& shard : request.body.shards()) {
    shards.insert({shard.node_name(), shard.shard_index()});
  }
  const Duration timeout = request.body.is_brief() ? kBriefPingTimeout : kPingTimeout;
  const PingResults results = co_await ping_shards(*context, std::move(shards), timeout);
  Message<proto::ProbeShardsResponse> response;
  for (const proto::ProbeShardsRequest::Shard& shard : request.body.shards()) {
    if (results.at({shard.node_name(), shard.shard_index()}).is_ok()) {
      *response.body.add_reachable_shards() = shard;
    }
  }
  co_return response;
}

std::size_t count_results(const PingResults& results, ErrorCode code) {
  return static_cast<std::size_t>(std::ranges::count_if(
      results, [code](const auto& entry) { return entry.second.get_code() == code; }));
}

// Returns the cause if this manager reaches too little of the cluster to judge any node.
std::string describe_isolation(const PingResults& hosts, const PingResults& storage_nodes,
                               bool lacks_other_managers) {
  const std::size_t host_count = count_results(hosts, ErrorCode::kOk);
  const std::size_t node_count = host_count + count_results(storage_nodes, ErrorCode::kOk);
  if (node_count == 0) {
    return "it reaches no host or storage node";
  }
  // A refused connection shows that the path to the machine works.
  if (host_count == 0 && count_results(hosts, ErrorCode::kTimeout) > 0) {
    return "it reaches no host";
  }
  if (lacks_other_managers && 2 * node_count <= hosts.size() + storage_nodes.size()) {
    return fmt::format("it reaches no other manager, and only {} of {} sampled nodes", node_count,
                       hosts.size() + storage_nodes.size());
  }
  return {};
}

Status make_visibility_error(const ManagerContext& context, std::string_view cause) {
  COUNT_PROBE("manager.partial_view_detected");
  return make_error(ErrorCode::kUnavailable,
                    "manager {} cannot see a part of the cluster: {}; check its network, and that "
                    "the nodes run",
                    context.node_name, cause);
}

}  // namespace

std::set<ShardId> list_silent_shards(const FleetSurvey& survey) {
  std::set<ShardId> shards;
  for (const auto& [shard, report] : survey) {
    if (!report.is_ok()) {
      shards.insert(shard);
    }
  }
  return shards;
}

Future<Status> verify_visibility(ManagerContext& context, std::set<ShardId> silent_shards,
                                 std::set<ShardId> other_shards) {
  const MetadataCache& cache = context.cache;
  if (!cache.is_loaded() && context.store.check_state().is_ok()) {
    co_return make_error(ErrorCode::kUnavailable,
                         "manager {} has not read the metadata since its start; check that etcd "
                         "runs, and that this manager is not revoked",
                         context.node_name);
  }
  // The operator has declared a removed node lost.
  const auto is_removed = [&cache](const ShardId& shard) {
    const proto::NodeRecord* node = cache.find_node(shard.node_name);
    return node == nullptr || node->is_removed();
  };
  std::erase_if(silent_shards, is_removed);
  std::erase_if(other_shards, is_removed);
  const bool is_critical = !silent_shards.empty();
  if (!is_critical &&
      (other_shards.empty() || list_first_shards(cache, proto::NODE_ROLE_MANAGER).size() < 2)) {
    co_return Status();
  }
  const std::set<ShardId> probed_shards =
      select_sample(is_critical ? silent_shards : other_shards, kMaxProbedShardCount);
  proto::ProbeShardsRequest request;
  request.set_is_brief(!is_critical);
  for (const ShardId& shard : probed_shards) {
    proto::ProbeShardsRequest::Shard& entry = *request.add_shards();
    entry.set_node_name(shard.node_name);
    entry.set_shard_index(shard.shard_index);
  }
  std::map<std::string, Future<Result<proto::ProbeShardsResponse>>> probes;
  for (const ShardId& manager : list_first_shards(cache, proto::NODE_ROLE_MANAGER)) {
    if (manager.node_name != context.node_name) {
      probes[manager.node_name] = context.call_shard<proto::ProbeShardsResponse>(
          find_endpoint(cache, manager), request, kProbeTimeout);
    }
  }
  const auto ping_sample = [&](proto::NodeRole role) {
    return ping_shards(
        context, is_critical ? select_sample(list_first_shards(cache, role), kSampleSizePerRole)
                             : std::set<ShardId>());
  };
  Future<PingResults> host_pings = ping_sample(proto::NODE_ROLE_HOST);
  Future<PingResults> storage_pings = ping_sample(proto::NODE_ROLE_STORAGE);
  // A shard that was only too busy for the survey, or has just started, answers every manager.
  Future<PingResults> own_call =
      ping_shards(context, is_critical ? std::set<ShardId>() : probed_shards, kBriefPingTimeout);
  const PingResults own_pings = co_await own_call;

  bool lacks_other_managers = !probes.empty();
  for (auto& entry : probes) {
    Future<Result<proto::ProbeShardsResponse>>& probe = entry.second;
    const Result<proto::ProbeShardsResponse> response = co_await probe;
    lacks_other_managers = lacks_other_managers && !response.is_ok();
    for (int index = 0; response.is_ok() && index < response->reachable_shards_size(); ++index) {
      const proto::ProbeShardsRequest::Shard& shard = response->reachable_shards(index);
      const auto ping = own_pings.find({shard.node_name(), shard.shard_index()});
      if (ping == own_pings.end() || !ping->second.is_ok()) {
        co_return make_visibility_error(context, fmt::format("{} did not answer it, but answers {}",
                                                             shard.node_name(), entry.first));
      }
    }
  }
  if (!is_critical) {
    co_return Status();
  }
  const PingResults hosts = co_await host_pings;
  const PingResults storage_nodes = co_await storage_pings;
  const std::string cause = describe_isolation(hosts, storage_nodes, lacks_other_managers);
  co_return cause.empty() ? Status() : make_visibility_error(context, cause);
}

Future<Status> verify_command_visibility(ManagerContext& context,
                                         std::set<std::uint64_t> volume_ids) {
  const MetadataCache& cache = context.cache;
  if (list_first_shards(cache, proto::NODE_ROLE_MANAGER).size() < 2) {
    co_return Status();
  }
  std::set<ShardId> holders;
  for (const std::uint64_t volume_id : volume_ids) {
    const proto::VolumeRecord* volume = cache.find_volume(volume_id);
    if (const proto::NodeRecord* holder =
            volume != nullptr ? cache.find_node(volume->lease().host()) : nullptr) {
      holders.insert({holder->name(), get_shard_index(*holder, *volume)});
    }
  }
  Future<PingResults> holder_pings = ping_shards(context, std::move(holders));
  const PingResults storage_nodes = co_await ping_shards(
      context,
      select_sample(list_first_shards(cache, proto::NODE_ROLE_STORAGE), kCommandSampleSize));
  PingResults results = co_await holder_pings;
  // A command tolerates a minority, and each manager may lack some link.
  if (2 * count_results(storage_nodes, ErrorCode::kOk) <= storage_nodes.size()) {
    results.insert(storage_nodes.begin(), storage_nodes.end());
  }
  std::set<ShardId> silent_shards;
  for (const auto& [shard, status] : results) {
    if (!status.is_ok()) {
      silent_shards.insert(shard);
    }
  }
  co_return co_await verify_visibility(context, {}, std::move(silent_shards));
}

void register_visibility_method(ManagerContext& context, RpcServer& server) {
  server.register_method<proto::ProbeShardsRequest, proto::ProbeShardsResponse>(
      {"manager"}, std::bind_front(probe_shards, &context));
}

}  // namespace twinblk
