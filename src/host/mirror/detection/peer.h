#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "host/mirror/copy_service.h"
#include "host/mirror/detection/peer_state.h"
#include "host/mirror/host_directory.h"
#include "rpc/rpc_client.h"

namespace twinblk {

// The result of a comparison that has found a peer slow.
struct Slowness {
  TimePoint time;
  std::string description;             // For operators. It names the host and the resource.
  std::set<std::string> faster_hosts;  // Empty if no replacement would help.
};

// A shard that stores copies for this one: another host's, or this shard itself.
struct Peer {
  Endpoint endpoint;
  bool is_local = false;
  PeerState state;
  std::optional<Slowness> slowness;
  TimePoint heartbeat_time = TimePoint::min();  // When the latest one was sent.
  Future<> silence_check;
};

// The collaborators of a shard's failure detection. They outlive it.
struct PeerContext {
  EventLoop& loop;
  RpcClient& rpc_client;
  const HostDirectory& directory;
  CopyService& local_service;
  std::string local_host;
  std::vector<Endpoint> managers;
};

// Sends a heartbeat with a payload of `payload_bytes` through `client`, and records the response
// and its report, but not its round trip. Before the cluster version allows heartbeats, it sends a
// ping, which has no report. Returns false without a response. `peer` outlives the result.
Future<bool> exchange_heartbeat(PeerContext& context, RpcClient& client, Peer& peer,
                                CallOptions options, std::size_t payload_bytes);

}  // namespace twinblk
