#pragma once

#include <map>
#include <string>

#include "base/types.h"
#include "io/loop/event_loop.h"
#include "manager/restore/replica_quorum.h"
#include "manager/status/shard_summaries.h"
#include "manager/store/guarded_store.h"
#include "manager/store/metadata_cache.h"
#include "manager/store/record_store.h"
#include "proto/control.pb.h"
#include "rpc/rpc_client.h"

namespace twinblk {

class Converter;
class MasterKeys;
class VolumeRoots;

// What every part of a manager uses. It outlives them.
struct ManagerContext {
  ManagerContext(EventLoop& event_loop, Network& node_network, MetadataStore& metadata_store,
                 std::string manager_name)
      : node_name(std::move(manager_name)),
        loop(event_loop),
        network(node_network),
        store(loop, network, metadata_store),
        rpc_client(loop, network),
        cache(loop, store),
        records(store, cache) {}

  // Calls a shard, whose address is empty if it has not registered. `request` is idempotent.
  template <typename Response, typename Request>
  Future<Result<Response>> call_shard(Endpoint endpoint, Request request, Duration timeout) {
    if (endpoint.address.empty()) {
      co_return make_error(ErrorCode::kUnavailable, "the shard has not registered");
    }
    const CallOptions options{.timeout = timeout};
    BufferList position;
    // I21: a record is always accompanied by the position that it was read at.
    if (std::is_same_v<Response, proto::AdoptVolumeResponse> && requires { request.view(); } &&
        store.check_state().is_ok()) {
      position = encode_payload(store.sign_read_position());
    }
    Result<Message<Response>> response =
        co_await rpc_client.call<Response>(endpoint, request, options, position);
    // An idle connection to a machine that has since rebooted fails at its first use.
    if (response.get_status().get_code() == ErrorCode::kUnavailable) {
      response = co_await rpc_client.call<Response>(endpoint, request, options, position);
    }
    CO_RETURN_IF_ERROR(response);
    co_return std::move(response->body);
  }

  Future<Result<proto::EmptyResponse>> ping_shard(Endpoint endpoint, Duration timeout) {
    return call_shard<proto::EmptyResponse>(std::move(endpoint), proto::PingRequest(), timeout);
  }

  // Sleeps for a random time below `max_delay`.
  Future<> sleep_randomly(Duration max_delay) {
    const auto max_delay_ns = static_cast<std::uint64_t>(max_delay.count());
    return loop.sleep_for(Duration(loop.generate_random() % max_delay_ns));
  }

  const std::string node_name;
  bool has_metadata_replicas = true;  // See ManagerOptions.
  EventLoop& loop;
  Network& network;
  GuardedStore store;
  RpcClient rpc_client;
  MetadataCache cache;
  RecordStore records;
  ReplicaQuorum replicas{*this};
  ShardSummaries shard_summaries{loop};
  VolumeRoots* volume_roots = nullptr;  // Null on the chunk backend.
  Converter* converter = nullptr;
  MasterKeys* master_keys = nullptr;  // See ManagerOptions::master_key_source.
  // When lease holders last missed a ping; see update_lease().
  std::map<Endpoint, TimePoint> holder_silence_times;
};

}  // namespace twinblk
