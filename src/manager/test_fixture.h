#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "backend/node/stripe_server.h"
#include "manager/manager.h"
#include "manager/store/records.h"
#include "metadata/lease/lease_transitions.h"
#include "metadata/manager_client.h"
#include "rpc/rpc_server.h"
#include "support/simulator/simulated_device.h"
#include "support/simulator/simulated_metadata_store.h"
#include "support/simulator/simulated_network.h"

namespace twinblk {

namespace api = admin::v1;

inline constexpr Duration kTestTimeout = std::chrono::seconds(60);

template <typename T>
ErrorCode get_code(const Result<T>& result) {
  return result.get_status().get_code();
}

template <typename Request>
Request make_named_request(const std::string& name) {
  Request request;
  request.set_name(name);
  return request;
}

struct TestProcess {
  TestProcess(Simulator& simulator, SimulatedFabric& fabric, const PeerIdentity& identity)
      : loop(simulator, identity.name), network(fabric, loop, identity) {}

  SimulatedEventLoop loop;
  SimulatedNetwork network;
};

struct TestManager : TestProcess {
  TestManager(Simulator& simulator, SimulatedFabric& fabric, SimulatedMetadataServer& server,
              const std::string& name)
      : TestProcess(simulator, fabric, {name, "manager"}),
        store(server, loop),
        manager(*start_manager(loop, network, store,
                               {.node_name = name,
                                .listen_address = name,

                                .has_metadata_replicas = false})) {}

  SimulatedMetadataStore store;
  std::unique_ptr<Manager> manager;
};

// A host with one shard, whose answers the test sets.
struct FakeHost : TestProcess {
  FakeHost(Simulator& simulator, SimulatedFabric& fabric, const std::string& name,
           const std::string& rack)
      : TestProcess(simulator, fabric, {name, "host"}),
        options{.node_name = name,
                .rack = rack,
                .incarnation = loop.generate_random() | 1,
                .advertised_address = name} {
    report.set_incarnation(options.incarnation);
    add_method<proto::GetHostReportRequest, proto::HostReport>([this](auto&) { return report; });
    add_method<proto::AdoptVolumeRequest, proto::AdoptVolumeResponse>(
        [this](auto& request) -> Result<proto::AdoptVolumeResponse> {
          adopted_views.push_back(request.view());
          RETURN_IF_ERROR(answer);
          proto::AdoptVolumeResponse response;
          response.set_nbd_socket_path("/run/a b&c/" + request.view().volume().name());
          return response;
        });
    add_method<proto::DestageVolumeRequest, proto::EmptyResponse>(
        [this](auto& request) -> Result<proto::EmptyResponse> {
          destage_operation_ids.push_back(request.operation_id());
          RETURN_IF_ERROR(answer);
          return proto::EmptyResponse();
        });
    server.start(*network.listen(name));
  }

  template <typename Request, typename Response>
  void add_method(std::function<Result<Response>(Request&)> handler) {
    server.register_method<Request, Response>({"manager"}, [handler](const PeerIdentity&,
                                                                     Message<Request> request) {
      using Outcome = Result<Message<Response>>;
      const Result<Response> response = handler(request.body);
      return Future<Outcome>::make_ready(response.is_ok() ? Outcome(Message<Response>{*response})
                                                          : Outcome(response.get_status()));
    });
  }

  proto::Copy get_copy() const {
    proto::Copy copy;
    copy.set_host(options.node_name);
    copy.set_incarnation(options.incarnation);
    copy.set_device_generation(device_generation);
    return copy;
  }

  ShardOptions options;
  std::uint64_t device_generation = 0;
  proto::HostReport report;
  Status answer;  // To AdoptVolumeRequest and DestageVolumeRequest.
  std::vector<proto::VolumeView> adopted_views;
  std::vector<std::uint64_t> destage_operation_ids;
  RpcClient rpc_client{loop, network};
  ManagerClient client{loop, rpc_client, {{"manager0", "manager0"}}};
  RpcServer server{loop};
};

struct TestStorageNode : TestProcess {
  using TestProcess::TestProcess;

  SimulatedDevice device{loop, 128 * kMiB};
  std::unique_ptr<stripe::StripeServer> server;
};

// One manager, and three fake hosts and three real storage nodes in three racks.
class ManagerTest : public ::testing::Test {
 protected:
  ManagerTest() {
    spdlog::set_level(spdlog::level::err);
    restart_manager();
    for (int index = 0; index < 3; ++index) {
      start_host(index);
      start_storage_node(index);
    }
  }

  template <typename T>
  T wait_for(Future<T> future) {
    return simulator.run_until_ready(future);
  }

  Manager& get_manager() { return *first_manager->manager; }

  void restart_manager() {
    first_manager.reset();
    first_manager = std::make_unique<TestManager>(simulator, fabric, server, "manager0");
  }

  // Replaces a running host. Returns the device generation.
  std::uint64_t start_host(int index, std::uint64_t format_id = 1, std::uint64_t mark = 0) {
    std::unique_ptr<FakeHost>& host = hosts[index];
    host.reset();
    host = std::make_unique<FakeHost>(simulator, fabric, fmt::format("host{}", index),
                                      fmt::format("rack{}", index % 3));
    return host->device_generation =
               wait_for(host->client.register_shard(host->options, proto::NODE_ROLE_HOST, format_id,
                                                    mark))
                   ->device_generation();
  }

  void start_storage_node(int index) {
    const std::string name = fmt::format("storage{}", index);
    TestStorageNode& node = *storage_nodes.emplace_back(
        std::make_unique<TestStorageNode>(simulator, fabric, PeerIdentity{name, "storage"}));
    const ShardOptions options{.node_name = name,
                               .rack = fmt::format("rack{}", index % 3),
                               .incarnation = node.loop.generate_random() | 1,
                               .listen_address = name,
                               .advertised_address = name,
                               .managers = {{"manager0", "manager0"}}};
    node.server =
        *wait_for(stripe::start_stripe_server(node.loop, node.network, {&node.device},
                                              {.shard = options, .requires_capabilities = false}));
  }

  // Adds storage nodes until there are `count`, and waits until the cluster is healthy.
  void start_storage_nodes(int count) {
    for (int index = static_cast<int>(storage_nodes.size()); index < count; ++index) {
      start_storage_node(index);
    }
    simulator.run_for(std::chrono::seconds(20));
    ASSERT_THAT(get_status().problems(), ::testing::IsEmpty());
  }

  static api::CreateVolumeRequest make_creation(const std::string& name) {
    auto request = make_named_request<api::CreateVolumeRequest>(name);
    request.set_size_bytes(4 * kGiB);
    request.set_paid_iops(1000);
    return request;
  }

  std::uint64_t create_volume(const std::string& name) {
    return wait_for(get_manager().create_volume(make_creation(name), kTestTimeout))->id();
  }

  Future<Result<api::AttachVolumeResponse>> start_attach(const std::string& name,
                                                         const std::string& host,
                                                         bool force = false) {
    auto request = make_named_request<api::AttachVolumeRequest>(name);
    request.set_host(host);
    request.set_force(force);
    return get_manager().attach_volume(request, kTestTimeout);
  }

  // Runs a command whose request has only a name.
  template <typename Request, typename Response>
  Result<Response> run_command(Future<Result<Response>> (Manager::*command)(Request, Duration),
                               const std::string& name) {
    return wait_for((get_manager().*command)(make_named_request<Request>(name), kTestTimeout));
  }

  api::ClusterStatus get_status() { return *wait_for(get_manager().get_status({}, kTestTimeout)); }

  proto::VolumeRecord read_record(std::uint64_t volume_id) {
    return *parse_record<proto::VolumeRecord>(server.read_key(make_volume_key(volume_id)));
  }

  template <typename Response, typename Request>
  Result<Response> call_manager(int host_index, const Request& request) {
    return wait_for(hosts[host_index]->client.call<Response>(request, kTestTimeout));
  }

  // The request has no transition yet.
  proto::UpdateLeaseRequest make_lease_update(int host_index, std::uint64_t volume_id) {
    proto::UpdateLeaseRequest request;
    request.set_volume_id(volume_id);
    *request.mutable_caller() = hosts[host_index]->get_copy();
    request.set_lease_epoch(read_record(volume_id).lease().epoch());
    return request;
  }

  Result<proto::VolumeView> acquire_lease(int host_index, std::uint64_t volume_id) {
    proto::UpdateLeaseRequest request = make_lease_update(host_index, volume_id);
    request.mutable_acquire()->set_expected_epoch(read_record(volume_id).epoch());
    return call_manager<proto::VolumeView>(host_index, request);
  }

  Result<proto::VolumeView> reconfigure_log(int host_index, std::uint64_t volume_id,
                                            std::uint64_t last_sequence,
                                            const std::vector<int>& copy_indexes) {
    proto::UpdateLeaseRequest request = make_lease_update(host_index, volume_id);
    request.mutable_reconfigure()->set_expected_epoch(read_record(volume_id).epoch());
    request.mutable_reconfigure()->set_last_sequence(last_sequence);
    for (const int index : copy_indexes) {
      *request.mutable_reconfigure()->add_copies() = hosts[index]->get_copy();
    }
    return call_manager<proto::VolumeView>(host_index, request);
  }

  // Returns a volume that host0 serves, with dirty data and its mirror on host1.
  std::uint64_t create_served_volume(const std::string& name) {
    const std::uint64_t volume_id = create_volume(name);
    EXPECT_TRUE(wait_for(start_attach(name, "host0")).is_ok());
    EXPECT_TRUE(acquire_lease(0, volume_id).is_ok());
    EXPECT_TRUE(reconfigure_log(0, volume_id, 0, {0, 1}).is_ok());
    proto::VolumeReport& report = *hosts[0]->report.add_volumes();
    report.set_volume_id(volume_id);
    report.set_is_serving(true);
    report.set_dirty_bytes(kMiB);
    return volume_id;
  }

  Simulator simulator;
  SimulatedFabric fabric{simulator};
  SimulatedMetadataServer server{simulator};
  std::unique_ptr<TestManager> first_manager;
  std::map<int, std::unique_ptr<FakeHost>> hosts;
  std::vector<std::unique_ptr<TestStorageNode>> storage_nodes;
};

}  // namespace twinblk
