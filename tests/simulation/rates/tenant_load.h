#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <set>
#include <vector>

#include "simulation/backend/servers/stripe_cluster.h"

namespace twinblk::stripe::testing {

struct TenantOptions {
  std::uint64_t paid_iops = 500;
  std::uint64_t weight = 0;  // Zero selects paid_iops.
  std::size_t host_index = 0;
  std::size_t read_depth = 0;
  bool is_writing = false;
  bool is_destage_urgent = false;
};

// A volume that always has scattered 4 KiB read misses, or stripes of 16 KiB writes, outstanding.
class Tenant {
 public:
  Tenant(TestClient& host, VolumeId volume_id, TenantOptions options)
      : host_(host), volume_id_(volume_id), options_(options) {}

  // Opens the store and writes the stripes that it will read.
  Future<> prepare_volume(std::uint64_t stripe_count);
  void start_load();
  void stop_load() { is_stopped_ = true; }
  void set_rate(std::uint64_t paid_iops, std::uint64_t weight);

  const TenantOptions& get_options() const { return options_; }
  // Times are those of Simulator::get_elapsed_time().
  double get_iops(Duration start_time, Duration end_time) const;
  // The lowest rate in a sliding one-second window, divided by the paid rate.
  double get_worst_window(Duration start_time, Duration end_time) const;
  std::uint64_t get_write_count() const { return write_count_; }

 private:
  Duration get_time() const { return host_.loop.get_simulator().get_elapsed_time(); }
  void record_ios(std::uint64_t count, Duration start_time);
  Future<StripePointer> write_stripe(std::uint64_t page_count);
  Future<> read_continuously();
  Future<> write_continuously();

  TestClient& host_;
  VolumeId volume_id_;
  TenantOptions options_;
  RandomStream random_ = host_.loop.get_simulator().create_random_stream({"tenant"});
  bool is_stopped_ = false;
  std::vector<double> io_counts_;  // For each step of virtual time.
  std::uint64_t write_count_ = 0;
  std::uint64_t stripe_count_ = 0;
  std::vector<StripePointer> read_stripes_;
  std::unique_ptr<PacedStripeStore> store_;
  TaskSet tasks_;
};

// In device operations a second.
struct DeviceRates {
  double read_iops = 0;
  double write_iops = 0;

  double get_total() const { return read_iops + write_iops; }
  // In blocks of 4 KiB.
  double get_link_total() const { return read_iops + 4 * write_iops; }
  double get_larger() const { return std::max(read_iops, write_iops); }
};

// Tenants on storage nodes of a limited speed.
class TenantLoad {
 public:
  static constexpr std::size_t kNodeCount = 6;

  explicit TenantLoad(const std::vector<TenantOptions>& tenants);

  StripeCluster& get_cluster() { return cluster_; }
  std::deque<Tenant>& get_tenants() { return tenants_; }
  TestClient& get_host(std::size_t index) { return *hosts_[index]; }
  SimulatedDevice& get_device(std::size_t index) {
    return *cluster_.get_servers()[index].devices[0];
  }
  void set_node_iops(std::size_t index, double iops);
  void set_total_iops(double iops);
  // Each device then allows its share for reads, and as much for writes, in periods of 100 ms.
  void set_total_quota(double iops);
  // Limits the traffic of a host or storage node to about this many 4 KiB blocks a second.
  void set_link_iops(const std::string& node_name, double iops);
  DeviceRates sum_reservations() const;
  // The nodes of the drives that were suspended during any measure_for().
  const std::set<std::string>& get_suspended_nodes() const { return suspended_nodes_; }

  // Runs the simulation, and makes that time the measured interval.
  void measure_for(Duration duration);
  double get_iops(std::size_t index) const;
  double get_worst_window() const;  // Over all tenants.
  // Of the kind of resource that was busiest: devices, read quotas, write quotas or links.
  double get_utilization() const { return utilization_; }

 private:
  void run_for(Duration duration);
  // For each kind of resource, the mean time for which it has been in use.
  std::array<double, 4> get_busy_seconds();

  StripeCluster cluster_;
  std::vector<std::unique_ptr<TestClient>> hosts_;
  std::deque<Tenant> tenants_;
  Duration start_time_{};
  Duration end_time_{};
  double utilization_ = 0;
  std::set<std::string> suspended_nodes_;
};

}  // namespace twinblk::stripe::testing
