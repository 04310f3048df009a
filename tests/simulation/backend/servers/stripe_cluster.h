#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "backend/client/stripe_client.h"
#include "backend/node/stripe_server.h"
#include "manager/placement/group_controller.h"
#include "metadata/manager_client.h"
#include "metadata/placement/group_cache.h"
#include "rpc/rpc_server.h"
#include "support/simulator/limited_network.h"
#include "support/simulator/simulated_device.h"
#include "support/simulator/simulated_metadata_store.h"

namespace twinblk::stripe::testing {

struct StripeClusterOptions {
  std::uint64_t seed = 1;
  std::size_t server_count = 4;
  std::size_t rack_count = 3;
  std::size_t drives_per_server = 1;
  std::size_t manager_count = 1;
  std::uint64_t drive_size_bytes = 64 * kMiB;
  ControllerOptions controller{.replacement_delay = std::chrono::seconds(4)};
  StripeServerOptions server;
};

// Pause one with loop.pause(), and partition it by its name with SimulatedFabric.
struct TestProcess {
  TestProcess(Simulator& simulator, LimitedFabric& fabric, const PeerIdentity& identity)
      : loop(simulator, identity.name), network(fabric, loop, identity) {}

  SimulatedEventLoop loop;
  LimitedNetwork network;
};

struct TestClient : TestProcess {
  TestClient(Simulator& simulator, LimitedFabric& fabric, const PeerIdentity& identity,
             std::vector<Endpoint> managers)
      : TestProcess(simulator, fabric, identity),
        manager_client(loop, rpc_client, std::move(managers)) {}

  RpcClient rpc_client{loop, network};
  ManagerClient manager_client;
  std::unique_ptr<GroupCache> groups = create_group_directory(loop, rpc_client, manager_client);
  StripeClient stripes{loop, rpc_client, *groups};
};

// One shard with all of the node's drives. While it is stopped, a device can be emptied with
// wipe_contents() or rolled back with restore_snapshot().
struct TestServer {
  struct Process : TestProcess {
    using TestProcess::TestProcess;
    Future<Result<std::unique_ptr<StripeServer>>> server;
  };

  // Requires a server that has started.
  StripeServer& get_server() const { return **process->server.get_value(); }

  proto::NodeRecord record;  // What the managers list, once it has a shard. Set is_draining here.
  std::vector<std::unique_ptr<SimulatedDevice>> devices;
  std::unique_ptr<Process> process;    // Null while the node is down.
  std::string mount_point = "/drive";  // Of every device, from the next start on.
  bool is_registration_refused = false;
};

// A manager with only the parts that the backend needs.
struct TestManager {
  struct Process : TestProcess {
    Process(Simulator& simulator, LimitedFabric& fabric, SimulatedMetadataServer& server,
            const std::string& name)
        : TestProcess(simulator, fabric, {name, "manager"}), store(server, loop) {}

    RpcClient rpc_client{loop, network};
    SimulatedMetadataStore store;
    std::unique_ptr<GroupController> controller;
    RpcServer rpc_server{loop};
  };

  std::string name;
  std::unique_ptr<Process> process;  // Reset it to crash the manager.
};

// Storage servers, group controllers and their clients in one Simulator. Everything starts in the
// constructor. The nodes are storage0, manager0 and so on, and servers take the racks in turn.
class StripeCluster {
 public:
  explicit StripeCluster(StripeClusterOptions options = {});

  Simulator& get_simulator() { return simulator_; }
  LimitedFabric& get_fabric() { return fabric_; }
  SimulatedMetadataServer& get_metadata_server() { return metadata_server_; }
  std::deque<TestServer>& get_servers() { return servers_; }
  std::deque<TestManager>& get_managers() { return managers_; }
  std::vector<Endpoint> list_manager_endpoints() const;
  // That of the first manager which runs.
  GroupController& get_controller();

  // Runs the simulator until the client has read the groups.
  std::unique_ptr<TestClient> create_client(const std::string& name,
                                            const std::string& role = "host");
  TestServer& add_server(std::size_t rack_index);
  // These do nothing if the process is already in that state.
  void start_server(TestServer& server);
  void stop_server(TestServer& server, CrashMode mode = CrashMode::kProcessKill);
  void start_manager(TestManager& manager);
  // Replaces the first device of a stopped server by an empty one.
  void replace_device(TestServer& server, std::uint64_t size_bytes) {
    server.devices.front() = std::make_unique<SimulatedDevice>(setup_loop_, size_bytes);
  }

  // The drives that the table has on the server.
  std::vector<DriveId> list_drives(const TestServer& server);
  TestServer& get_server_of_drive(DriveId drive_id);

  // These run the simulator.
  RedundancyReport check_redundancy();
  bool wait_until_healthy(Duration timeout = std::chrono::seconds(60));

 private:
  ClusterInventory make_inventory() const;
  void register_manager_methods(RpcServer& rpc_server);

  StripeClusterOptions options_;
  Simulator simulator_;
  SimulatedEventLoop setup_loop_{simulator_};
  LimitedFabric fabric_{simulator_};
  SimulatedMetadataServer metadata_server_{simulator_};
  std::deque<TestServer> servers_;
  std::deque<TestManager> managers_;
};

}  // namespace twinblk::stripe::testing
