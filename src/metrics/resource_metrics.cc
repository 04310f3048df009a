#include "metrics/resource_metrics.h"

#include "base/work_counters.h"
#include "metrics/node_metrics.h"

namespace twinblk {
namespace {

void add_link_metrics(MetricSet& metrics, const qos::LinkStatuses& statuses) {
  for (const qos::LinkDirection direction : qos::kLinkDirections) {
    const qos::LinkStatus& link = statuses[to_integer(direction)];
    const auto add = [&](std::string_view name, std::string_view help, double value) {
      metrics.add_value({name, help, "direction"}, value,
                        direction == qos::LinkDirection::kEgress ? "egress" : "ingress");
    };
    add("host_link_saturated", "1 if the link was full in the last second.",
        link.is_saturated ? 1 : 0);
    add("host_link_paid_rate_ratio", "The part of the paid rates that fits the link.",
        1 / link.reservation_divisor);
    add("host_link_queue_seconds", "Queueing delay in the network, of the median peer.",
        qos::to_seconds(link.queue_delay));
    add("host_link_bytes_per_second", "The link's measured rate, while it is saturated.",
        link.bytes_per_second);
  }
}

}  // namespace

void add_metrics(MetricSet& metrics, const HostResourceMetrics& resources) {
  using Seconds = std::chrono::duration<double>;
  add_metrics(metrics, resources.shard);
  const DeviceWear& wear = resources.wear;
  metrics.add_value({"host_cache_written_bytes_total", "Data written to the cache device."},
                    wear.written_bytes);
  metrics.add_value({"host_cache_writes_total", "Write operations of the cache device."},
                    wear.write_count);
  metrics.add_value({"host_cache_read_bytes_total", "Data read from the cache device."},
                    wear.read_bytes);
  metrics.add_value({"host_cache_reads_total", "Read operations of the cache device."},
                    wear.read_count);
  metrics.add_value({"host_cache_endurance_bytes", "What the cache device may be written in all."},
                    wear.endurance_bytes);
  metrics.add_ratio({"host_cache_projected_life_seconds",
                     "The life of a new cache device at the mean write rate since the start."},
                    static_cast<double>(wear.endurance_bytes),
                    static_cast<double>(wear.written_bytes) / Seconds(wear.duration).count());
  metrics.add_value({"host_busy_seconds_total", "Time of work, without idle polling.", "shard"},
                    Seconds(resources.loop.busy_duration).count(),
                    std::to_string(resources.shard_index));
  metrics.add_value({"host_sends_total", "System calls with which the shards sent data."},
                    resources.loop.send_count);
  for (const HostMetrics::Volume& volume : resources.shard.volumes) {
    metrics.add_value({"volume_shard_index", "The shard that serves the volume.", "volume"},
                      resources.shard_index, volume.name);
  }
  if (resources.shard_index == 0) {
    add_link_metrics(metrics, resources.link);
  }
  // The counts belong to the process, and the values of the shards are added.
  for (std::uint8_t index = 0; resources.shard_index == 0 && index < kWorkKindNames.size();
       ++index) {
    metrics.add_value({"host_work_total", "Counts of destage, collection and map lookups.", "kind"},
                      get_work_count(WorkKind{index}), kWorkKindNames[index]);
  }
}

void add_metrics(MetricSet& metrics, const BackThreadMetrics& thread) {
  metrics.add_value({"host_back_busy_seconds_total",
                     "Time of a back thread's work, without idle polling.", "thread"},
                    std::chrono::duration<double>(thread.busy_duration).count(),
                    std::to_string(thread.thread_index));
}

}  // namespace twinblk
