#include "fleet/fleet.h"

#include <algorithm>
#include <cstdio>

#include "host/host_shard.h"
#include "support/cluster/load_scenario.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kSetupConcurrency = 2000;
constexpr std::size_t kMaxFailureCount = 20;

Duration get_one_way_delay(const FleetOptions& fleet) { return 500ns * fleet.round_trip_us; }

ClusterOptions make_cluster_options(const FleetOptions& fleet) {
  StripeClusterOptions stripes =
      fleet.has_small_destage_bursts
          ? StripeClusterOptions{.stripe_data_page_count = 8, .map_memory_bytes = 0}
          : kProductionStripes;
  stripes.drives_per_shard = static_cast<std::uint32_t>(fleet.drive_count);
  return {.host_count = fleet.host_count,
          .storage_count = fleet.storage_count,
          .manager_count = fleet.manager_count,
          .rack_count = divide_rounding_up(fleet.host_count, fleet.rack_host_count),
          .cache_size_bytes = fleet.cache_size_bytes,
          .storage_size_bytes = fleet.node_stored_bytes / 8 * 9 / kMiB * kMiB,
          .max_clock_drift_ppm = 100,
          .destage_delay = 1ms * fleet.destage_delay_ms,
          .recent_data_bytes = 256 * kKiB,
          .scrub_interval = 7 * 24h,
          .network = {.rechunk_probability = 0},
          .storage_rack_count = divide_rounding_up(fleet.storage_count, fleet.rack_storage_count),
          .cache_device = {.is_zero_elided = true},
          .storage_device = {.is_zero_elided = true},
          .metadata = {.min_latency = 100us + get_one_way_delay(fleet),
                       .max_latency = 300us + get_one_way_delay(fleet),
                       .read_service_time = 50us,
                       .commit_service_time = 100us,
                       .key_service_time = 15us,
                       .kibibyte_service_time = 10us,
                       // A follower forwards it to the leader, which replicates it.
                       .commit_latency = 2ms + 4 * get_one_way_delay(fleet),
                       .client_cpu_time = 60us},
          .manager_cpu = CpuModel{.event_time = 1us * fleet.manager_event_us,
                                  .is_measured = fleet.is_cpu_measured},
          .stripes = stripes,
          .adjust_host_options = [fraction = fleet.dirty_fraction](HostOptions& host) {
            host.dirty_fraction = fraction;
          }};
}

}  // namespace

double get_quantile(std::vector<Duration> durations, double fraction) {
  if (durations.empty()) {
    return 0;
  }
  std::ranges::sort(durations);
  return to_seconds(
      durations[static_cast<std::size_t>(fraction * static_cast<double>(durations.size() - 1))]);
}

Future<Status> write_one_block(FleetVolume& volume) {
  return volume.run_job(&FleetGuest::write_random_block);
}

Future<Status> transfer_bytes(FleetVolume& volume, std::uint64_t size_bytes,
                              std::uint64_t request_bytes, bool is_write) {
  return volume.run_job([=](FleetGuest& guest) {
    return guest.transfer_range({0, size_bytes}, request_bytes, is_write);
  });
}

Fleet::Fleet(const FleetOptions& options)
    : options_(options),
      simulator_(options.seed),
      log_scope_(simulator_),
      cluster_(simulator_, make_cluster_options(options),
               [this](const std::string& host, const std::string& volume_name, EventLoop& loop,
                      BlockVolume& device) {
                 return std::make_unique<FleetGuest>(volumes_by_name_.at(volume_name), host, loop,
                                                     device);
               }),
      hosts_(cluster_.list_nodes(NodeType::kHost)) {
  for (const SimulatedNode* host : hosts_) {
    racks_by_host_[host->name] = host->rack;
  }
  set_rates_divided(false);
}

void Fleet::set_rates_divided(bool is_divided) {
  const std::uint64_t divisor = is_divided ? options_.rate_divisor : 1;
  SimulatedNetworkOptions& network = cluster_.get_fabric().get_options();
  network.link_bytes_per_second = options_.link_bytes_per_second / divisor;
  network.min_latency = 20us * divisor + get_one_way_delay(options_);
  network.max_latency = 100us * divisor + get_one_way_delay(options_);
  for (const SimulatedNode* node : cluster_.list_nodes()) {
    const std::uint64_t iops = node->type == NodeType::kHost
                                   ? options_.cache_bytes_per_second / (16 * kKiB)
                                   : options_.storage_iops;
    for (const std::unique_ptr<SimulatedDevice>& device : node->devices) {
      device->get_options().min_latency = 15us * divisor;
      device->get_options().max_latency = 100us * divisor;
      device->get_options().service_time = Duration(std::nano::den * divisor / iops);
    }
  }
}

void Fleet::set_manager_cpu(CpuModel model) {
  for (const SimulatedNode* manager : cluster_.list_nodes(NodeType::kManager)) {
    cluster_.get_process(*manager).set_cpu_model(model);
  }
}

void Fleet::start_fleet() {
  record_figure("healthy_s", to_seconds(wait_until_healthy()));
  SimulatedMetadataOptions& metadata = cluster_.get_metadata_server().get_options();
  const SimulatedMetadataOptions modelled_metadata = metadata;
  if (options_.is_setup_free) {
    metadata = {.min_latency = 20us, .max_latency = 50us};
    set_manager_cpu({});
  }
  Duration start_time = get_time();
  const Volumes volumes = create_volumes(options_.volume_count);
  record_figure("create_s", to_seconds(get_time() - start_time));
  start_time = get_time();
  std::size_t host_index = 0;
  run_actions(
      volumes,
      [&](FleetVolume& volume) {
        return attach_volume(volume, hosts_[host_index++ % hosts_.size()]->name);
      },
      kSetupConcurrency);
  record_figure("attach_s", to_seconds(get_time() - start_time));
  metadata = modelled_metadata;
  set_manager_cpu(*make_cluster_options(options_).manager_cpu);
  for (FleetVolume* volume : volumes) {
    volume->set_load(options_.background_iops);
  }
}

void Fleet::verify_histories(const Volumes& volumes) {
  run_actions(volumes,
              [](FleetVolume& volume) { return volume.run_job(&FleetGuest::read_written_ranges); });
  std::size_t request_count = 0;
  for (FleetVolume* volume : volumes_) {
    request_count += volume->history.get_request_count();
    for (const Status& status :
         {volume->history.check_history(), std::exchange(volume->first_error, {})}) {
      if (!status.is_ok()) {
        record_failure(make_error(status.get_code(), "volume={}: {}", volume->name, status));
      }
    }
  }
  record_failure(cluster_.get_violation());
  record_figure("checked_request_count", static_cast<double>(request_count));
}

Fleet::Volumes Fleet::create_volumes(std::size_t count, const std::string& image) {
  Volumes volumes;
  while (volumes.size() < count) {
    const std::string name = fmt::format("volume{}", volumes_.size());
    volumes.push_back(&volumes_by_name_.try_emplace(name, simulator_, name).first->second);
    volumes_.push_back(volumes.back());
  }
  run_actions(
      volumes, [&](FleetVolume& volume) { return create_volume(volume, image); },
      kSetupConcurrency);
  return volumes;
}

Future<Status> Fleet::create_volume(FleetVolume& volume, std::string image) {
  admin::v1::CreateVolumeRequest request;
  request.set_name(volume.name);
  request.set_size_bytes(FleetVolume::kSizeBytes);
  request.set_image(std::move(image));
  request.set_paid_iops(options_.paid_iops);
  const auto result =
      co_await cluster_.call_manager_with_retries(&Manager::create_volume, request, kTimeout);
  co_return result.get_status();
}

Future<Status> Fleet::destage_volume(FleetVolume& volume) {
  admin::v1::DestageVolumeRequest request;
  request.set_name(volume.name);
  const auto result =
      co_await cluster_.call_manager_with_retries(&Manager::destage_volume, request, kTimeout);
  co_return result.get_status();
}

Future<Status> Fleet::attach_volume(FleetVolume& volume, std::string host) {
  admin::v1::AttachVolumeRequest request;
  request.set_name(volume.name);
  request.set_host(host);
  request.set_force(true);
  volume.select_host(host);
  const auto result =
      co_await cluster_.call_manager_with_retries(&Manager::attach_volume, request, kTimeout);
  CO_RETURN_IF_ERROR(result);
  fence_other_guests(volume);
  co_return Status();
}

void Fleet::fence_other_guests(FleetVolume& volume) {
  for (const FleetGuest* guest : volume.guests) {
    if (guest->get_host() != volume.host) {
      volume.history.fence_session(guest->get_session_id());
    }
  }
}

std::string Fleet::choose_host(const std::string& excluded_rack) {
  while (true) {
    const SimulatedNode& host = *simulator_.get_random().choose_element(hosts_);
    if (host.process && host.rack != excluded_rack) {
      return host.name;
    }
  }
}

void Fleet::wait_for_manager_cpu() {
  Duration end_time = get_time();
  for (const SimulatedNode* manager : cluster_.list_nodes(NodeType::kManager)) {
    if (manager->process) {
      end_time = std::max(end_time, cluster_.get_process(*manager).get_busy_end_time());
    }
  }
  simulator_.run_for(end_time - get_time());
}

admin::v1::ClusterStatus Fleet::get_status() {
  const Result<admin::v1::ClusterStatus> status =
      wait_for_result(cluster_.call_manager_with_retries(&Manager::get_status,
                                                         admin::v1::GetStatusRequest(), kTimeout));
  wait_for_manager_cpu();
  record_failure(status.get_status());
  return status.is_ok() ? *status : admin::v1::ClusterStatus();
}

std::vector<admin::v1::Volume> Fleet::list_volumes() {
  std::vector<admin::v1::Volume> volumes;
  admin::v1::ListVolumesRequest request;
  request.set_include_statistics(true);
  // Like the command, it keeps its manager.
  Manager& manager = cluster_.get_manager(*cluster_.list_nodes(NodeType::kManager).back());
  Duration max_page_duration{};
  do {
    const Duration start_time = get_time();
    const Result<admin::v1::ListVolumesResponse> page =
        wait_for_result(manager.list_volumes(request, kTimeout));
    wait_for_manager_cpu();
    max_page_duration = std::max(max_page_duration, get_time() - start_time);
    if (!page.is_ok()) {
      record_failure(page.get_status());
      break;
    }
    volumes.insert(volumes.end(), page->volumes().begin(), page->volumes().end());
    request.set_page_token(page->next_page_token());
  } while (!request.page_token().empty());
  record_figure("slowest_page_s", to_seconds(max_page_duration));
  return volumes;
}

Duration Fleet::wait_until_healthy() {
  const Duration start_time = get_time();
  const std::size_t node_count = cluster_.list_nodes().size();
  while (true) {
    const admin::v1::ClusterStatus status = get_status();
    if (status.health() == "ok" && std::cmp_equal(status.nodes_size(), node_count)) {
      break;
    }
    if (get_time() - start_time > kTimeout) {
      record_failure(make_error(ErrorCode::kTimeout, "health={}: {:.500}", status.health(),
                                fmt::format("{}", fmt::join(status.problems(), "; "))));
      break;
    }
    simulator_.run_for(500ms);
  }
  return get_time() - start_time;
}

Future<> Fleet::run_action(FleetVolume& volume, const Action& action, Semaphore& concurrency,
                           std::vector<Duration>& durations) {
  const Semaphore::Permit permit = co_await concurrency.acquire();
  const Duration start_time = get_time();
  Future<Status> pending = action(volume);
  const Status status =
      co_await limit_duration(cluster_.get_operator_loop(), kTimeout, std::move(pending));
  durations.push_back(get_time() - start_time);
  if (!status.is_ok()) {
    record_failure(make_error(status.get_code(), "volume={}: {}", volume.name, status));
  }
}

Future<std::vector<Duration>> Fleet::start_actions(Volumes volumes, Action action,
                                                   std::size_t max_concurrency) {
  Semaphore concurrency(max_concurrency);
  std::vector<Duration> durations;
  std::vector<Future<>> tasks;
  tasks.reserve(volumes.size());
  for (FleetVolume* volume : volumes) {
    tasks.push_back(run_action(*volume, action, concurrency, durations));
  }
  for (Future<>& task : tasks) {
    co_await task;
  }
  co_return durations;
}

std::vector<Duration> Fleet::run_actions(Volumes volumes, Action action,
                                         std::size_t max_concurrency) {
  return wait_for_result(start_actions(std::move(volumes), std::move(action), max_concurrency));
}

void Fleet::record_figure(const std::string& name, double value) {
  const std::string full_name = fmt::format("{}.{}", section_, name);
  figures_[full_name] = value;
  if (options_.is_printing) {
    fmt::print("{} {:.6g}\n", full_name, value);
    std::fflush(stdout);
  }
}

void Fleet::require_at_most(const std::string& name, double value, double limit) {
  record_figure(name, value);
  if (!(value <= limit)) {
    record_failure(make_error(ErrorCode::kInternal, "{}={:.6g} exceeds {}", name, value, limit));
  }
}

void Fleet::require_at_least(const std::string& name, double value, double limit) {
  record_figure(name, value);
  if (!(value >= limit)) {
    record_failure(make_error(ErrorCode::kInternal, "{}={:.6g} is below {}", name, value, limit));
  }
}

void Fleet::record_failure(const Status& status) {
  if (status.is_ok() || failures_.size() == kMaxFailureCount) {
    return;
  }
  failures_.push_back(fmt::format("{}: {}", section_, status));
  if (options_.is_printing) {
    fmt::print("FAILED {}\n", failures_.back());
  }
}

}  // namespace twinblk
