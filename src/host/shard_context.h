#pragma once

#include <cstdint>

#include "backend/backend.h"
#include "cache/read_cache.h"
#include "host/host_shard.h"
#include "host/image_cache.h"
#include "metadata/manager_client.h"
#include "mirror/copy_client.h"
#include "proto/metadata.pb.h"

namespace twinblk {

// What the volumes of one shard share. It outlives them.
struct ShardContext {
  EventLoop& loop;
  const HostOptions& options;
  proto::Copy identity;
  ManagerClient& manager;
  CopyTransport transport;
  Backend& backend;
  ReadCache& read_cache;
  ImageCache& image_cache;
  ExportFactory& export_factory;
  std::uint64_t recent_data_bytes = 0;  // In use; see HostOptions.
};

struct VolumeStatistics {
  ReadStatistics reads;
  std::uint64_t write_bytes = 0;
  std::uint64_t destaged_bytes = 0;
  std::uint64_t remirrored_bytes = 0;
};

}  // namespace twinblk
