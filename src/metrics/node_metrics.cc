#include "metrics/node_metrics.h"

#include <algorithm>

#include "base/probe.h"

namespace twinblk {
namespace {

constexpr MetricSet::Family kDeviceFailed{"device_failed_shards",
                                          "Shards whose part of the device has failed."};

void add_request_metrics(MetricSet& metrics, const RequestStatistics& requests) {
  for (std::size_t index = 0; index < kRequestTypeNames.size(); ++index) {
    metrics.add_histogram(
        {"host_request_duration_seconds", "Latency of guest requests.", "operation"},
        requests.latencies[index], kRequestTypeNames[index]);
  }
  for (std::size_t index = 0; index < kRequestStageNames.size(); ++index) {
    metrics.add_value(
        {"host_slow_requests_total", "Completed requests above slow_request_threshold.", "stage"},
        requests.slow_request_counts[index], kRequestStageNames[index]);
    metrics.add_value({"host_wait_seconds_total",
                       "Sampled time of each volume's oldest read and write in a stage.", "stage"},
                      std::chrono::duration<double>(requests.wait_durations[index]).count(),
                      kRequestStageNames[index]);
  }
}

void add_volume_request_metrics(MetricSet& metrics, const HostMetrics::Volume& volume) {
  for (std::size_t index = 0; index < kRequestTypeNames.size(); ++index) {
    const auto add_latency = [&](std::string_view name, std::uint64_t latency_us) {
      metrics.add_value({name, "Of the last one to two minutes.", "volume", "operation"},
                        static_cast<double>(latency_us) / 1e6, volume.name,
                        kRequestTypeNames[index]);
    };
    add_latency("volume_latency_p50_seconds", volume.requests.latencies[index].p50_us);
    add_latency("volume_latency_p99_seconds", volume.requests.latencies[index].p99_us);
  }
  // A series that began with its first delay would hide that delay from increase().
  for (std::size_t index = to_integer(RequestStage::kLimit); index < kRequestStageNames.size();
       ++index) {
    metrics.add_value({"volume_wait_seconds_total",
                       "Sampled time of the oldest read and write in a stage.", "volume", "stage"},
                      std::chrono::duration<double>(volume.requests.wait_durations[index]).count(),
                      volume.name, kRequestStageNames[index]);
  }
}

void add_volume_metrics(MetricSet& metrics, const HostMetrics::Volume& volume) {
  const proto::VolumeReport& report = volume.report;
  const admin::v1::VolumeActivity& activity = report.activity();
  const auto add = [&](std::string_view name, std::string_view help, auto value) {
    metrics.add_value({name, help, "volume"}, value, volume.name);
  };
  add("volume_paid_iops", "The paid rate.", volume.paid_iops);
  add("volume_ios_total", "Completed paid I/Os.", activity.completed_io_count());
  add("volume_read_hit_bytes_total", "Data read without the backend.", report.read_hit_bytes());
  add("volume_read_miss_bytes_total", "Data read from the backend.", report.read_miss_bytes());
  add("volume_written_bytes_total", "Data that the guest wrote.", report.write_bytes());
  add("volume_throttled", "1 if anything but its own limit throttled it in the last second.",
      std::ranges::any_of(report.throttle_reasons(),
                          [](const std::string& reason) { return reason != "limit"; }));
  add("volume_dirty_bytes", "Data in the write log.", report.dirty_bytes());
  add("volume_dirty_fill_ratio", "The used part of the dirty budget or of the record limit.",
      volume.dirty_fill_fraction);
  add("volume_oldest_dirty_age_seconds", "Age of the oldest write that is not on the backend.",
      static_cast<double>(activity.oldest_dirty_age_ms()) / 1000);
  add("volume_oldest_request_age_seconds", "Age of the oldest request in progress.",
      static_cast<double>(activity.oldest_request_age_ms()) / 1000);
}

void add_storage_metrics(MetricSet& metrics, const proto::DriveStatus& report) {
  const bool is_working = report.error().empty();
  metrics.add_value({"storage_filling_shards", "Drives above 80% of their usable space."},
                    is_working && report.allocated_bytes() > 4 * report.available_bytes());
  metrics.add_value({"storage_full_shards", "Drives without space for new data."},
                    is_working && report.available_bytes() == 0);
  metrics.add_value({"storage_lagging_replicas", "Members of groups that are catching up."},
                    std::ranges::count(report.groups(), false, &proto::GroupStatus::is_caught_up));
  metrics.add_value({"storage_size_bytes", "Size of the device."}, report.size_bytes());
  metrics.add_value({"storage_allocated_bytes", "Raw space that new data cannot use."},
                    report.allocated_bytes());
  metrics.add_value({"storage_ios_total", "Completed paid I/Os of the device."},
                    report.completed_io_count());
  metrics.add_value({"storage_capacity_iops", "Measured capacity; too low until it was busy."},
                    report.capacity_iops());
  metrics.add_value({"storage_saturated_shards", "Shards that limit the volumes' spare shares."},
                    report.is_saturated());
}

}  // namespace

void add_metrics(MetricSet& metrics, const HostMetrics& shard) {
  add_request_metrics(metrics, shard.requests);
  metrics.add_histogram(
      {"host_lease_recovery_seconds", "Time from acquiring a lease until its log is sealed."},
      shard.recovery_durations);
  metrics.add_value(kDeviceFailed, shard.is_device_failed);
  metrics.add_value({"host_log_bytes", "Own and mirrored records in the write log."},
                    shard.log_cost_bytes);
  metrics.add_value({"host_log_limit_bytes", "The most that the write log accepts."},
                    shard.log_limit_bytes);
  const VolumeStatistics& totals = shard.totals;
  metrics.add_value({"host_read_hit_bytes_total", "Data read without the backend."},
                    totals.reads.hit_bytes);
  metrics.add_value({"host_read_miss_bytes_total", "Data read from the backend."},
                    totals.reads.miss_bytes);
  metrics.add_value({"host_written_bytes_total", "Data that guests wrote."}, totals.write_bytes);
  metrics.add_value({"host_destaged_bytes_total", "Data written to the backend."},
                    totals.destaged_bytes);
  std::uint64_t single_copy_bytes = 0;
  for (const HostMetrics::Volume& volume : shard.volumes) {
    add_volume_metrics(metrics, volume);
    add_volume_request_metrics(metrics, volume);
    single_copy_bytes += volume.report.single_copy_bytes();
  }
  metrics.add_value({"host_single_copy_bytes", "Dirty data without two verified copies."},
                    single_copy_bytes);
  for (const char* reason :
       {"limit", "fair_share", "dirty_budget", "host_saturated", "host_oversubscribed",
        "backend_full", "backend_latency", "backend_saturated", "backend_oversubscribed",
        "link_saturated", "link_oversubscribed"}) {
    const auto is_throttled = [&](const HostMetrics::Volume& volume) {
      return std::ranges::count(volume.report.throttle_reasons(), reason) > 0;
    };
    metrics.add_value({"host_throttled_volumes", "Volumes delayed in the last second.", "reason"},
                      std::ranges::count_if(shard.volumes, is_throttled), reason);
  }
}

void add_metrics(MetricSet& metrics, const proto::StripeServerStatus& shard) {
  for (const proto::DriveStatus& drive : shard.drives()) {
    metrics.add_value(kDeviceFailed, !drive.error().empty());
    add_storage_metrics(metrics, drive);
    metrics.add_value({"storage_drives", "Configured drives, failed ones included."}, 1);
    metrics.add_value({"storage_available_bytes", "Free space without the reserves."},
                      drive.available_bytes());
    std::uint64_t missing_count = 0;
    for (const proto::GroupStatus& group : drive.groups()) {
      missing_count += group.missing_unit_count();
    }
    metrics.add_value({"storage_missing_units", "Units that are absent or damaged."},
                      missing_count);
  }
}

void add_metrics(MetricSet& metrics, const admin::v1::ClusterStatus& status) {
  for (const char* health : {"ok", "degraded", "critical"}) {
    metrics.add_value({"cluster_health", "1 for the health that `status` reports.", "health"},
                      status.health() == health, health);
  }
  metrics.add_value({"cluster_metadata_available", "1 if this manager can read etcd."},
                    status.is_metadata_available() && !status.is_restore_needed());
  metrics.add_value({"cluster_volumes", "All volumes."}, status.volume_count());
  metrics.add_value({"cluster_attached_volumes", "Attached volumes."},
                    status.attached_volume_count());
  metrics.add_value({"cluster_refused_volumes", "Volumes whose dirty data has no usable copy."},
                    status.refused_volume_count());
  metrics.add_value({"cluster_oversubscribed", "1 if the paid rates in use exceed the backend."},
                    status.is_oversubscribed());
  for (const admin::v1::Node& node : status.nodes()) {
    metrics.add_value({"cluster_down_nodes", "Registered nodes that do not answer.", "role"},
                      node.state() == "down", node.role());
    metrics.add_value(
        {"cluster_nodes", "Registered nodes by the version of their program.", "version"}, 1,
        node.version().empty() ? "unknown" : node.version());
  }
  if (!status.cluster_version().empty()) {
    metrics.add_value(
        {"cluster_upgrade_finalized", "0 while a node is ahead of the cluster version.", "version"},
        status.is_upgrade_finalized(), status.cluster_version());
  }
}

void add_certificate_metrics(MetricSet& metrics, std::chrono::seconds lifetime) {
  metrics.add_value({"certificate_remaining_seconds",
                     "Time until the node's certificate or its authority expires."},
                    lifetime.count());
}

void add_process_metrics(MetricSet& metrics, std::size_t unresponsive_shard_count) {
  metrics.add_value({"unresponsive_shards", "Shards that did not answer this scrape."},
                    unresponsive_shard_count);
  std::map<std::string, std::uint64_t> counts = get_probe_counts();
  for (const auto& [event, count] : counts) {
    metrics.add_value({"events_total", "Executions of a recovery branch.", "event"}, count, event);
  }
  // Unlike an event, these exist from the start, so increase() sees their first increment.
  metrics.add_value({"checksum_errors_total", "Stored data that failed verification."},
                    counts["log.record_damaged"] + counts["cache.unreadable_block_evicted"] +
                        counts["storage.corruption_found"] + counts["storage.damaged_table"] +
                        counts["drive.unit_damage_changed"]);
  metrics.add_value({"fenced_requests_total", "Requests refused for an outdated epoch."},
                    counts["mirror.request_fenced"] + counts["storage.write_fenced"] +
                        counts["rpc.request_fenced"]);
}

}  // namespace twinblk
