#pragma once

#include <chrono>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "backend/api/server_context.h"
#include "base/future.h"
#include "base/status.h"
#include "io/device/device.h"
#include "io/loop/event_loop.h"
#include "io/net/network.h"
#include "metadata/shard_options.h"
#include "proto/stripe_placement.pb.h"

namespace twinblk::stripe {

// See DriveStatus.
struct DriveLocation {
  std::string mount_point;
  std::string path;
  std::string serial_number;
};

struct StripeServerOptions {
  ShardOptions shard;
  // Every unit is read and verified once in this period.
  Duration scrub_interval = std::chrono::hours(7 * 24);
  // Only tests without a complete manager clear it. No configuration key does.
  bool requires_capabilities = true;
  std::vector<DriveLocation> locations;  // By device. Tests may omit them.
};

// One thread's part of a storage server, with some whole drives. It runs until it is destroyed.
// Destruction at any moment is as safe as a crash.
class StripeServer {
 public:
  virtual ~StripeServer() = default;

  virtual proto::StripeServerStatus create_status() = 0;
  // Null for a drive that is not among those that opened.
  virtual DriveStore* find_drive(DriveId drive_id) = 0;
  // Completes with the cause when the shard has stopped answering for good, because another process
  // has the node's name (I25).
  virtual Future<Status> wait_for_rejection() = 0;
  // Tells the managers that the node will return, so that they defer its rebuild. It keeps serving,
  // and completes within 2 s.
  virtual Future<> announce_stop() = 0;
  // Serves another drive, which must be empty and outlive this object. An earlier drive with its
  // path then no longer counts as configured.
  virtual Future<Status> add_drive(Device& device, DriveLocation location) = 0;
  // From now on, a drive with another path is reported only while it works and a group needs it.
  virtual void set_configured_paths(std::set<std::string> paths) = 0;
};

// Returns once the drives are loaded and the shard listens; it registers in the background. Each
// device is one drive of at least 8 MiB, and is formatted if it starts with zeroes. A drive that
// cannot be loaded is reported in the status, and the others serve. A released version's chunk
// store is frozen. The arguments outlive the result.
Future<Result<std::unique_ptr<StripeServer>>> start_stripe_server(EventLoop& loop, Network& network,
                                                                  std::vector<Device*> devices,
                                                                  StripeServerOptions options);

}  // namespace twinblk::stripe
