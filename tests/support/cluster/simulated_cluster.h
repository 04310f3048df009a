#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "host/frontend/block_volume.h"
#include "manager/manager.h"
#include "support/cluster/request_filter.h"
#include "support/cluster/simulated_key_source.h"
#include "support/cluster/simulated_sockets.h"
#include "support/simulator/simulated_device.h"
#include "support/simulator/simulated_metadata_store.h"
#include "support/simulator/simulated_network.h"
#include "support/simulator/simulator.h"

namespace twinblk {

struct HostOptions;
struct ShardOptions;

enum class NodeType : std::uint8_t { kHost, kStorage, kManager };

struct StripeClusterOptions {
  std::uint32_t drives_per_shard = 1;
  // The simulated guests write little, and checkpoints and collection must still be common.
  std::uint32_t stripe_data_page_count = 32;
  std::uint64_t map_memory_bytes = 4 * kMiB;
  std::uint64_t min_merged_block_count = 0;
};

struct ClusterOptions {
  std::size_t host_count = 4;
  std::size_t storage_count = 4;
  std::size_t manager_count = 2;
  std::size_t rack_count = 3;
  std::uint32_t max_shard_count = 1;                 // Each node has a random number up to this.
  std::optional<std::uint32_t> storage_shard_count;  // Replaces that number on storage nodes.
  std::uint64_t cache_size_bytes = 8 * kMiB;         // For each shard.
  std::uint64_t storage_size_bytes = 64 * kMiB;
  std::int64_t max_clock_drift_ppm = 0;
  Duration destage_delay = std::chrono::milliseconds(200);
  std::uint64_t recent_data_bytes = 64 * kKiB;
  Duration scrub_interval = std::chrono::seconds(20);
  SimulatedNetworkOptions network;
  std::size_t storage_rack_count = 0;  // If not zero, storage nodes have racks of their own.
  SimulatedDeviceOptions cache_device;
  SimulatedDeviceOptions storage_device;
  SimulatedMetadataOptions metadata;
  // All threads of a process share one CPU.
  std::optional<CpuModel> host_cpu;
  std::optional<CpuModel> storage_cpu;
  std::optional<CpuModel> manager_cpu;
  StripeClusterOptions stripes;
  // Receives each host's options before it starts.
  std::function<void(HostOptions&)> adjust_host_options;
  // With null, volumes are not encrypted.
  std::shared_ptr<SimulatedKeySource> key_source;
  // If false, the cluster version is that of the previous release until `upgrade finalize`.
  bool is_finalized = true;
};

struct NodeProcess;

// Zero for a device without the superblock of a drive.
std::uint64_t read_drive_id(const SimulatedDevice::Snapshot& contents);

// A machine: its devices persist while its process stops and starts.
struct SimulatedNode {
  NodeType type;
  std::string name;
  std::string rack;
  std::vector<std::unique_ptr<SimulatedDevice>> devices;  // One for each shard or drive.
  bool is_decommissioned = false;                         // It never starts again.
  // While set, a failed start is followed by a device replacement and is no violation.
  bool has_corrupt_device = false;
  std::map<SimulatedDevice*, std::set<std::uint64_t>> damaged_blocks;  // Since the last wipe.
  std::vector<std::string> journals;                 // The metadata journal of each shard.
  std::map<std::uint32_t, std::string> usage_files;  // By shard index.
  std::shared_ptr<NodeProcess> process;              // Null while stopped.
  // In its certificate and configuration. Only a duplicate's differs from `name`.
  std::string configured_name = name;
  std::string machine_id = name;  // A clone of the system disk has that of its original.
  std::uint64_t boot_count = 0;
  // Another process has its name. Like one that has exited, it does nothing until start_node().
  bool is_rejected = false;
  // While set, each shard starts with these in place of its own. Change them only while stopped.
  std::optional<SimulatedDevice::Snapshot> foreign_device;
  std::optional<std::string> foreign_journal;
  std::uint64_t label_cluster_id = 0;            // If not zero, the labels of its devices name it.
  std::shared_ptr<RevocationStore> revocations;  // If set, a manager keeps them across its starts.
  std::size_t added_drive_count = 0;             // These change no shard count.
  // These count only without ClusterOptions::is_finalized. A host or storage node starts the
  // installed program. An earlier one differs only in its version, and is rejected by a later
  // label.
  Release installed_release = kCurrentRelease;
  Release label_release = kPreviousRelease;
};

// Runs the production hosts, storage nodes and managers on a Simulator. Nodes are named host0,
// storage0, manager0 and so on. The methods that inject faults may be called in any state, from
// any code that does not belong to the affected node.
class SimulatedCluster {
 public:
  // Connects a guest, which runs on `loop`, to a volume that `host` has begun to export.
  using ExportHandler =
      std::function<std::unique_ptr<Export>(const std::string& host, const std::string& volume_name,
                                            EventLoop& loop, BlockVolume& volume)>;
  template <typename Request, typename Response>
  using AdminMethod = Future<Result<Response>> (Manager::*)(Request, Duration);

  SimulatedCluster(Simulator& simulator, ClusterOptions options, ExportHandler export_handler);
  SimulatedCluster(const SimulatedCluster&) = delete;
  SimulatedCluster& operator=(const SimulatedCluster&) = delete;

  const ClusterOptions& get_options() const { return options_; }
  Simulator& get_simulator() { return simulator_; }
  // The loop of the operator, which no fault affects.
  SimulatedEventLoop& get_operator_loop() { return operator_loop_; }
  SimulatedFabric& get_fabric() { return fabric_; }
  SimulatedSockets& get_sockets() { return sockets_; }
  const std::vector<Endpoint>& get_manager_endpoints() const { return manager_endpoints_; }
  SimulatedMetadataServer& get_metadata_server() { return metadata_server_; }

  SimulatedNode& get_node(const std::string& name);
  // False if it is stopped, paused or rejected, or has the state of another cluster.
  static bool is_running(const SimulatedNode& node);
  // True while the managers list another machine under its name.
  bool is_displaced(const SimulatedNode& node);
  // These require that the node is running.
  Manager& get_manager(const SimulatedNode& node) const;
  SimulatedProcess& get_process(const SimulatedNode& node) const;
  ClusterVersion& get_cluster_version(const SimulatedNode& node) const;
  // The cluster version in etcd.
  Release read_cluster_release();
  // Of the units on the drives of all running storage nodes.
  std::uint64_t count_stored_bytes() const;
  // These omit decommissioned nodes.
  std::vector<SimulatedNode*> list_nodes();
  std::vector<SimulatedNode*> list_nodes(NodeType type);

  // Creates and starts a node.
  SimulatedNode& add_node(NodeType type, std::string rack);
  // Creates a stopped machine with the configuration of `original`, another address and empty
  // devices. list_nodes() omits it.
  SimulatedNode& add_duplicate(const SimulatedNode& original);
  const std::vector<std::unique_ptr<SimulatedNode>>& get_duplicates() const { return duplicates_; }
  // Exchanges the contents of the devices of two stopped machines.
  static void swap_devices(SimulatedNode& first, SimulatedNode& second);
  // Gives a stopped storage node another, empty drive.
  SimulatedDevice& add_drive(SimulatedNode& node);
  // Restores power and starts the process, unless it runs.
  void start_node(SimulatedNode& node);
  // Any mode but kProcessKill also removes power, which makes the node silent.
  void crash_node(SimulatedNode& node, CrashMode mode);
  // A planned stop of a host, which saves its read cache. Completes when that process has ended.
  // An announced one keeps serving for a moment first, as the daemon does.
  Future<> stop_host(SimulatedNode& node, bool is_announced = false);
  void set_paused(SimulatedNode& node, bool is_paused);
  // Applies to the current process of a manager.
  void set_metadata_reachable(SimulatedNode& node, bool is_reachable);
  // While it is false, the host's reads and writes of units wait. It still reaches the roots, so it
  // can take a lease but not destage.
  void set_units_reachable(const SimulatedNode& host, bool is_reachable);
  // Removes power and empties the devices.
  void wipe_node(SimulatedNode& node);

  // Calls a random responsive manager. Like a gRPC call, it fails if that manager stops.
  template <typename Request, typename Response>
  Future<Result<Response>> call_manager(AdminMethod<Request, Response> method, Request request,
                                        Duration timeout) {
    const auto operation = std::make_shared<Future<Result<Response>>>();
    Future<> manager_stopped;
    if (Manager* manager = choose_manager(operation, manager_stopped)) {
      *operation = (manager->*method)(std::move(request), timeout);
    }
    Future<> timer = operator_loop_.sleep_for(timeout + std::chrono::milliseconds(100));
    co_await wait_for_any(*operation, manager_stopped, timer);
    if (operation->is_ready()) {
      co_return operation->take_value();
    }
    co_return make_error(ErrorCode::kUnavailable, "no manager answered");
  }

  // Repeats a call that fails with kUnavailable or kTimeout until `timeout` has elapsed.
  template <typename Request, typename Response>
  Future<Result<Response>> call_manager_with_retries(AdminMethod<Request, Response> method,
                                                     Request request, Duration timeout) {
    const TimePoint deadline = operator_loop_.get_time() + timeout;
    while (true) {
      Result<Response> result = co_await call_manager(
          method, request,
          std::min<Duration>(deadline - operator_loop_.get_time(), kMaxCallDuration));
      const ErrorCode code = result.get_status().get_code();
      if ((code != ErrorCode::kUnavailable && code != ErrorCode::kTimeout) ||
          operator_loop_.get_time() + kRetryDelay >= deadline) {
        co_return result;
      }
      co_await operator_loop_.sleep_for(kRetryDelay);
    }
  }

  // Drains and removes a node, and then switches it off permanently.
  Future<Status> decommission_node(SimulatedNode& node, Duration timeout);
  Future<Result<admin::v1::ClusterStatus>> get_status();
  // After `timeout`, the error lists the reported problems.
  Future<Status> wait_for_health(std::string expected_health, Duration timeout);

  // Decides which kRefused and kCorruption a guest may receive. Without a filter it may receive
  // none.
  void set_error_filter(std::function<bool(const Status&)> filter) {
    error_filter_ = std::move(filter);
  }
  void permit_data_errors() {
    set_error_filter([](const Status&) { return true; });
  }
  bool is_error_permitted(const Status& error) const {
    return error_filter_ && error_filter_(error);
  }

  // Keeps the first error.
  void record_violation(Status violation);
  const Status& get_violation() const { return violation_; }

 private:
  static constexpr Duration kMaxCallDuration = std::chrono::seconds(15);
  static constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

  // Returns null if none is responsive. `stopped` completes when the call can get no answer, and
  // `operation` is cancelled before the manager is destroyed.
  template <typename T>
  Manager* choose_manager(const std::shared_ptr<Future<T>>& operation, Future<>& stopped) {
    return choose_manager(
        [reference = std::weak_ptr(operation)] {
          if (const auto pending_operation = reference.lock()) {
            *pending_operation = Future<T>();
          }
        },
        stopped);
  }
  Manager* choose_manager(std::function<void()> cancel_operation, Future<>& stopped);
  void create_devices(SimulatedNode& node);
  Future<> run_process(SimulatedNode& node);
  std::uint32_t count_devices_per_shard(NodeType type) const;
  Future<Status> start_shards(SimulatedNode& node);
  Future<Status> start_host_shard(SimulatedNode& node, ShardOptions shard);
  Future<Status> start_storage_shard(SimulatedNode& node, ShardOptions shard);

  Simulator& simulator_;
  ClusterOptions options_;
  ExportHandler export_handler_;
  SimulatedEventLoop operator_loop_;
  SimulatedFabric fabric_;
  SimulatedSockets sockets_;
  std::map<std::string, RequestFilter> backend_filters_;      // By host.
  std::map<std::uint64_t, std::uint64_t> drive_cluster_ids_;  // The labels, by drive id.
  SimulatedMetadataServer metadata_server_;
  std::vector<Endpoint> manager_endpoints_;
  Status violation_;
  std::function<bool(const Status&)> error_filter_;
  std::array<std::vector<SimulatedNode*>, 3> nodes_by_type_;
  std::vector<std::unique_ptr<SimulatedNode>> nodes_;
  std::vector<std::unique_ptr<SimulatedNode>> duplicates_;
};

}  // namespace twinblk
