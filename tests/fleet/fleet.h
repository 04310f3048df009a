#pragma once

#include <deque>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "fleet/fleet_volume.h"
#include "support/cluster/scenario.h"

namespace twinblk {

// The defaults are the full fleet. docs/reference/scaling.md explains the modelled rates.
struct FleetOptions {
  std::uint64_t seed = 1;
  std::size_t host_count = 2400;
  std::size_t rack_host_count = 40;
  std::size_t storage_count = 300;
  std::size_t rack_storage_count = 15;
  std::size_t drive_count = 1;  // Of each storage node.
  std::size_t manager_count = 3;
  std::size_t volume_count = 70'000;
  std::size_t burst_volume_count = 3000;  // Attached, migrated or booted at once.
  std::uint64_t cache_size_bytes = kGiB;
  std::uint64_t paid_iops = 100;
  std::uint64_t destage_delay_ms = 200;
  // Small stripes and few buffers. The meter of a link counts a large burst as re-mirroring.
  bool has_small_destage_bursts = false;
  double dirty_fraction = 0.2;
  double background_iops = 0.05;  // Of every volume but the observed ones.
  // These run at their paid rate, on the hosts that a scenario loads most.
  std::size_t observed_volume_count = 100;
  std::uint64_t rack_dirty_bytes = 2 * kGiB;    // What the failing rack owns or mirrors.
  std::uint64_t node_stored_bytes = 64 * kGiB;  // What fits on a storage node.
  std::uint64_t boot_bytes = kMiB;
  std::uint64_t link_bytes_per_second = 3'125'000'000;
  std::uint64_t cache_bytes_per_second = 3'000'000'000;
  std::uint64_t storage_iops = 100'000;  // Operations of up to 16 KiB.
  std::uint64_t rate_divisor =
      1;  // Divides these rates, and multiplies the latencies, while data moves.
  std::uint64_t round_trip_us = 0;     // Added to that of the network and of etcd.
  std::uint64_t manager_event_us = 5;  // CpuModel::event_time.
  bool is_cpu_measured = false;        // See CpuModel.
  // Spares minutes of real time by letting etcd and the managers serve the initial attaches at no
  // cost.
  bool is_setup_free = true;
  bool is_printing = false;
};

// A simulated cluster with many volumes, and the figures that its scenarios record. Its methods run
// the simulator.
class Fleet {
 public:
  using Volumes = std::vector<FleetVolume*>;
  using Action = std::function<Future<Status>(FleetVolume&)>;

  static constexpr Duration kTimeout = std::chrono::minutes(4);

  explicit Fleet(const FleetOptions& options);

  const FleetOptions& get_options() const { return options_; }
  Simulator& get_simulator() { return simulator_; }
  SimulatedCluster& get_cluster() { return cluster_; }
  Duration get_time() const { return simulator_.get_elapsed_time(); }
  const Volumes& get_volumes() const { return volumes_; }

  // Starts the nodes, and creates and attaches the volumes.
  void start_fleet();
  // Applies rate_divisor, or the full rates, which shorten a scenario's preparation.
  void set_rates_divided(bool is_divided);
  // Reads back everything that was written to `volumes`, and checks every history.
  void verify_histories(const Volumes& volumes);

  Volumes create_volumes(std::size_t count, const std::string& image = {});
  Future<Status> destage_volume(FleetVolume& volume);
  Future<Status> attach_volume(FleetVolume& volume, std::string host);
  // Records that the guests of other hosts than `volume.host` have lost their attachment.
  static void fence_other_guests(FleetVolume& volume);
  // A random running host outside `excluded_rack`.
  std::string choose_host(const std::string& excluded_rack = {});
  const std::string& get_rack(const std::string& host) const { return racks_by_host_.at(host); }
  admin::v1::ClusterStatus get_status();
  std::vector<admin::v1::Volume> list_volumes();
  // Returns the time that it took.
  Duration wait_until_healthy();

  // Completes with each action's time from its start. A failure is recorded.
  Future<std::vector<Duration>> start_actions(Volumes volumes, Action action,
                                              std::size_t max_concurrency = SIZE_MAX);
  std::vector<Duration> run_actions(Volumes volumes, Action action,
                                    std::size_t max_concurrency = SIZE_MAX);
  template <typename T>
  T wait_for_result(Future<T> future) {
    return simulator_.run_until_ready(future, 4 * kTimeout);
  }

  // Later figures have this prefix.
  void start_section(std::string name) { section_ = std::move(name); }
  void record_figure(const std::string& name, double value);
  void require_at_most(const std::string& name, double value, double limit);
  void require_at_least(const std::string& name, double value, double limit);
  void record_failure(const Status& status);
  const std::map<std::string, double>& get_figures() const { return figures_; }
  // The missed targets and the errors.
  const std::vector<std::string>& get_failures() const { return failures_; }

 private:
  Future<> run_action(FleetVolume& volume, const Action& action, Semaphore& concurrency,
                      std::vector<Duration>& durations);
  Future<Status> create_volume(FleetVolume& volume, std::string image);
  void set_manager_cpu(CpuModel model);
  // Includes the computation that the managers were charged for their last event.
  void wait_for_manager_cpu();

  FleetOptions options_;
  Simulator simulator_;
  SimulationLogScope log_scope_;
  std::map<std::string, FleetVolume> volumes_by_name_;
  Volumes volumes_;
  SimulatedCluster cluster_;
  std::vector<SimulatedNode*> hosts_;
  std::map<std::string, std::string> racks_by_host_;
  std::string section_ = "setup";
  std::map<std::string, double> figures_;
  std::vector<std::string> failures_;
};

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// In seconds; zero for an empty list.
double get_quantile(std::vector<Duration> durations, double fraction);

// Jobs for Fleet::run_actions().
Future<Status> write_one_block(FleetVolume& volume);
// The start of the volume, in sequential requests.
Future<Status> transfer_bytes(FleetVolume& volume, std::uint64_t size_bytes,
                              std::uint64_t request_bytes, bool is_write);

}  // namespace twinblk
