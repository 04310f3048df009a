#pragma once

#include <absl/functional/function_ref.h>

#include <initializer_list>
#include <string>
#include <vector>

#include "support/cluster/scenario.h"

namespace twinblk {

inline constexpr std::initializer_list<NodeType> kAllTypes{NodeType::kManager, NodeType::kStorage,
                                                           NodeType::kHost};

inline KeyValueList make_empty_etcd() { return {.revision = 1}; }

// Backs up, replaces and restores the metadata of a Scenario. Its methods run the simulator.
class RestoreOperator {
 public:
  explicit RestoreOperator(Scenario& scenario)
      : simulator(scenario.get_simulator()), cluster(scenario.get_cluster()), scenario_(scenario) {}

  template <typename Request, typename Response>
  Result<Response> call_manager(SimulatedCluster::AdminMethod<Request, Response> method,
                                const Request& request,
                                Duration timeout = Scenario::kProgressTimeout) {
    return simulator.run_until_ready(cluster.call_manager_with_retries(method, request, timeout));
  }

  void take_backups();
  Result<admin::v1::RestoreMetadataResponse> restore_backup(
      std::vector<std::string> lost_nodes = {});
  // One call, without a backup. It does not run the simulator.
  Future<Result<admin::v1::RestoreMetadataResponse>> start_restore(Duration timeout);

  Result<admin::v1::Volume> create_detached_volume(const std::string& name,
                                                   Duration timeout = Scenario::kProgressTimeout);
  Result<admin::v1::Volume> show_volume(const std::string& name);
  Status delete_volume(const std::string& name);
  Status change_attachment(std::size_t index, const std::string& host);
  Status change_paid_iops(std::size_t index, std::uint64_t paid_iops);
  Status create_image(const std::string& name, const std::string& volume_name, Duration timeout);

  void crash_nodes(NodeType type);
  void start_nodes(NodeType type);
  // The storage nodes' replicas miss what happens from now on.
  void freeze_replicas(bool is_frozen);
  // The stopped storage nodes run during `action`, which can thus open fragments. They
  // are stopped afterwards, and their state directories are rolled back to before it.
  void run_with_temporary_replicas(absl::FunctionRef<void()> action);
  // The drives of the stopped storage node then show no command, like those of an earlier release.
  void erase_drive_positions(SimulatedNode& node);
  // The nodes cannot connect to the managers, which can still connect to them.
  void close_manager_ports(bool is_closed);
  // etcd stops, the nodes of `crashed_types` lose power, and then everything returns.
  void replace_etcd(const KeyValueList& contents, std::initializer_list<NodeType> crashed_types);

  Status verify_data();

  Simulator& simulator;
  SimulatedCluster& cluster;
  std::string backup;
  KeyValueList etcd_snapshot;

 private:
  Scenario& scenario_;
};

// Replaces the etcd of a healthy cluster, runs commands on it and restores it, each in random ways.
// Fails if that undoes a confirmed command or refuses a volume that no host changed on a
// rolled-back etcd. It then reads, checks and deletes all data. The caller checks the histories.
Status inject_restore_faults(Scenario& scenario);

}  // namespace twinblk
