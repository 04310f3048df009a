#pragma once

#include <gmock/gmock.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/probe.h"
#include "support/cluster/scripted_fixture.h"
#include "support/cluster/volume_records.h"

namespace twinblk {

// A cluster whose volumes are known by name. Every block is filled with one byte value.
class CloneFixture : public testing::Test {
 protected:
  static constexpr Duration kTimeout = Scenario::kProgressTimeout;

  // Creates "source" on host0, whose `data_range` has the value 1.
  void start_cluster(BlockRange data_range = {0, 256}, std::uint64_t size_bytes = 16 * kMiB) {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
    cluster.emplace(simulator, options,
                    [this](const std::string& /*host*/, const std::string& volume_name,
                           EventLoop& loop, BlockVolume& volume) {
                      return std::make_unique<ScriptedGuest>(loop, volume, guests[volume_name]);
                    });
    require_success(simulator.run_until_ready(cluster->wait_for_health("ok", kTimeout)));
    auto request = make_request<admin::v1::CreateVolumeRequest>("source");
    request.set_size_bytes(size_bytes);
    request.set_paid_iops(1000);
    require_success(run_command(&Manager::create_volume, request).get_status());
    attach_volume("source", "host0");
    write_blocks("source", data_range, 1);
  }

  static void require_success(const Status& status) { CHECK(status.is_ok(), "{}", status); }

  template <typename Request>
  static Request make_request(const std::string& name) {
    Request request;
    request.set_name(name);
    return request;
  }

  template <typename Request, typename Response>
  Result<Response> run_command(SimulatedCluster::AdminMethod<Request, Response> method,
                               const Request& request) {
    return simulator.run_until_ready(cluster->call_manager(method, request, kTimeout));
  }

  // Runs a command whose request has only a name, and that must succeed.
  template <typename Request, typename Response>
  Response apply_command(SimulatedCluster::AdminMethod<Request, Response> method,
                         const std::string& name) {
    const Result<Response> response = run_command(method, make_request<Request>(name));
    require_success(response.get_status());
    return *response;
  }

  // Kills and restarts every manager `delay` after the start of the command. Returns false if the
  // command had ended by then.
  template <typename Request, typename Response>
  bool interrupt_command(SimulatedCluster::AdminMethod<Request, Response> method,
                         const Request& request, Duration delay) {
    const Future<Result<Response>> call = cluster->call_manager(method, request, kTimeout);
    simulator.run_for(delay);
    const bool is_interrupted = !call.is_ready();
    restart_managers();
    return is_interrupted;
  }

  void kill_managers() {
    for (SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
      cluster->crash_node(*manager, CrashMode::kProcessKill);
    }
  }

  void restart_managers() {
    kill_managers();
    for (SimulatedNode* manager : cluster->list_nodes(NodeType::kManager)) {
      cluster->start_node(*manager);
    }
    simulator.run_for(1s);
  }

  // `parent` is an image, or VOLUME@SNAPSHOT.
  static admin::v1::CreateVolumeRequest make_clone_request(const std::string& name,
                                                           const std::string& parent) {
    auto request = make_request<admin::v1::CreateVolumeRequest>(name);
    request.set_paid_iops(1000);
    *(parent.find('@') == std::string::npos ? request.mutable_image()
                                            : request.mutable_snapshot()) = parent;
    return request;
  }

  static admin::v1::CreateImageRequest make_image_request(const std::string& name,
                                                          const std::string& volume_name) {
    auto request = make_request<admin::v1::CreateImageRequest>(name);
    request.set_volume_name(volume_name);
    return request;
  }

  void create_image(const std::string& name, const std::string& volume_name = "source") {
    require_success(
        run_command(&Manager::create_image, make_image_request(name, volume_name)).get_status());
  }

  void create_snapshot(const std::string& name) {
    admin::v1::CreateSnapshotsRequest request;
    request.add_names(name);
    require_success(run_command(&Manager::create_snapshots, request).get_status());
  }

  void attach_new_clone(const std::string& name, const std::string& parent,
                        const std::string& host = "host1") {
    require_success(
        run_command(&Manager::create_volume, make_clone_request(name, parent)).get_status());
    attach_volume(name, host);
  }

  Status try_attach_volume(const std::string& name, const std::string& host) {
    auto request = make_request<admin::v1::AttachVolumeRequest>(name);
    request.set_host(host);
    request.set_force(true);
    return run_command(&Manager::attach_volume, request).get_status();
  }

  void attach_volume(const std::string& name, const std::string& host) {
    require_success(try_attach_volume(name, host));
  }

  void delete_volume(const std::string& name) {
    if (guests[name] != nullptr) {
      apply_command(&Manager::detach_volume, name);
    }
    apply_command(&Manager::delete_volume, name);
  }

  void write_blocks(const std::string& name, BlockRange range, int value) {
    ScriptedGuest& guest = *guests.at(name);
    require_success(simulator.run_until_ready(value == 0 ? guest.discard_blocks(range)
                                                         : guest.write_blocks(range, value)));
  }

  // Returns the value of all the blocks, or -1 after adding a test failure.
  int read_blocks(const std::string& name, BlockRange range) {
    Future<Result<int>> read = guests.at(name)->read_blocks(range);
    simulator.run_until([&read] { return read.is_ready(); }, kTimeout);
    const Result<int> value =
        read.is_ready() ? read.get_value() : Status(ErrorCode::kTimeout, "the read has no result");
    EXPECT_TRUE(value.is_ok()) << name << ": " << value.get_status().get_message();
    return value.is_ok() ? *value : -1;
  }

  // Removes power from both hosts of the volume's log, and returns them.
  std::vector<SimulatedNode*> lose_both_copies(const std::string& name) {
    const admin::v1::Volume volume = apply_command(&Manager::show_volume, name);
    std::vector<SimulatedNode*> hosts;
    for (const std::string& host : volume.open_fragment_hosts()) {
      cluster->crash_node(*hosts.emplace_back(&cluster->get_node(host)), CrashMode::kPowerLoss);
    }
    simulator.run_for(10s);
    return hosts;
  }

  std::string find_running_host() {
    const std::vector<SimulatedNode*> hosts = cluster->list_nodes(NodeType::kHost);
    return (*std::ranges::find_if(
                hosts,
                [](const SimulatedNode* host) { return SimulatedCluster::is_running(*host); }))
        ->name;
  }

  std::uint64_t sum_storage_field(std::uint64_t (admin::v1::Node::*get_field)() const) {
    const Result<admin::v1::ClusterStatus> status =
        simulator.run_until_ready(cluster->get_status());
    std::uint64_t sum = 0;
    for (const admin::v1::Node& node : status->nodes()) {
      sum += node.role() == "storage" ? (node.*get_field)() : 0;
    }
    return sum;
  }

  std::uint64_t get_allocated_bytes() {
    return sum_storage_field(&admin::v1::Node::allocated_bytes);
  }

  // Call it once every volume and image is deleted.
  void expect_nothing_leaked() {
    const auto list_keys = [this] {
      std::vector<std::string> keys;
      for (const char* prefix :
           {"volumes/", "images/", "released_images/", "pending_tombstones/"}) {
        for (const KeyValue& entry : cluster->get_metadata_server().read_prefix(prefix).entries) {
          keys.push_back(entry.key);
        }
      }
      return keys;
    };
    for (int seconds = 0; seconds < 180 && (!list_keys().empty() || get_allocated_bytes() > 0);
         ++seconds) {
      simulator.run_for(1s);
    }
    EXPECT_THAT(list_keys(), testing::IsEmpty());
    EXPECT_EQ(get_allocated_bytes(), 0);
  }

  ClusterOptions options{.destage_delay = 60s,
                         .key_source = std::make_shared<SimulatedKeySource>()};
  Simulator simulator{get_test_seed()};
  SimulationLogScope log_scope{simulator};
  std::map<std::string, ScriptedGuest*> guests;  // By volume; null without an export.
  std::optional<SimulatedCluster> cluster;
};

}  // namespace twinblk
