#pragma once

// Simulated servers of one root group, each with one drive, and a manager that only runs the
// planner.

#include <algorithm>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "backend/client/memory_drive.h"
#include "backend/root/root_client.h"
#include "backend/root/root_group_planner.h"
#include "backend/root/root_service.h"
#include "base/synchronization.h"
#include "support/simulator/simulated_network.h"

namespace twinblk::stripe::testing {

using std::chrono::milliseconds;
using std::chrono::seconds;

inline constexpr GroupId kRootGroupId{77};

struct RootTable {
  proto::StripeGroup group;
  std::map<DriveId, proto::Drive> drives;
  bool is_manager_running = true;
};

// Copies the table at random times, while its node reaches the manager.
class PollingDirectory final : public GroupDirectory {
 public:
  PollingDirectory(EventLoop& loop, SimulatedFabric& fabric, std::string name,
                   const RootTable& table)
      : copy_(table), task_(poll_table(loop, fabric, std::move(name), table)) {}

  Future<> read_current_groups() override { return changed_.wait(); }
  void request_refresh() override {}
  void request_refresh_from(DriveId /*drive_id*/) override {}
  Future<> wait_for_change() override { return changed_.wait(); }
  void report_slow_drive(DriveId drive_id) override { slow_drive_ids.insert(drive_id); }
  const proto::StripeGroup* find_group(GroupId group_id) const override {
    return group_id == GroupId{copy_.group.id()} ? &copy_.group : nullptr;
  }
  const proto::Drive* find_drive(DriveId drive_id) const override {
    return copy_.drives.contains(drive_id) ? &copy_.drives.at(drive_id) : nullptr;
  }
  Endpoint get_endpoint(DriveId drive_id) const override {
    return {copy_.drives.at(drive_id).node_name(), copy_.drives.at(drive_id).address()};
  }
  std::vector<DriveId> list_drives() const override {
    std::vector<DriveId> drive_ids;
    drive_ids.reserve(copy_.drives.size());
    for (const auto& [drive_id, drive] : copy_.drives) {
      drive_ids.push_back(drive_id);
    }
    return drive_ids;
  }
  std::vector<GroupId> list_groups_of_drive(DriveId drive_id) const override {
    const auto count = std::ranges::count(copy_.group.members(), to_integer(drive_id),
                                          &proto::GroupMember::drive_id);
    return count != 0 ? std::vector{kRootGroupId} : std::vector<GroupId>();
  }
  ErasureCode get_usual_code() const override { return {}; }
  const std::vector<GroupId>& list_writable_groups(ErasureCode /*code*/) const override {
    return unit_group_ids_;
  }
  std::uint64_t get_available_bytes(DriveId /*drive_id*/) const override { return 0; }
  ClusterSpace get_space() const override { return {}; }

  std::set<DriveId> slow_drive_ids;

 private:
  Future<> poll_table(EventLoop& loop, SimulatedFabric& fabric, std::string name,
                      const RootTable& table) {
    while (true) {
      co_await loop.sleep_for(milliseconds(1 + (loop.generate_random() % 200)));
      if (table.is_manager_running && fabric.is_reachable(name, "manager") &&
          table.group.version() != copy_.group.version()) {
        copy_ = table;
        changed_.notify_all();
      }
    }
  }

  RootTable copy_;
  std::vector<GroupId> unit_group_ids_;
  Condition changed_;
  Future<> task_;
};

class RootCluster {
 public:
  using Records = std::map<std::string, std::string, std::less<>>;

  struct Process {
    Process(RootCluster& cluster, const std::string& name, const std::string& role)
        : loop(cluster.simulator, name),
          network(cluster.fabric, loop, {name, role}),
          groups(loop, cluster.fabric, name, cluster.table) {}

    std::unique_ptr<RootRegister> open_register(VolumeId volume_id) {
      return create_root_register(loop, rpc_client, groups, volume_id, kRootGroupId);
    }

    SimulatedEventLoop loop;
    SimulatedNetwork network;
    PollingDirectory groups;
    RpcClient rpc_client{loop, network};
  };

  struct ServerProcess : Process {
    ServerProcess(RootCluster& cluster, const std::string& name, DriveId drive_id, Records records)
        : Process(cluster, name, "storage"),
          drive(loop, drive_id),
          context{loop, rpc_client, *rpc_server, groups, {{drive_id, &drive}}} {
      drive.records = std::move(records);
      drive.session_id = loop.generate_random() | 1;
      drive.latency = std::chrono::microseconds(100 + (loop.generate_random() % 3000));
      service = start_root_service(context);
      rpc_server->start(*network.listen(name));
    }
    ServerProcess(const ServerProcess&) = delete;
    ServerProcess& operator=(const ServerProcess&) = delete;
    ~ServerProcess() { rpc_server.reset(); }

    MemoryDrive drive;
    std::optional<RpcServer> rpc_server{std::in_place, loop};
    ServerContext context;
    std::unique_ptr<ServerService> service;
  };

  struct Server {
    std::string name;
    DriveId drive_id{};
    Records records;  // While it is stopped.
    bool is_draining = false;
    std::unique_ptr<ServerProcess> process;
  };

  // The first three servers are the group's members. Further servers than `rack_count` share the
  // racks of the first.
  RootCluster(std::uint64_t seed, std::size_t server_count, std::size_t rack_count = SIZE_MAX)
      : simulator(seed), rack_count_(rack_count) {
    for (std::size_t index = 0; index < server_count; ++index) {
      servers.push_back({.name = fmt::format("storage{}", index)});
      replace_drive(index);
      start_server(index);
    }
    table.group = create_root_group(kRootGroupId, {DriveId{1}, DriveId{2}, DriveId{3}},
                                    [this](DriveId drive_id) { return observe_drive(drive_id); });
    planner_task_ = plan_periodically();
  }

  void start_server(std::size_t index) {
    Server& server = servers[index];
    server.process =
        std::make_unique<ServerProcess>(*this, server.name, server.drive_id, server.records);
  }
  void stop_server(std::size_t index) {
    servers[index].records = get_records(index);
    servers[index].process.reset();
  }
  void restart_server(std::size_t index, Records records) {
    stop_server(index);
    servers[index].records = std::move(records);
    start_server(index);
  }
  // Requires a stopped server.
  void replace_drive(std::size_t index) {
    Server& server = servers[index];
    server.drive_id = DriveId{table.drives.size() + 1};
    server.records.clear();
    proto::Drive& drive = table.drives[server.drive_id];
    drive.set_node_name(server.name);
    drive.set_address(server.name);
    drive.set_rack(fmt::format("rack{}", index % rack_count_));
  }
  const Records& get_records(std::size_t index) const {
    return servers[index].process ? servers[index].process->drive.records : servers[index].records;
  }
  bool is_healthy() {
    return is_root_group_healthy(table.group,
                                 [this](DriveId drive_id) { return observe_drive(drive_id); });
  }
  bool wait_until_healthy() {
    return simulator.run_until([this] { return is_healthy(); }, seconds(60));
  }

  Simulator simulator;
  SimulatedFabric fabric{simulator};
  RootTable table;
  std::vector<Server> servers;
  Duration replacement_delay = seconds(15);

 private:
  RootMemberObservation observe_drive(DriveId drive_id) {
    RootMemberObservation observation{.rack = table.drives.at(drive_id).rack()};
    const auto server = std::ranges::find(servers, drive_id, &Server::drive_id);
    if (server != servers.end() && server->process && !server->process->loop.is_paused() &&
        fabric.is_reachable(server->name, "manager")) {
      proto::DriveStatus status;
      status.set_id(to_integer(drive_id));
      server->process->service->describe_drive(status);
      observation.session_id = server->process->drive.session_id;
      for (const proto::GroupStatus& group : status.groups()) {
        observation.group_version = group.version();
        observation.is_caught_up = group.is_caught_up();
        observation.is_merging = group.is_merging();
      }
      answer_times_[drive_id] = simulator.get_elapsed_time();
    }
    const Duration silence = simulator.get_elapsed_time() - answer_times_[drive_id];
    observation.is_suspended = silence > milliseconds(400);
    observation.needs_replacement =
        silence > replacement_delay || (server != servers.end() && server->is_draining);
    return observation;
  }

  std::optional<DriveId> choose_drive(const std::vector<DriveId>& kept_drive_ids) {
    for (const Server& server : servers) {
      const bool is_member = std::ranges::count(table.group.members(), to_integer(server.drive_id),
                                                &proto::GroupMember::drive_id) != 0;
      const bool shares_rack = std::ranges::any_of(kept_drive_ids, [&](DriveId drive_id) {
        return table.drives.at(drive_id).rack() == table.drives.at(server.drive_id).rack();
      });
      if (!is_member && !shares_rack && !server.is_draining &&
          observe_drive(server.drive_id).session_id != 0) {
        return server.drive_id;
      }
    }
    return std::nullopt;
  }

  Future<> plan_periodically() {
    const auto observe = [this](DriveId drive_id) { return observe_drive(drive_id); };
    const auto choose = [this](const std::vector<DriveId>& kept) { return choose_drive(kept); };
    while (true) {
      const std::optional<proto::StripeGroup> next =
          table.is_manager_running ? plan_root_group(table.group, {observe, choose}) : std::nullopt;
      // The observations are outdated by the time that the plan is stored.
      co_await manager_loop_.sleep_for(milliseconds(1 + (manager_loop_.generate_random() % 100)));
      table.group = next.value_or(table.group);
    }
  }

  std::size_t rack_count_;
  SimulatedEventLoop manager_loop_{simulator, "manager"};
  std::map<DriveId, Duration> answer_times_;
  Future<> planner_task_;
};

}  // namespace twinblk::stripe::testing
