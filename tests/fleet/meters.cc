#include "fleet/meters.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace twinblk {

using namespace std::chrono_literals;

ControlPlaneMeter::ControlPlaneMeter(Fleet& fleet)
    : fleet_(fleet),
      start_time_(fleet.get_time()),
      start_counters_(fleet.get_cluster().get_metadata_server().get_counters()) {
  for (const SimulatedNode* manager : fleet.get_cluster().list_nodes(NodeType::kManager)) {
    if (manager->process) {
      const SimulatedProcess& process = fleet.get_cluster().get_process(*manager);
      start_cpu_times_[&process] = process.get_cpu_time();
    }
  }
}

double ControlPlaneMeter::get_manager_utilization() const {
  Duration max_cpu_time{};
  for (const auto& [process, start_cpu_time] : start_cpu_times_) {
    max_cpu_time = std::max(max_cpu_time, process->get_cpu_time() - start_cpu_time);
  }
  return to_seconds(max_cpu_time) / to_seconds(fleet_.get_time() - start_time_);
}

double ControlPlaneMeter::get_etcd_utilization() const {
  const MetadataCounters& counters = fleet_.get_cluster().get_metadata_server().get_counters();
  return to_seconds(counters.service_time - start_counters_.service_time) /
         to_seconds(fleet_.get_time() - start_time_);
}

std::uint64_t ControlPlaneMeter::get_written_key_count() const {
  return fleet_.get_cluster().get_metadata_server().get_counters().written_key_count -
         start_counters_.written_key_count;
}

void ControlPlaneMeter::record_figures() const {
  const MetadataCounters& counters = fleet_.get_cluster().get_metadata_server().get_counters();
  for (const auto& [name, counter] : {std::pair("etcd_read_count", &MetadataCounters::read_count),
                                      {"etcd_commit_count", &MetadataCounters::commit_count},
                                      {"etcd_key_count", &MetadataCounters::written_key_count},
                                      {"etcd_written_bytes", &MetadataCounters::written_bytes}}) {
    fleet_.record_figure(name, static_cast<double>(counters.*counter - start_counters_.*counter));
  }
  fleet_.record_figure("metered_s", to_seconds(fleet_.get_time() - start_time_));
  fleet_.record_figure("etcd_busy", get_etcd_utilization());
  fleet_.record_figure("manager_busy", get_manager_utilization());
}

RateObserver::RateObserver(Fleet& fleet, Fleet::Volumes volumes)
    : fleet_(fleet), volumes_(std::move(volumes)) {
  for (FleetVolume* volume : volumes_) {
    volume->set_load(static_cast<double>(fleet.get_options().paid_iops));
    volume->write_latencies = &latencies_;
  }
  fleet.get_simulator().run_for(1s);
}

void RateObserver::start_measurement() {
  latencies_.clear();
  fleet_.get_simulator().run_for(1s);
  undisturbed_p99_s_ = get_quantile(std::exchange(latencies_, {}), 0.99);
  task_ = observe_windows();
}

RateObserver::~RateObserver() {
  for (FleetVolume* volume : volumes_) {
    volume->set_load(fleet_.get_options().background_iops);
    volume->write_latencies = nullptr;
  }
}

Future<> RateObserver::observe_windows() {
  while (true) {
    for (FleetVolume* volume : volumes_) {
      volume->completed_count = 0;
    }
    for (int part = 0; part < 10; ++part) {
      co_await fleet_.get_cluster().get_operator_loop().sleep_for(100ms);
      max_latency_s_ = std::max(max_latency_s_, get_quantile(latencies_, 1));
      worst_p99_s_ = std::max(worst_p99_s_, get_quantile(std::exchange(latencies_, {}), 0.99));
    }
    for (const FleetVolume* volume : volumes_) {
      min_window_request_count_ = std::min(min_window_request_count_, volume->completed_count);
    }
    window_ended_.notify_all();
  }
}

void RateObserver::require_paid_rates() {
  fleet_.wait_for_result(window_ended_.wait());
  fleet_.record_figure("observed_volume_count", static_cast<double>(volumes_.size()));
  fleet_.record_figure("undisturbed_write_p99_s", undisturbed_p99_s_);
  fleet_.record_figure("worst_window_write_p99_s", worst_p99_s_);
  fleet_.require_at_least("worst_window_paid_share",
                          static_cast<double>(min_window_request_count_) /
                              static_cast<double>(fleet_.get_options().paid_iops),
                          0.9);
}

Fleet::Volumes select_evenly(const Fleet::Volumes& candidates, std::size_t max_count) {
  const std::size_t count = std::min(max_count, candidates.size());
  Fleet::Volumes volumes;
  for (std::size_t index = 0; index < count; ++index) {
    volumes.push_back(candidates[index * candidates.size() / count]);
  }
  return volumes;
}

std::uint64_t read_resident_bytes() {
  std::uint64_t total_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  return resident_page_count * static_cast<std::uint64_t>(::sysconf(_SC_PAGESIZE));
}

}  // namespace twinblk
