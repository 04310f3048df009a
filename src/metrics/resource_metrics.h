#pragma once

#include "host/monitoring/host_metrics.h"
#include "io/device/wear_counting_device.h"
#include "io/loop/loop_statistics.h"
#include "metrics/metric_set.h"
#include "qos/link/link_scheduler.h"

namespace twinblk {

// A host shard's metrics, with its use of the cache device and of its thread.
struct HostResourceMetrics {
  HostMetrics shard;
  DeviceWear wear;
  LoopStatistics loop;
  std::uint32_t shard_index = 0;
  qos::LinkStatuses link;  // Of the whole host.
};

struct BackThreadMetrics {
  Duration busy_duration{};
  std::uint32_t thread_index = 0;
};

void add_metrics(MetricSet& metrics, const HostResourceMetrics& resources);
void add_metrics(MetricSet& metrics, const BackThreadMetrics& thread);

}  // namespace twinblk
