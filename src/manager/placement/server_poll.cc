#include "manager/placement/server_poll.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

namespace twinblk::stripe {
namespace {

using GroupStatuses = std::vector<proto::GroupStatus>;
using KnownGroups = absl::flat_hash_map<std::uint64_t, std::shared_ptr<const GroupStatuses>>;

DriveReport make_drive_report(proto::DriveStatus status, const KnownGroups& known_groups) {
  if (const auto known = known_groups.find(status.groups_digest());
      known != known_groups.end() && status.groups().empty()) {
    return {std::move(status), known->second};
  }
  auto groups = std::make_shared<GroupStatuses>(status.groups().begin(), status.groups().end());
  std::ranges::sort(*groups, {}, &proto::GroupStatus::group_id);
  google::protobuf::RepeatedPtrField<proto::GroupStatus>().Swap(status.mutable_groups());
  return {std::move(status), std::move(groups)};
}

}  // namespace

const proto::GroupStatus& DriveReport::get_group_status(std::uint64_t group_id) const {
  const auto group = std::ranges::lower_bound(*groups, group_id, {}, &proto::GroupStatus::group_id);
  return group != groups->end() && group->group_id() == group_id
             ? *group
             : proto::GroupStatus::default_instance();
}

std::vector<ServerPoll> list_servers(const std::vector<proto::NodeRecord>& nodes,
                                     const GroupTable& table) {
  std::set<std::string_view> listed_nodes;
  for (const auto& [drive_id, drive] : table.get_drives()) {
    listed_nodes.insert(drive.node_name());
  }
  std::vector<ServerPoll> servers;
  for (const proto::NodeRecord& node : nodes) {
    for (int index = 0; index < node.shards_size(); ++index) {
      const std::string& address = node.shards(index).address();
      if (!address.empty() && (!node.is_removed() || listed_nodes.contains(node.name()))) {
        servers.push_back(
            {.endpoint = {node.name(), address},
             .rack = node.rack(),
             .shard_index = static_cast<std::uint32_t>(index),
             .node_revision = node.revision(),
             .is_draining = node.is_draining(),
             .is_removed = node.is_removed(),
             .is_stopping = node.stopping_incarnation() != 0 &&
                            node.stopping_incarnation() == node.shards(index).incarnation()});
      }
    }
  }
  return servers;
}

Future<std::vector<ServerPoll>> poll_servers(RpcClient& rpc_client, std::vector<ServerPoll> servers,
                                             const std::vector<ServerPoll>& previous_polls,
                                             Duration timeout) {
  KnownGroups known_groups;
  std::map<Endpoint, proto::GetStripeServerStatusRequest> requests;
  for (const ServerPoll& server : previous_polls) {
    for (const DriveReport& drive : server.drives) {
      if (const std::uint64_t digest = drive.status.groups_digest(); digest != 0) {
        known_groups[digest] = drive.groups;
        requests[server.endpoint].add_known_groups_digests(digest);
      }
    }
  }
  std::vector<Future<Result<Message<proto::StripeServerStatus>>>> calls;
  calls.reserve(servers.size());
  for (const ServerPoll& server : servers) {
    calls.push_back(rpc_client.call<proto::StripeServerStatus>(
        server.endpoint, requests[server.endpoint], {.timeout = timeout}));
  }
  for (std::size_t index = 0; index < servers.size(); ++index) {
    Result<Message<proto::StripeServerStatus>> response = co_await calls[index];
    servers[index].error = response.get_status();
    if (response.is_ok()) {
      for (proto::DriveStatus& status : *response->body.mutable_drives()) {
        servers[index].drives.push_back(make_drive_report(std::move(status), known_groups));
      }
    }
  }
  co_return servers;
}

Future<std::vector<bool>> probe_servers(RpcClient& rpc_client, std::vector<Endpoint> witnesses,
                                        std::vector<Endpoint> suspects, Duration timeout) {
  proto::ProbeServersRequest request;
  // The rest of the timeout is for the witness's response.
  request.set_timeout_ms(
      static_cast<std::uint32_t>(timeout * 3 / 4 / std::chrono::milliseconds(1)));
  for (const Endpoint& suspect : suspects) {
    proto::ProbeServersRequest::Server& server = *request.add_servers();
    server.set_node_name(suspect.name);
    server.set_address(suspect.address);
  }
  std::vector<Future<Result<Message<proto::ProbeServersResponse>>>> calls;
  calls.reserve(witnesses.size());
  for (const Endpoint& witness : witnesses) {
    calls.push_back(
        rpc_client.call<proto::ProbeServersResponse>(witness, request, {.timeout = timeout}));
  }
  std::vector<bool> are_reachable;
  for (auto& call : calls) {
    const Result<Message<proto::ProbeServersResponse>> response = co_await call;
    if (!response.is_ok() || response->body.is_reachable_size() != std::ssize(suspects)) {
      continue;
    }
    are_reachable.resize(suspects.size());
    for (std::size_t index = 0; index < suspects.size(); ++index) {
      are_reachable[index] =
          are_reachable[index] || response->body.is_reachable(static_cast<int>(index));
    }
  }
  co_return are_reachable;
}

}  // namespace twinblk::stripe
