#include <algorithm>

#include "base/probe.h"
#include "fleet/meters.h"
#include "fleet/scenarios.h"
#include "manager/store/records.h"
#include "proto/control.pb.h"
#include "rpc/rpc_client.h"

namespace twinblk {
namespace {

using namespace std::chrono_literals;

constexpr const char* kFailingRack = "rack1";
constexpr std::uint64_t kRecordBytes = 256 * kKiB;

// What depends on the failing rack.
struct RackUsage {
  std::vector<SimulatedNode*> hosts;
  Fleet::Volumes owned_volumes;
  Fleet::Volumes mirrored_volumes;
  Fleet::Volumes affected_volumes;  // Both kinds.
  // They have no copy in the rack, but share a host with an affected volume.
  Fleet::Volumes neighbour_volumes;
  std::vector<std::uint64_t> affected_ids;
  // By partner: the affected volumes whose surviving copy it holds.
  std::map<std::string, std::size_t> surviving_copy_counts;
};

RackUsage find_rack_usage(Fleet& fleet) {
  RackUsage usage{.hosts = fleet.get_cluster().list_nodes(NodeType::kHost)};
  std::erase_if(usage.hosts, [](const SimulatedNode* host) { return host->rack != kFailingRack; });
  std::map<std::string, admin::v1::Volume> listing;
  for (const admin::v1::Volume& volume : fleet.list_volumes()) {
    listing[volume.name()] = volume;
  }
  for (FleetVolume* volume : fleet.get_volumes()) {
    const std::string& mirror = listing.at(volume->name).mirror_host();
    const bool is_owned = fleet.get_rack(volume->host) == kFailingRack;
    if (is_owned || fleet.get_rack(mirror) == kFailingRack) {
      (is_owned ? usage.owned_volumes : usage.mirrored_volumes).push_back(volume);
      usage.affected_volumes.push_back(volume);
      usage.affected_ids.push_back(listing.at(volume->name).id());
      ++usage.surviving_copy_counts[is_owned ? mirror : volume->host];
    } else {
      usage.neighbour_volumes.push_back(volume);
    }
  }
  std::erase_if(usage.neighbour_volumes, [&](const FleetVolume* volume) {
    return !usage.surviving_copy_counts.contains(volume->host);
  });
  return usage;
}

Future<Status> move_and_write(Fleet& fleet, FleetVolume& volume) {
  const Status status = co_await fleet.attach_volume(volume, fleet.choose_host(kFailingRack));
  CO_RETURN_IF_ERROR(status);
  co_return co_await write_one_block(volume);
}

// The operator restarts every other VM of the rack at once; the mirrors take over the rest.
Fleet::Volumes select_restarted_volumes(const RackUsage& usage, std::size_t first_index) {
  Fleet::Volumes volumes;
  for (std::size_t index = first_index; index < usage.owned_volumes.size(); index += 2) {
    volumes.push_back(usage.owned_volumes[index]);
  }
  return volumes;
}

Future<> fail_over_volumes(Fleet& fleet, Fleet::Volumes owned, Fleet::Volumes mirrored) {
  auto writes = fleet.start_actions(std::move(mirrored), write_one_block);
  auto moves =
      fleet.start_actions(std::move(owned), std::bind_front(move_and_write, std::ref(fleet)));
  const std::vector<Duration> move_durations = co_await moves;
  const std::vector<Duration> write_durations = co_await writes;
  fleet.require_at_most("owned_writable_s", get_quantile(move_durations, 1), 5);
  fleet.require_at_most("mirrored_writable_s", get_quantile(write_durations, 1), 5);
}

// The managers still reach the storage nodes, whose metadata replicas a failover needs (I1).
void set_backend_partitioned(Fleet& fleet, bool is_partitioned) {
  SimulatedCluster& cluster = fleet.get_cluster();
  for (const SimulatedNode* host : cluster.list_nodes(NodeType::kHost)) {
    for (const SimulatedNode* storage : cluster.list_nodes(NodeType::kStorage)) {
      cluster.get_fabric().set_partitioned(host->name, storage->name, is_partitioned);
    }
  }
}

// Writes rack_dirty_bytes. Returns each volume's part.
std::uint64_t fill_logs(Fleet& fleet, const RackUsage& usage) {
  const std::uint64_t volume_bytes =
      kRecordBytes * divide_rounding_up(fleet.get_options().rack_dirty_bytes,
                                        kRecordBytes * usage.affected_volumes.size());
  fleet.run_actions(usage.affected_volumes, [&](FleetVolume& volume) {
    return transfer_bytes(volume, volume_bytes, kRecordBytes, /*is_write=*/true);
  });
  fleet.record_figure("owned_volume_count", static_cast<double>(usage.owned_volumes.size()));
  fleet.record_figure("mirrored_volume_count", static_cast<double>(usage.mirrored_volumes.size()));
  fleet.record_figure("dirty_bytes",
                      static_cast<double>(volume_bytes * usage.affected_volumes.size()));
  return volume_bytes;
}

proto::VolumeRecord read_record(Fleet& fleet, std::uint64_t volume_id) {
  return *parse_record<proto::VolumeRecord>(
      fleet.get_cluster().get_metadata_server().read_key(make_volume_key(volume_id)));
}

// Each change of an attachment, lease holder or open fragment takes one epoch.
double sum_epochs(Fleet& fleet, const RackUsage& usage) {
  std::uint64_t sum = 0;
  for (const std::uint64_t volume_id : usage.affected_ids) {
    sum += read_record(fleet, volume_id).epoch();
  }
  return static_cast<double>(sum);
}

bool has_copy_in_failing_rack(Fleet& fleet, std::uint64_t volume_id) {
  const proto::VolumeRecord record = read_record(fleet, volume_id);
  return std::ranges::any_of(record.fragments(), [&](const proto::Fragment& fragment) {
    return std::ranges::any_of(fragment.copies(), [&](const proto::Copy& copy) {
      return fleet.get_rack(copy.host()) == kFailingRack;
    });
  });
}

// Accumulates the time in which one partner sends records, including short gaps.
struct PartnerMeter {
  void take_sample(Duration now) {
    constexpr Duration kMaxGap = 50ms;
    const std::uint64_t previous_bytes = std::exchange(sent_bytes, link.bytes_to_metered_nodes);
    if (sent_bytes - previous_bytes < kRecordBytes) {
      return;
    }
    const Duration gap = now - std::exchange(send_time, now);
    const Duration previous_time = std::exchange(service_time, device.get_counters().service_time);
    if (gap <= kMaxGap) {
      sending_duration += gap;
      sending_service_time += service_time - previous_time;
    }
  }

  const SimulatedLink& link;
  const SimulatedDevice& device;
  std::size_t copy_count;
  std::uint64_t sent_bytes = link.bytes_to_metered_nodes;
  Duration send_time{};
  Duration service_time{};  // At send_time.
  Duration sending_duration{};
  Duration sending_service_time{};
};

// Runs until etcd lists no copy in the rack, and records how fast the partners sent their copies.
void measure_remirroring(Fleet& fleet, const RackUsage& usage, std::uint64_t volume_bytes) {
  SimulatedCluster& cluster = fleet.get_cluster();
  // Destage to the slow backend outlasts the copies, and is not part of them.
  for (const SimulatedNode* host : cluster.list_nodes(NodeType::kHost)) {
    cluster.get_fabric().set_metered(host->name);
  }
  std::vector<PartnerMeter> partners;
  partners.reserve(usage.surviving_copy_counts.size());
  for (const auto& [host, copy_count] : usage.surviving_copy_counts) {
    partners.push_back(
        {cluster.get_fabric().get_link(host), *cluster.get_node(host).devices.front(), copy_count});
  }
  const Duration start_time = fleet.get_time();
  std::vector<std::uint64_t> pending_ids = usage.affected_ids;
  while (!pending_ids.empty() && fleet.get_time() - start_time < Fleet::kTimeout) {
    for (int sample = 0; sample < 20; ++sample) {
      fleet.get_simulator().run_for(1ms);
      for (PartnerMeter& partner : partners) {
        partner.take_sample(fleet.get_time());
      }
    }
    std::erase_if(pending_ids, [&](auto id) { return !has_copy_in_failing_rack(fleet, id); });
  }
  const FleetOptions& options = fleet.get_options();
  const double duration_s = to_seconds(fleet.get_time() - start_time);
  const auto dirty_bytes = static_cast<double>(volume_bytes * usage.affected_ids.size());
  const auto divisor = static_cast<double>(options.rate_divisor);
  const double rate =
      static_cast<double>(std::min(options.link_bytes_per_second, options.cache_bytes_per_second)) /
      divisor;
  Duration total_sending_duration{};
  Duration max_sending_duration{};
  std::size_t max_copy_count = 0;
  Duration total_service_time{};
  for (const PartnerMeter& partner : partners) {
    total_sending_duration += partner.sending_duration;
    total_service_time += partner.sending_service_time;
    max_sending_duration = std::max(max_sending_duration, partner.sending_duration);
    max_copy_count = std::max(max_copy_count, partner.copy_count);
  }
  fleet.require_at_most("single_copy_volume_count", static_cast<double>(pending_ids.size()), 0);
  fleet.record_figure("two_copies_s", duration_s);
  fleet.record_figure("partner_count", static_cast<double>(usage.surviving_copy_counts.size()));
  fleet.record_figure("busiest_partner_limit_s",
                      static_cast<double>(max_copy_count * volume_bytes) / rate);
  fleet.record_figure("busiest_partner_sending_s", to_seconds(max_sending_duration));
  if (options.rate_divisor > 1) {
    // The devices also store the copies that other partners send, which only the second one counts.
    fleet.record_figure("sending_rate_share",
                        dirty_bytes / rate / to_seconds(total_sending_duration));
    fleet.require_at_least("sending_device_busy",
                           to_seconds(total_service_time) / to_seconds(total_sending_duration),
                           0.7);
    // For 1 TB on each host. Failure detection takes the same time at any size; only the transfer
    // is stretched.
    const double full_bytes = 1e12 * static_cast<double>(usage.hosts.size());
    const double transfer_s = to_seconds(max_sending_duration) / divisor * full_bytes / dirty_bytes;
    fleet.require_at_most("extrapolated_s", duration_s + transfer_s, 180);
  }
}

// What the logs of the rack's hosts hold, from their own reports.
std::uint64_t query_log_bytes(Fleet& fleet, const RackUsage& usage) {
  SimulatedEventLoop& loop = fleet.get_cluster().get_operator_loop();
  SimulatedNetwork network(fleet.get_cluster().get_fabric(), loop, {"observer", "manager"});
  RpcClient client(loop, network);
  std::uint64_t log_bytes = 0;
  for (const SimulatedNode* host : usage.hosts) {
    const auto report = fleet.wait_for_result(client.call<proto::HostReport>(
        {host->name, host->name + ":7000"}, proto::GetHostReportRequest(), {.timeout = 5s}));
    fleet.record_failure(report.get_status());
    log_bytes += report.is_ok() ? report->body.log_cost_bytes() : 0;
  }
  return log_bytes;
}

void set_rack_isolated(Fleet& fleet, const RackUsage& usage, bool is_isolated) {
  for (const SimulatedNode* host : usage.hosts) {
    fleet.get_cluster().get_fabric().set_isolated(host->name, is_isolated);
  }
}

}  // namespace

void run_rack_loss(Fleet& fleet) {
  const RackUsage usage = find_rack_usage(fleet);
  RateObserver observer(
      fleet, select_evenly(usage.neighbour_volumes, fleet.get_options().observed_volume_count));
  const std::uint64_t volume_bytes = fill_logs(fleet, usage);
  fleet.set_rates_divided(true);
  observer.start_measurement();
  // This needs a long destage_delay, and budgets of four times the data.
  fleet.require_at_least("remaining_dirty_bytes",
                         static_cast<double>(fleet.get_status().dirty_bytes()),
                         static_cast<double>(fleet.get_options().rack_dirty_bytes));
  // A failover needs the roots, so the drives stay reachable. They are too slow for destage to
  // replace the re-mirroring.
  for (const SimulatedNode* node : fleet.get_cluster().list_nodes(NodeType::kStorage)) {
    node->devices.front()->get_options().service_time *= 4;
  }
  const ControlPlaneMeter meter(fleet);
  for (SimulatedNode* host : usage.hosts) {
    fleet.get_cluster().crash_node(*host, CrashMode::kPowerLoss);
  }
  Future<> failover =
      fail_over_volumes(fleet, select_restarted_volumes(usage, 0), usage.mirrored_volumes);
  measure_remirroring(fleet, usage, volume_bytes);
  fleet.wait_for_result(std::move(failover));
  meter.record_figures();
  observer.require_paid_rates();
  fleet.require_at_most("write_p99_ratio", observer.get_latency_ratio(), 2);

  fleet.set_rates_divided(false);
  const std::vector<Duration> later_moves = fleet.run_actions(
      select_restarted_volumes(usage, 1), std::bind_front(move_and_write, std::ref(fleet)));
  fleet.require_at_most("writable_after_takeover_s", get_quantile(later_moves, 1), 5);
  const Duration start_time = fleet.get_time();
  fleet.get_status();
  fleet.require_at_most("status_s", to_seconds(fleet.get_time() - start_time), 2);
  fleet.verify_histories(usage.affected_volumes);
  for (SimulatedNode* host : usage.hosts) {
    fleet.get_cluster().start_node(*host);
  }
  fleet.record_figure("healthy_after_return_s", to_seconds(fleet.wait_until_healthy()));
}

void run_rack_flapping(Fleet& fleet) {
  constexpr int kCutCount = 3;
  constexpr double kAffectedIops = 2;
  const RackUsage usage = find_rack_usage(fleet);
  const auto affected_count = static_cast<double>(usage.affected_volumes.size());
  for (FleetVolume* volume : usage.affected_volumes) {
    volume->set_load(kAffectedIops);
  }
  fill_logs(fleet, usage);
  fleet.record_figure("log_bytes_before", static_cast<double>(query_log_bytes(fleet, usage)));
  double first_epoch_count = 0;
  for (int cut = 1; cut <= kCutCount; ++cut) {
    const double start_epoch_sum = sum_epochs(fleet, usage);
    set_rack_isolated(fleet, usage, true);
    set_backend_partitioned(fleet, false);
    Future<> failover = cut > 1 ? Future<>::make_ready()
                                : fail_over_volumes(fleet, select_restarted_volumes(usage, 0),
                                                    usage.mirrored_volumes);
    fleet.get_simulator().run_for(3s);
    fleet.wait_for_result(std::move(failover));
    const std::uint64_t copied_count = get_probe_counter("mirror.record_copied");
    set_rack_isolated(fleet, usage, false);
    fleet.get_simulator().run_for(2s);
    fleet.record_figure(
        fmt::format("cut{}.records_copied_after_return", cut),
        static_cast<double>(get_probe_counter("mirror.record_copied") - copied_count));
    const double epoch_count = (sum_epochs(fleet, usage) - start_epoch_sum) / affected_count;
    first_epoch_count = cut == 1 ? epoch_count : first_epoch_count;
    fleet.require_at_most(fmt::format("cut{}.epochs_per_volume", cut), epoch_count,
                          first_epoch_count);
  }
  for (FleetVolume* volume : usage.affected_volumes) {
    volume->set_load(fleet.get_options().background_iops);
  }
  fleet.verify_histories(usage.affected_volumes);
  fleet.record_figure("healthy_after_return_s", to_seconds(fleet.wait_until_healthy()));
  fleet.get_simulator().run_for(2s);
  set_backend_partitioned(fleet, true);
  // Less than one record of fill_logs() remains; the rest is the background load's.
  fleet.require_at_most("log_bytes_after", static_cast<double>(query_log_bytes(fleet, usage)),
                        kRecordBytes - 1);
}

}  // namespace twinblk
