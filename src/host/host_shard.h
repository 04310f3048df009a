#pragma once

#include <memory>

#include "backend/api/committing_volume.h"
#include "base/future.h"
#include "base/status.h"
#include "host/export_factory.h"
#include "host/host_options.h"
#include "io/device/device.h"
#include "io/loop/event_loop.h"
#include "io/net/network.h"

namespace twinblk {

namespace qos {
class LinkMonitor;
}

struct HostMetrics;

// One thread's part of a host: its volumes, the copies that it stores for other hosts, and its read
// cache. It runs until it is destroyed. Destruction at any moment is as safe as a crash.
class HostShard {
 public:
  virtual ~HostShard() = default;

  // Tells the hosts that share a volume with this one to wait for a restart instead of replacing
  // its copies, and then waits for the seal of every open fragment that names this process. That
  // ends the service of its guests. It normally takes half a second, and at most 13 s.
  virtual Future<> announce_stop() = 0;
  // A planned stop: it ends all service at once, like destruction, and then saves the read cache.
  // Afterwards the shard can only be destroyed.
  virtual Future<> stop_and_save_cache() = 0;
  // Completes with the cause when the shard has ended all service for good, because another
  // process has the host's name (I25).
  virtual Future<Status> wait_for_rejection() = 0;
  virtual HostMetrics collect_metrics() const = 0;
};

// Returns once the log is replayed and the shard listens; it registers in the background. `device`
// is this shard's part of the cache device, at least 4 MiB. If it is unreadable, the shard runs
// without it. `link` measures its connections. The arguments outlive the result.
Future<Result<std::unique_ptr<HostShard>>> start_host_shard(EventLoop& loop, Network& network,
                                                            Device& device, HostBackend& backend,
                                                            ExportFactory& export_factory,
                                                            qos::LinkMonitor& link,
                                                            HostOptions options);

}  // namespace twinblk
