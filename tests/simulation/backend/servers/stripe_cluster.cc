#include "stripe_cluster.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "proto/volume_claims.pb.h"

namespace twinblk::stripe::testing {

StripeCluster::StripeCluster(StripeClusterOptions options)
    : options_(std::move(options)), simulator_(options_.seed) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  while (managers_.size() < options_.manager_count) {
    start_manager(managers_.emplace_back(TestManager{fmt::format("manager{}", managers_.size())}));
  }
  while (servers_.size() < options_.server_count) {
    add_server(servers_.size() % options_.rack_count);
  }
}

GroupController& StripeCluster::get_controller() {
  const auto manager = std::ranges::find_if(
      managers_, [](const TestManager& candidate) { return candidate.process != nullptr; });
  CHECK(manager != managers_.end(), "no manager runs");
  return *manager->process->controller;
}

std::vector<Endpoint> StripeCluster::list_manager_endpoints() const {
  std::vector<Endpoint> endpoints;
  endpoints.reserve(managers_.size());
  for (const TestManager& manager : managers_) {
    endpoints.push_back({manager.name, manager.name});
  }
  return endpoints;
}

ClusterInventory StripeCluster::make_inventory() const {
  ClusterInventory inventory{.volume_count = 1};
  for (const TestServer& server : servers_) {
    if (server.record.shards_size() > 0) {
      inventory.storage_nodes.push_back(server.record);
    }
  }
  return inventory;
}

std::unique_ptr<TestClient> StripeCluster::create_client(const std::string& name,
                                                         const std::string& role) {
  auto client = std::make_unique<TestClient>(simulator_, fabric_, PeerIdentity{name, role},
                                             list_manager_endpoints());
  simulator_.run_until_ready(client->groups->read_current_groups());
  return client;
}

TestServer& StripeCluster::add_server(std::size_t rack_index) {
  TestServer& server = servers_.emplace_back();
  server.record.set_name(fmt::format("storage{}", servers_.size() - 1));
  server.record.set_rack(fmt::format("rack{}", rack_index));
  while (server.devices.size() < options_.drives_per_server) {
    server.devices.push_back(
        std::make_unique<SimulatedDevice>(setup_loop_, options_.drive_size_bytes));
  }
  start_server(server);
  return server;
}

void StripeCluster::start_server(TestServer& server) {
  if (server.process) {
    return;
  }
  const std::string& name = server.record.name();
  fabric_.set_powered(name, true);
  server.process =
      std::make_unique<TestServer::Process>(simulator_, fabric_, PeerIdentity{name, "storage"});
  StripeServerOptions options = options_.server;
  options.requires_capabilities = false;
  options.locations.assign(server.devices.size(), {.mount_point = server.mount_point});
  options.shard = {.node_name = name,
                   .rack = server.record.rack(),
                   .incarnation = simulator_.get_random().generate() | 1,
                   .listen_address = name,
                   .advertised_address = name,
                   .managers = list_manager_endpoints()};
  std::vector<Device*> devices;
  for (const auto& device : server.devices) {
    device->set_event_loop(server.process->loop);
    devices.push_back(device.get());
  }
  server.process->server = start_stripe_server(server.process->loop, server.process->network,
                                               std::move(devices), std::move(options));
}

void StripeCluster::stop_server(TestServer& server, CrashMode mode) {
  if (mode != CrashMode::kProcessKill) {
    fabric_.set_powered(server.record.name(), false);
  }
  server.process = nullptr;
  for (const auto& device : server.devices) {
    device->crash(mode);
  }
}

void StripeCluster::register_manager_methods(RpcServer& rpc_server) {
  using Response = Message<proto::RegisterShardResponse>;
  rpc_server.register_method<proto::RegisterShardRequest, proto::RegisterShardResponse>(
      {"storage"}, [this](const PeerIdentity& peer, const auto& request) {
        for (TestServer& server : servers_) {
          if (server.record.name() == peer.name) {
            if (server.is_registration_refused) {
              return Future<Result<Response>>::make_ready(
                  Status(ErrorCode::kInvalidArgument, "the node has another rack"));
            }
            server.record.clear_shards();
            *server.record.add_shards() = request.body.shard();
          }
        }
        return Future<Result<Response>>::make_ready(Response());
      });
  // These managers have no volume records, so they confirm every claim.
  using Deletions = Message<proto::ConfirmDeletionsResponse>;
  rpc_server.register_method<proto::ConfirmDeletionsRequest, proto::ConfirmDeletionsResponse>(
      {"storage"}, [](const PeerIdentity&, const auto& request) {
        Deletions response;
        *response.body.mutable_ranges() = request.body.ranges();
        return Future<Result<Deletions>>::make_ready(std::move(response));
      });
  using RootGroup = Message<proto::GetRootGroupResponse>;
  rpc_server.register_method<proto::GetRootGroupRequest, proto::GetRootGroupResponse>(
      {"storage"}, [](const PeerIdentity&, const auto&) {
        return Future<Result<RootGroup>>::make_ready(RootGroup());
      });
}

void StripeCluster::start_manager(TestManager& manager) {
  if (manager.process) {
    return;
  }
  manager.process =
      std::make_unique<TestManager::Process>(simulator_, fabric_, metadata_server_, manager.name);
  TestManager::Process& process = *manager.process;
  register_manager_methods(process.rpc_server);
  process.controller = start_group_controller(
      process.loop, process.store, process.rpc_client, process.rpc_server,
      [this] { return make_inventory(); }, options_.controller);
  process.rpc_server.start(*process.network.listen(manager.name));
}

std::vector<DriveId> StripeCluster::list_drives(const TestServer& server) {
  std::vector<DriveId> drive_ids;
  for (const auto& [drive_id, drive] : get_controller().get_table().get_drives()) {
    if (drive.node_name() == server.record.name()) {
      drive_ids.push_back(drive_id);
    }
  }
  return drive_ids;
}

TestServer& StripeCluster::get_server_of_drive(DriveId drive_id) {
  const std::string& name = get_controller().get_table().get_drives().at(drive_id).node_name();
  return *std::ranges::find_if(
      servers_, [&](const TestServer& server) { return server.record.name() == name; });
}

RedundancyReport StripeCluster::check_redundancy() {
  return simulator_.run_until_ready(get_controller().check_redundancy());
}

bool StripeCluster::wait_until_healthy(Duration timeout) {
  const Duration deadline = simulator_.get_elapsed_time() + timeout;
  while (check_redundancy().level != RedundancyLevel::kOk) {
    if (simulator_.get_elapsed_time() >= deadline) {
      return false;
    }
    simulator_.run_for(std::chrono::milliseconds(100));
  }
  return true;
}

}  // namespace twinblk::stripe::testing
