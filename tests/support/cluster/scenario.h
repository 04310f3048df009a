#pragma once

#include <spdlog/fwd.h>

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "support/cluster/simulated_cluster.h"
#include "support/cluster/volume_workload.h"

namespace twinblk {

// While it exists, spdlog prefixes each line with the virtual time and the node name.
class SimulationLogScope {
 public:
  explicit SimulationLogScope(const Simulator& simulator);
  SimulationLogScope(const SimulationLogScope&) = delete;
  SimulationLogScope& operator=(const SimulationLogScope&) = delete;
  ~SimulationLogScope();

 private:
  std::shared_ptr<spdlog::logger> previous_logger_;
};

struct ScenarioOptions {
  ClusterOptions cluster;
  std::vector<WorkloadOptions> volumes{WorkloadOptions{}};
};

// A cluster with volumes under load. Its methods run the simulator.
class Scenario {
 public:
  // The limit for each step that must succeed once faults have stopped.
  static constexpr Duration kProgressTimeout = std::chrono::seconds(60);

  Scenario(std::uint64_t seed, const ScenarioOptions& options);

  Simulator& get_simulator() { return simulator_; }
  SimulatedCluster& get_cluster() { return cluster_; }
  const std::vector<std::unique_ptr<VolumeWorkload>>& get_volumes() { return volumes_; }

  // `volume` exists in the cluster, and is detached.
  VolumeWorkload& add_volume(std::unique_ptr<VolumeWorkload> volume) {
    return *volumes_.emplace_back(std::move(volume));
  }

  // Waits for health "ok", creates the volumes and attaches volume i to host i, round-robin.
  Status start_volumes();

  // Runs until `operation` completes or a violation is recorded. An error begins with `step_name`.
  Status run_step(std::string_view step_name, Future<Status> operation);
  Status run_until(std::string_view step_name, absl::FunctionRef<bool()> predicate);
  // Runs until a read and a write have succeeded, and then until no request is pending.
  Status wait_for_requests(VolumeWorkload& volume);

  // Requires that I/O completes, health becomes "ok" and all data reads back, again after a destage
  // and an attach to another host. Call it when all faults have ended.
  Status verify_recovery();
  // Detaches each volume, and requires that its holder releases it with
  // every needed unit intact, and that the servers then delete every other one.
  Status check_volumes();
  // Deletes every volume and image, and requires that the drives then store no unit.
  Status verify_deletion();
  // Tries the same reads and attachments, but requires no success.
  void read_surviving_data();
  // Returns a recorded violation, or else one in a volume's history.
  Status check_histories();

 private:
  void replace_unusable_devices();
  void replace_failed_drives();
  Status attach_elsewhere(VolumeWorkload& volume);
  Future<Status> wait_for_clean_check(VolumeWorkload& volume);
  Future<Status> delete_all_volumes();
  Status read_whole_volume(VolumeWorkload& volume);

  Simulator simulator_;
  SimulationLogScope log_scope_;
  // The cluster's guests refer to these, so they are destroyed after it.
  std::vector<std::unique_ptr<VolumeWorkload>> volumes_;
  SimulatedCluster cluster_;
};

}  // namespace twinblk
