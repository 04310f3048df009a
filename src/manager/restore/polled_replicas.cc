#include "manager/restore/polled_replicas.h"

#include <algorithm>
#include <chrono>
#include <vector>

#include "manager/context.h"
#include "rpc/rpc_server.h"

namespace twinblk {
namespace {

constexpr Duration kQueryTimeout = std::chrono::milliseconds(250);

std::string make_poll_key(const std::string& keeper_name) {
  return fmt::format("{}keepers/{}", kPolledReplicaKeyPrefix, keeper_name);
}

std::string make_request_key() { return fmt::format("{}request", kPolledReplicaKeyPrefix); }

bool is_poll_requested(const MetadataCache& cache, const std::string& keeper_name) {
  return cache.get_entry_revision(make_request_key()) >
         cache.get_entry_revision(make_poll_key(keeper_name));
}

}  // namespace

void PolledReplicas::register_method(RpcServer& server) {
  using Response = Message<proto::UpdateReplicaResponse>;
  server.register_method<proto::GetPolledReplicaRequest, proto::UpdateReplicaResponse>(
      {"manager"}, [this](const PeerIdentity& /*peer*/, const auto& request) {
        Response response;
        response.body = get_latest_poll(request.body.keeper_name());
        return Future<Result<Response>>::make_ready(std::move(response));
      });
}

void PolledReplicas::record_poll(const std::string& keeper_name,
                                 const proto::SyncMetadataRequest& request) {
  proto::UpdateReplicaResponse& poll = latest_polls_[keeper_name];
  *poll.mutable_position() = request.position();
  poll.set_durable_revision(request.replica_revision());
  if (is_poll_requested(context_.cache, keeper_name) &&
      context_.cache.get_replica_keepers().get_recipients().contains(keeper_name)) {
    start_write(make_poll_key(keeper_name), poll.SerializeAsString());
  }
}

void PolledReplicas::start_write(const std::string& key, std::string value) {
  if (Future<Result<Revision>>& write = writes_[key]; !write.is_pending()) {
    write = context_.store.commit({.mutations = {{key, std::move(value)}}});
  }
}

Revision PolledReplicas::request_stored_poll(const std::string& keeper_name) {
  if (!is_poll_requested(context_.cache, keeper_name)) {
    start_write(make_request_key(), "1");
  }
  proto::UpdateReplicaResponse poll;
  const KeyValue entry = context_.cache.get_entry(make_poll_key(keeper_name));
  return poll.ParseFromString(entry.value.value_or("")) ? get_valid_revision(poll) : 0;
}

proto::UpdateReplicaResponse PolledReplicas::get_latest_poll(const std::string& keeper_name) const {
  const auto poll = latest_polls_.find(keeper_name);
  return poll == latest_polls_.end() ? proto::UpdateReplicaResponse() : poll->second;
}

Revision PolledReplicas::get_valid_revision(const proto::UpdateReplicaResponse& poll) const {
  return context_.store.get_history().contains_position(poll.position()) ? poll.durable_revision()
                                                                         : 0;
}

Future<Revision> PolledReplicas::find_revision(std::string keeper_name, Revision assumed_revision) {
  proto::GetPolledReplicaRequest request;
  request.set_keeper_name(keeper_name);
  std::vector<Future<Result<proto::UpdateReplicaResponse>>> calls;
  for (const auto& [name, node] : context_.cache.get_nodes()) {
    if (node.role() == proto::NODE_ROLE_MANAGER && name != context_.node_name) {
      calls.push_back(context_.call_shard<proto::UpdateReplicaResponse>(
          {name, node.shards(0).address()}, request, kQueryTimeout));
    }
  }
  Revision revision = get_valid_revision(get_latest_poll(keeper_name));
  for (std::size_t index = 0; index < calls.size() && revision < assumed_revision; ++index) {
    const Result<proto::UpdateReplicaResponse> poll = co_await calls[index];
    if (poll.is_ok()) {
      revision = std::max(revision, get_valid_revision(*poll));
    } else if (poll.get_status().get_code() == ErrorCode::kUnsupported) {
      revision = assumed_revision;
    } else {
      revision = std::max(revision, request_stored_poll(keeper_name));
    }
  }
  co_return revision;
}

}  // namespace twinblk
