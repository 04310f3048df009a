#pragma once

// Names every metric. docs/guide/monitoring.md lists them.

#include <chrono>

#include "host/monitoring/host_metrics.h"
#include "metrics/metric_set.h"
#include "proto/admin.pb.h"
#include "proto/stripe_placement.pb.h"

namespace twinblk {

void add_metrics(MetricSet& metrics, const HostMetrics& shard);
void add_metrics(MetricSet& metrics, const proto::StripeServerStatus& shard);
void add_metrics(MetricSet& metrics, const admin::v1::ClusterStatus& status);
void add_certificate_metrics(MetricSet& metrics, std::chrono::seconds lifetime);
// Those that need no shard.
void add_process_metrics(MetricSet& metrics, std::size_t unresponsive_shard_count);

}  // namespace twinblk
