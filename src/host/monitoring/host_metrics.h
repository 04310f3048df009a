#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "host/monitoring/request_statistics.h"
#include "host/volume/shard_context.h"
#include "proto/control.pb.h"

namespace twinblk {

// A snapshot of one host shard, which any thread may read.
struct HostMetrics {
  struct Volume {
    std::string name;
    std::uint64_t paid_iops = 0;
    proto::VolumeReport report;
    double dirty_fill_fraction = 0;  // Zero without an open fragment or a budget.
    VolumeRequestStatistics requests;
  };

  bool is_device_failed = false;
  std::uint64_t log_cost_bytes = 0;
  std::uint64_t log_limit_bytes = 0;
  // These three count since the start, and include the volumes that have left.
  RequestStatistics requests;
  VolumeStatistics totals;
  LatencyHistogram<std::uint64_t> recovery_durations;
  std::vector<Volume> volumes;  // Those that the shard exports or holds the lease of.
};

}  // namespace twinblk
