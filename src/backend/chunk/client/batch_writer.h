#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "backend/api/backend.h"
#include "backend/chunk/client/completed_writes.h"
#include "backend/chunk/client/write_router.h"
#include "backend/chunk/placement/placement_cache.h"
#include "base/synchronization.h"
#include "qos/congestion_table.h"
#include "qos/volume_pacer.h"

namespace twinblk::backend {

using qos::CongestionTable;

// What the readers and writers of one Backend share. It outlives their Futures.
struct ClientContext {
  EventLoop& loop;
  RpcClient& rpc_client;
  ManagerClient& manager_client;
  placement::PlacementCache& placement;
  CongestionTable& congestion;
  WriteRouter& router;
  CompletedWrites& completed_writes;
};

struct BatchId {
  VolumeId volume_id;
  Epoch epoch;
  std::uint64_t batch_number;
  std::uint64_t opening_map_version = 0;           // When the holder opened the volume.
  bool reports_no_space = false;                   // See VolumeRate.
  std::optional<std::uint64_t> image_block_count;  // See BackendVolume::set_image_size().
  bool has_backlog = false;                        // Otherwise it waits for the router's send time.
  bool is_periodic = false;                        // See VolumeRate.
  std::uint64_t write_number = 0;                  // Differs between the parts of a batch.
};

// What the concurrent writes of one volume share. It outlives their Futures.
struct WritePacing {
  qos::VolumePacer& pacer;
  Semaphore release_order{1};  // One write passes the pacer at a time, so the oldest ends first.
  std::uint64_t write_count = 0;
  double cost = 0;  // Of all of them. The more is in flight, the less their latency matters.
};

// Implements BackendVolume::write for valid extents. A piece is complete when every active replica
// of its group has acknowledged it under one version of the group, and two of them are in sync
// (I13).
Future<Status> write_batch(ClientContext context, WritePacing& pacing, BatchId batch_id,
                           std::vector<Extent> extents);

}  // namespace twinblk::backend
