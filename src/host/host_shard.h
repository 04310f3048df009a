#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "backend/backend.h"
#include "base/future.h"
#include "base/status.h"
#include "frontend/block_volume.h"
#include "io/device.h"
#include "io/event_loop.h"
#include "io/network.h"
#include "metadata/shard_options.h"

namespace twinblk {

// Connects attached volumes to guests. A shard destroys a volume's Export before it creates the
// next one with that name, and before it destroys the BlockVolume.
class ExportFactory {
 public:
  virtual ~ExportFactory() = default;

  virtual Result<std::unique_ptr<Export>> create_export(const std::string& volume_name,
                                                        BlockVolume& volume) = 0;
  virtual std::string get_nbd_socket_path(const std::string& volume_name) const = 0;
  // Empty if the exports do not serve vhost-user.
  virtual std::string get_vhost_user_socket_path(const std::string& /*volume_name*/) const {
    return {};
  }
};

struct HostMetrics;

struct HostOptions {
  ShardOptions shard;
  // The share of the device for the host's own dirty data, and again for what it mirrors.
  double dirty_fraction = 0.2;
  // The longest time that a write stays in the log to be merged with later ones.
  Duration destage_delay = std::chrono::milliseconds(200);
  // Memory for recently written data, which spares destage and reads a device access.
  std::uint64_t recent_data_bytes = 128 * kMiB;
  // A guest request that takes longer is logged.
  Duration slow_request_threshold = std::chrono::seconds(1);
  // See RpcClient. It outlives the shard.
  Network* streaming_network = nullptr;
};

// One thread's part of a host: its volumes, the copies that it stores for other hosts, and its read
// cache. It runs until it is destroyed. Destruction at any moment is as safe as a crash.
class HostShard {
 public:
  virtual ~HostShard() = default;

  // Tells the hosts that share a volume with this one to wait for a restart instead of replacing
  // its copies. It keeps serving, and completes within half a second.
  virtual Future<> announce_stop() = 0;
  // A planned stop: it ends all service at once, like destruction, and then saves the read cache.
  // Afterwards the shard can only be destroyed.
  virtual Future<> stop_and_save_cache() = 0;
  virtual HostMetrics collect_metrics() const = 0;
};

// Returns once the log is replayed and the shard listens; it registers in the background. `device`
// is this shard's part of the cache device, at least 4 MiB. If it is unreadable, the shard runs
// without it. The arguments outlive the result.
Future<Result<std::unique_ptr<HostShard>>> start_host_shard(EventLoop& loop, Network& network,
                                                            Device& device, Backend& backend,
                                                            ExportFactory& export_factory,
                                                            HostOptions options);

}  // namespace twinblk
