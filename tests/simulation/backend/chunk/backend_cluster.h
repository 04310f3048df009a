#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "backend/chunk/client/replicated_backend.h"
#include "backend/chunk/node/storage_shard.h"
#include "backend/chunk/placement/placement_controller.h"
#include "backend/chunk/placement/placement_map.h"
#include "metadata/manager_client.h"
#include "rpc/rpc_server.h"
#include "support/simulator/limited_network.h"
#include "support/simulator/simulated_device.h"
#include "support/simulator/simulated_metadata_store.h"

namespace twinblk::testing {

struct BackendClusterOptions {
  std::uint64_t seed = 1;
  std::size_t node_count = 4;
  std::size_t rack_count = 3;
  std::uint32_t shard_count = 1;
  std::size_t manager_count = 1;
  std::uint64_t device_size_bytes = 16 * kMiB;
  PlacementOptions placement{.chunk_size_bytes = 64 * kKiB,
                             .group_count = 8,
                             .replacement_delay = std::chrono::seconds(4)};
  StorageOptions storage;
};

struct SimulatedNodeProcess {
  SimulatedNodeProcess(Simulator& simulator, LimitedFabric& fabric, const PeerIdentity& identity)
      : loop(simulator, identity.name),
        network(fabric, loop, identity),
        rpc_client(loop, network) {}

  SimulatedEventLoop loop;
  LimitedNetwork network;
  RpcClient rpc_client;
};

struct TestHost : SimulatedNodeProcess {
  TestHost(Simulator& simulator, LimitedFabric& fabric, const std::string& name,
           std::vector<Endpoint> managers)
      : SimulatedNodeProcess(simulator, fabric, {name, "host"}),
        manager_client(loop, rpc_client, std::move(managers)),
        backend(create_replicated_backend(loop, rpc_client, manager_client)) {}

  ManagerClient manager_client;
  std::unique_ptr<Backend> backend;
};

struct TestStorageNode {
  struct Process : SimulatedNodeProcess {
    using SimulatedNodeProcess::SimulatedNodeProcess;
    std::vector<Future<Result<std::unique_ptr<StorageShard>>>> shards;
  };

  proto::NodeRecord record;  // What the managers list, once it has a shard.
  std::vector<std::unique_ptr<SimulatedDevice>> devices;
  std::unique_ptr<Process> process;  // Null while the node is down.
  bool is_registration_refused = false;
};

// A manager with only the parts that the backend needs.
struct TestManager {
  struct Process : SimulatedNodeProcess {
    Process(Simulator& simulator, LimitedFabric& fabric, SimulatedMetadataServer& server,
            const std::string& name)
        : SimulatedNodeProcess(simulator, fabric, {name, "manager"}), store(server, loop) {}

    SimulatedMetadataStore store;
    std::unique_ptr<PlacementController> controller;
    RpcServer rpc_server{loop};
  };

  std::string name;
  std::unique_ptr<Process> process;
};

// Storage nodes, placement controllers and backend clients in one Simulator. Everything starts in
// the constructor.
class BackendCluster {
 public:
  explicit BackendCluster(BackendClusterOptions options);

  Simulator& get_simulator() { return simulator_; }
  LimitedFabric& get_fabric() { return fabric_; }
  SimulatedMetadataServer& get_metadata_server() { return metadata_server_; }
  const BackendClusterOptions& get_options() const { return options_; }
  std::deque<TestStorageNode>& get_nodes() { return nodes_; }
  std::deque<TestManager>& get_managers() { return managers_; }

  std::unique_ptr<TestHost> create_host(const std::string& name);
  TestStorageNode& add_node();
  // These do nothing if the process is already in that state.
  void start_node(TestStorageNode& node);
  void stop_node(TestStorageNode& node, CrashMode mode = CrashMode::kProcessKill);
  // Gives a stopped node's first shard an empty device.
  void replace_device(TestStorageNode& node, std::uint64_t size_bytes) {
    node.devices.front() = std::make_unique<SimulatedDevice>(setup_loop_, size_bytes);
  }
  void start_manager(TestManager& manager);
  void list_as_recently_deleted(VolumeId volume_id) {
    recently_deleted_ids_.insert(to_integer(volume_id));
  }
  void delete_volume(VolumeId volume_id) {
    deleted_volume_ids_.insert(to_integer(volume_id));
    list_as_recently_deleted(volume_id);
  }

  proto::PlacementMap get_map() const;
  // The nodes of the chunk's in-sync replicas.
  std::vector<TestStorageNode*> find_replica_nodes(VolumeId volume_id, std::uint64_t block_index);
  // These run the simulator. They need the first manager.
  RedundancyReport check_redundancy();
  bool wait_until_healthy(Duration timeout = std::chrono::seconds(60));
  Result<proto::ShardStatus> get_shard_status(const TestStorageNode& node);

  // Sends a request to one shard, from a node with `role`, and runs the simulator for the result.
  template <typename Response, typename Request>
  Result<Message<Response>> call_shard(const Endpoint& endpoint, const std::string& role,
                                       const Request& request, BufferList payload = {}) {
    SimulatedNodeProcess client(simulator_, fabric_, {"test-client", role});
    return simulator_.run_until_ready(client.rpc_client.call<Response>(
        endpoint, request, {.timeout = std::chrono::seconds(5)}, std::move(payload)));
  }
  // Reads from one replica. Zero blocks are returned as data.
  Result<Buffer> read_replica(const Endpoint& endpoint, VolumeId volume_id, BlockRange range);

 private:
  std::vector<Endpoint> list_manager_endpoints() const;
  std::vector<proto::NodeRecord> list_registered_nodes() const;
  void register_manager_methods(RpcServer& server);

  BackendClusterOptions options_;
  Simulator simulator_;
  SimulatedEventLoop setup_loop_{simulator_};
  LimitedFabric fabric_{simulator_};
  SimulatedMetadataServer metadata_server_{simulator_};
  std::set<std::uint64_t> deleted_volume_ids_;
  std::set<std::uint64_t> recently_deleted_ids_;
  std::deque<TestStorageNode> nodes_;
  std::deque<TestManager> managers_;
};

Endpoint get_endpoint(const TestStorageNode& node, std::uint32_t shard_index = 0);

}  // namespace twinblk::testing
