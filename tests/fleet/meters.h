#pragma once

#include <map>
#include <string>
#include <vector>

#include "fleet/fleet.h"

namespace twinblk {

// Measures the managers and etcd from its construction on.
class ControlPlaneMeter {
 public:
  explicit ControlPlaneMeter(Fleet& fleet);

  // The busy share of the busiest manager and of etcd.
  double get_manager_utilization() const;
  double get_etcd_utilization() const;
  std::uint64_t get_written_key_count() const;
  void record_figures() const;

 private:
  Fleet& fleet_;
  Duration start_time_;
  MetadataCounters start_counters_;
  std::map<const SimulatedProcess*, Duration> start_cpu_times_;
};

// Runs some volumes at their paid rate, and measures what they receive.
class RateObserver {
 public:
  // Starts the load and runs the simulator for a second.
  RateObserver(Fleet& fleet, Fleet::Volumes volumes);
  RateObserver(const RateObserver&) = delete;
  RateObserver& operator=(const RateObserver&) = delete;
  ~RateObserver();

  // Measures the undisturbed latency for a second, and then starts the one-second windows.
  void start_measurement();
  // Waits for the end of the current window, and requires 90% of the paid rate in each one.
  void require_paid_rates();
  // The write p99 of the worst 100 ms, relative to the undisturbed one.
  double get_latency_ratio() const { return worst_p99_s_ / undisturbed_p99_s_; }
  double get_max_write_latency_s() const { return max_latency_s_; }

 private:
  Future<> observe_windows();

  Fleet& fleet_;
  Fleet::Volumes volumes_;
  std::vector<Duration> latencies_;
  double undisturbed_p99_s_ = 0;
  double worst_p99_s_ = 0;
  double max_latency_s_ = 0;
  std::uint64_t min_window_request_count_ = UINT64_MAX;
  Condition window_ended_;
  Future<> task_;
};

Fleet::Volumes select_evenly(const Fleet::Volumes& candidates, std::size_t max_count);

// The resident memory of this process.
std::uint64_t read_resident_bytes();

}  // namespace twinblk
