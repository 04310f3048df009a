#pragma once

#include <cstdint>

#include "backend/api/committing_volume.h"
#include "host/export_factory.h"
#include "host/host_options.h"
#include "host/image_cache/image_cache.h"
#include "host/mirror/copy_client.h"
#include "host/monitoring/request_monitor.h"
#include "host/read_cache/read_cache.h"
#include "metadata/manager_client.h"
#include "proto/metadata.pb.h"
#include "qos/admission/shard_monitor.h"

namespace twinblk {

namespace qos {
class LinkMonitor;
}

struct VolumeStatistics {
  ReadStatistics reads;
  std::uint64_t write_bytes = 0;
  std::uint64_t destaged_bytes = 0;
  std::uint64_t remirrored_bytes = 0;

  void add_statistics(const VolumeStatistics& other) {
    reads.hit_bytes += other.reads.hit_bytes;
    reads.miss_bytes += other.reads.miss_bytes;
    write_bytes += other.write_bytes;
    destaged_bytes += other.destaged_bytes;
    remirrored_bytes += other.remirrored_bytes;
  }
};

// What the volumes of one shard share. It outlives them.
struct ShardContext {
  EventLoop& loop;
  const HostOptions& options;
  proto::Copy identity;
  ManagerClient& manager;
  CopyTransport transport;
  HostBackend& backend;
  ReadCache& read_cache;
  ImageCache& image_cache;
  ExportFactory& export_factory;
  RequestMonitor& monitor;
  qos::LinkMonitor& link;
  std::uint64_t machine_generation = 0;
  std::uint64_t dirty_limit_bytes = 0;  // Of the budgets of the volumes that it owns.
  std::uint64_t recent_data_bytes = 0;  // In use; see HostOptions.
  std::uint64_t extra_round_count = 0;  // Destage rounds beyond one for each volume.
  // The sum of those budgets. It exceeds the limit if other hosts with larger devices grant them.
  std::uint64_t granted_budget_bytes = 0;
  LatencyHistogram<std::uint64_t> recovery_durations;
  ShardMonitor cpu_monitor{loop};
};

}  // namespace twinblk
